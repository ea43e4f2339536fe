deed_add_layer(replica deed_gc deed_pool)
