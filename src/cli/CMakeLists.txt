deed_add_layer(cli deed_bench deed_gateway deed_server deed_store CLI11::CLI11 PkgConfig::toml)
target_compile_definitions(deed_cli PRIVATE DEED_VERSION="${PROJECT_VERSION}")

add_executable(deed main.cc)
target_link_libraries(deed PRIVATE deed_cli)
deed_link_allocator(deed)
