deed_add_layer(node deed_feed deed_unload)
