deed_add_layer(catalog deed_sorted)
