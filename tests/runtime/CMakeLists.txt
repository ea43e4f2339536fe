deed_add_test(runtime deed_runtime)
