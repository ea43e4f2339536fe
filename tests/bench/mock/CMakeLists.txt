deed_add_layer(mock_cluster deed_net deed_server)
add_executable(bench_mock_cluster main.cc)
target_link_libraries(bench_mock_cluster PRIVATE deed_mock_cluster CLI11::CLI11)
