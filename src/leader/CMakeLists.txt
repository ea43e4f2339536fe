deed_add_layer(leader deed_data deed_gc deed_replica)
