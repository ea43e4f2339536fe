deed_add_test(net deed_net)
