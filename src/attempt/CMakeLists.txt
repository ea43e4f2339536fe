deed_add_layer(attempt deed_format)
