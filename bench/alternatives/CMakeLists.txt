add_executable(deed-object-per-file main.cc object_per_file.cc)
target_link_libraries(deed-object-per-file PRIVATE deed_bench deed_catalog deed_attempt deed_store
  CLI11::CLI11)
