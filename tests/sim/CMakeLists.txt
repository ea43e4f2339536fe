deed_add_test(sim deed_sim_world)
