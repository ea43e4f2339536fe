deed_add_layer(log deed_zonal deed_catalog)
