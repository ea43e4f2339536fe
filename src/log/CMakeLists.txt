deed_add_layer(log deed_attempt deed_catalog)
