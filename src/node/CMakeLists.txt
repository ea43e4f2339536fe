deed_add_layer(node deed_catalog deed_data deed_log)
