deed_add_test(attempt deed_sim_world)
