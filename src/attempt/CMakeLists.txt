deed_add_layer(attempt deed_flow deed_format)
