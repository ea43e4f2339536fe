deed_add_layer(fsck deed_data deed_gc deed_replica)
