deed_add_test(node deed_sim_cluster)
