add_subdirectory(tar)
deed_add_layer(server deed_library deed_net deed_s3_server deed_tar nlohmann_json::nlohmann_json)
