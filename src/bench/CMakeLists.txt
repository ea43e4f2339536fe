deed_add_layer(bench deed_history deed_net deed_server deed_store)
