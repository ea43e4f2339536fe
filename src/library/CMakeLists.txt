deed_add_layer(library deed_node deed_data deed_store deed_net)
