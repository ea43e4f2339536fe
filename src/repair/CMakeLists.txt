deed_add_layer(repair deed_fsck deed_node)
