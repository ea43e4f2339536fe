deed_add_test(library deed_library deed_emulator deed_sim_world)

add_executable(library_benchmark EXCLUDE_FROM_ALL benchmark/main.cc)
target_link_libraries(library_benchmark PRIVATE deed_library CLI11::CLI11)
