deed_add_layer(api_client deed_net deed_server)
