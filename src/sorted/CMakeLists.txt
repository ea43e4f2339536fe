deed_add_layer(sorted deed_format)
