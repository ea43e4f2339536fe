deed_add_layer(flow deed_runtime)
