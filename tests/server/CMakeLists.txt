deed_add_test(server deed_server deed_emulator)
