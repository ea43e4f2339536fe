deed_add_layer(gc deed_log deed_pool)
