deed_add_layer(zonal deed_attempt)
