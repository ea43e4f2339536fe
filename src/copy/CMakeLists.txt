deed_add_layer(copy deed_service)
