deed_add_layer(service deed_node deed_data)
