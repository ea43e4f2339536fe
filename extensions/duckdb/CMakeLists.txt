# The DuckDB extension. "./run duckdb" installs DuckDB's headers, and builds this target.
set(DEED_DUCKDB_SOURCE_DIRECTORY ${PROJECT_SOURCE_DIR}/.tools/duckdb/source
  CACHE PATH "The source tree of the DuckDB version in extensions/duckdb/duckdb_version")
file(STRINGS duckdb_version duckdb_version)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(deed_duckdb MODULE EXCLUDE_FROM_ALL ${sources})
deed_enable_unity_build(deed_duckdb)
# DuckDB's headers do not compile as C++23. The process that loads the module has DuckDB's symbols.
set_target_properties(deed_duckdb PROPERTIES
  CXX_STANDARD 20 OUTPUT_NAME deed PREFIX "" SUFFIX .duckdb_extension
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN)
target_include_directories(deed_duckdb PRIVATE ${PROJECT_SOURCE_DIR})
target_include_directories(deed_duckdb SYSTEM PRIVATE ${DEED_DUCKDB_SOURCE_DIRECTORY}/src/include)
target_link_libraries(deed_duckdb PRIVATE deedstore nlohmann_json::nlohmann_json)
add_custom_command(TARGET deed_duckdb POST_BUILD
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/append_metadata.sh $<TARGET_FILE:deed_duckdb>
    ${PROJECT_VERSION} ${duckdb_version})
