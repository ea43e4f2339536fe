deed_add_test(gc deed_fsck deed_gc deed_sim_cluster)
