deed_add_layer(node deed_routing deed_unload)
