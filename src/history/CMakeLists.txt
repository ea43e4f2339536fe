deed_add_layer(history deed_base absl::inlined_vector nlohmann_json::nlohmann_json)
