deed_add_layer(net deed_runtime Boost::url OpenSSL::SSL)
