deed_add_test(node deed_fsck deed_sim_cluster)
