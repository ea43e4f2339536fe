deed_add_layer(data deed_attempt deed_catalog)
