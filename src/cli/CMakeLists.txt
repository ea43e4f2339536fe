deed_add_layer(cli deed_server CLI11::CLI11)
target_compile_definitions(deed_cli PRIVATE DEED_VERSION="${PROJECT_VERSION}")
