deed_add_layer(base absl::btree absl::cord absl::flat_hash_map absl::flat_hash_set absl::strings
  Boost::headers fmt::fmt OpenSSL::Crypto PkgConfig::isal spdlog::spdlog)
target_link_libraries(deed_base PRIVATE nlohmann_json::nlohmann_json)
