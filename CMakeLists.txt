cmake_minimum_required(VERSION 3.25)
project(deedstore VERSION 0.1.0 LANGUAGES CXX)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

# Layers, lowest first. A layer may depend only on the layers before it.
foreach(directory
    src/base src/runtime src/net src/store src/format src/attempt src/log src/catalog src/data
    src/gc src/node src/library src/s3_server src/server src/gateway src/history src/bench src/cli
    emulator sim bench/alternatives bench/collector bench/group_commit bench/library)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()

file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
foreach(test_list ${test_lists})
  cmake_path(GET test_list PARENT_PATH test_directory)
  add_subdirectory(${test_directory})
endforeach()
