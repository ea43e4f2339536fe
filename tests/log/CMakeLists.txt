deed_add_test(log deed_log deed_sim_world)
