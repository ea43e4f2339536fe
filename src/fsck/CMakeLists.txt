deed_add_layer(fsck deed_node)
