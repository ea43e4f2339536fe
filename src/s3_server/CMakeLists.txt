deed_add_layer(s3_server deed_net deed_store absl::time pugixml::pugixml)
