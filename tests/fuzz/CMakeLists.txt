# Every preset builds the targets and runs their seeds as a test. The asan preset adds libFuzzer.
deed_add_layer(fuzz_targets deed_emulator deed_history deed_server deed_sim_cluster)
add_subdirectory(seed_test)

if(DEED_SANITIZERS MATCHES fuzzer)
  add_executable(deed-fuzz main.cc)
  target_link_libraries(deed-fuzz PRIVATE deed_fuzz_targets)
  target_link_options(deed-fuzz PRIVATE -fsanitize=fuzzer)
endif()
