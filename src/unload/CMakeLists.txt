deed_add_layer(unload deed_repack)
