deed_add_layer(replica deed_data deed_gc deed_pool)
