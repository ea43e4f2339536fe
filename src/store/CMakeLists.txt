deed_add_layer(store deed_net absl::time Boost::url OpenSSL::Crypto pugixml::pugixml)
