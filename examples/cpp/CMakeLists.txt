cmake_minimum_required(VERSION 3.16)
project(deedstore_example LANGUAGES CXX)

if(NOT TARGET deedstore::deedstore)
  find_package(deedstore 0.1 REQUIRED)
endif()

add_executable(ingest_merge_query ingest_merge_query.cc)
target_link_libraries(ingest_merge_query PRIVATE deedstore::deedstore)
