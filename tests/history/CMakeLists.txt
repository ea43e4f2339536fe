deed_add_test(history deed_history)

add_executable(history_benchmark EXCLUDE_FROM_ALL benchmark/main.cc)
target_link_libraries(history_benchmark PRIVATE deed_history CLI11::CLI11)
