deed_add_test(cli deed_server)
