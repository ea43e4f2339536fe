add_executable(deed-group-commit-bench main.cc)
target_link_libraries(deed-group-commit-bench PRIVATE deed_log deed_sim_world CLI11::CLI11)
