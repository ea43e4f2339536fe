add_subdirectory(tar)
deed_add_layer(server deed_tar nlohmann_json::nlohmann_json)
