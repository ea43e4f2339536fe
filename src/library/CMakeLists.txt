deed_add_layer(library deed_fsck deed_node deed_data deed_store deed_net)
target_link_libraries(deed_library PRIVATE nlohmann_json::nlohmann_json)
