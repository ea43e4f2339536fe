deed_add_layer(c_api deed_library)
