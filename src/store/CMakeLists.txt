deed_add_layer(store deed_net absl::time Boost::url nlohmann_json::nlohmann_json OpenSSL::Crypto
  pugixml::pugixml)
