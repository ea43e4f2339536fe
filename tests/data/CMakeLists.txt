deed_add_test(data deed_data deed_sim_world)
