deed_add_layer(catalog deed_format)
