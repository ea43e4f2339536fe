deed_add_test(store deed_store)
