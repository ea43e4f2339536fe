deed_add_test(copy deed_copy deed_sim_backup)
