deed_add_test(catalog deed_catalog deed_log)
