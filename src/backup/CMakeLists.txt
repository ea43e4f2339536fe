deed_add_layer(backup deed_migration absl::time)
