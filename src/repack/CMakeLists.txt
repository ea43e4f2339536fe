deed_add_layer(repack deed_leader)
