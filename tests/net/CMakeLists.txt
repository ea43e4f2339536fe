deed_add_test(net deed_net)

add_executable(net_benchmark EXCLUDE_FROM_ALL benchmark/main.cc)
target_link_libraries(net_benchmark PRIVATE deed_net GTest::gmock)
