deed_add_layer(pool deed_log)
