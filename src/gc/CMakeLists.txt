deed_add_layer(gc deed_data deed_log deed_pool)
