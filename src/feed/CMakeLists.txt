deed_add_layer(feed deed_routing)
