deed_add_layer(node deed_catalog deed_data deed_gc deed_log)
