deed_add_layer(data deed_log)
