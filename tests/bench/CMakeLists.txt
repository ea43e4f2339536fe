add_subdirectory(mock)
deed_add_test(bench deed_bench deed_mock_cluster PkgConfig::zstd)
target_compile_definitions(bench_test PRIVATE
  DEED_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workloads")
