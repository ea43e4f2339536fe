deed_add_layer(migration deed_copy deed_server)
