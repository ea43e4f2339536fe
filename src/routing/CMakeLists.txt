deed_add_layer(routing deed_sharding)
