deed_add_layer(library deed_repair deed_fsck deed_service deed_store deed_net
  PkgConfig::prometheus)
target_link_libraries(deed_library PRIVATE nlohmann_json::nlohmann_json)
