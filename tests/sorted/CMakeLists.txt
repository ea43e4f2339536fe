deed_add_test(sorted deed_sorted)
