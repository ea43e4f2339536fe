deed_add_layer(peer deed_pool)
