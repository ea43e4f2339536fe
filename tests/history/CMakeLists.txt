deed_add_test(history deed_history)
