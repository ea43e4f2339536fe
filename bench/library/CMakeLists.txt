add_executable(deed-library-bench main.cc data_cases.cc disk_case.cc forward_case.cc
  latency_cases.cc load_cases.cc read_cases.cc reader_case.cc)
target_link_libraries(deed-library-bench PRIVATE deed_library CLI11::CLI11
  nlohmann_json::nlohmann_json)
deed_link_allocator(deed-library-bench)
