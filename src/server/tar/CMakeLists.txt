deed_add_layer(tar deed_base LibArchive::LibArchive)
