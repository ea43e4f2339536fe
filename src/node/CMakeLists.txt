deed_add_layer(node deed_repack deed_routing)
