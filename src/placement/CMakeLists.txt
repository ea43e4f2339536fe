deed_add_layer(placement deed_leader deed_peer)
