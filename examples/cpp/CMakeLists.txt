cmake_minimum_required(VERSION 3.16)
project(deedstore_example LANGUAGES CXX)

if(NOT TARGET deedstore::deedstore)
  find_package(deedstore 0.1 REQUIRED)
endif()

add_executable(ingest_merge_query ingest_merge_query.cc)
target_link_libraries(ingest_merge_query PRIVATE deedstore::deedstore)

add_executable(table_engine table_engine.cc)
target_link_libraries(table_engine PRIVATE deedstore::deedstore)

find_package(Threads REQUIRED)
add_executable(shared_table_server shared_table/main.cc shared_table/table.cc)
target_link_libraries(shared_table_server PRIVATE deedstore::deedstore Threads::Threads)
