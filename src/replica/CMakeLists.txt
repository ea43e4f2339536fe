deed_add_layer(replica deed_pool)
