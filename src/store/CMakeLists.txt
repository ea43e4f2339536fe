deed_add_layer(store deed_runtime Boost::url OpenSSL::Crypto pugixml::pugixml)
