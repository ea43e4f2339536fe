deed_add_layer(sim_load deed_sim_cluster nlohmann_json::nlohmann_json PkgConfig::toml)
# Linking deed_bench for this file would also build the library and the HTTP server.
target_sources(deed_sim_load PRIVATE ${PROJECT_SOURCE_DIR}/src/bench/topology.cc)
add_executable(deed-load-sim main.cc)
target_compile_definitions(deed-load-sim PRIVATE
  DEED_SCENARIO_FILE="${CMAKE_CURRENT_SOURCE_DIR}/scenarios.toml")
target_link_libraries(deed-load-sim PRIVATE deed_sim_load CLI11::CLI11)
deed_link_allocator(deed-load-sim)
