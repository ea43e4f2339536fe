# Language level, warnings and sanitizers for every target.
if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR
    "Building deedstore needs clang-19, but CMAKE_CXX_COMPILER is ${CMAKE_CXX_COMPILER_ID} "
    "${CMAKE_CXX_COMPILER_VERSION}. Configure a new build directory with "
    "-DCMAKE_CXX_COMPILER=clang++-19, or install deedstore and call find_package(deedstore), "
    "which works with g++ too. See docs/installation.md.")
endif()

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Release or Debug" FORCE)
endif()

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -DNDEBUG")

add_compile_options(-Wall -Wextra $<$<BOOL:${PROJECT_IS_TOP_LEVEL}>:-Werror>
                    -Wno-missing-designated-field-initializers
                    -fno-omit-frame-pointer -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
add_link_options(-fuse-ld=lld-19 -Wl,--as-needed)

set(DEED_SANITIZERS "" CACHE STRING "Comma-separated value of -fsanitize")
if(DEED_SANITIZERS)
  add_compile_options(-fsanitize=${DEED_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${DEED_SANITIZERS})
endif()

# Debian builds Abseil with GCC 12. Clang 18 changed the mangling of some template parameters, after
# which Cord(std::string&&) would be an undefined symbol.
add_compile_options(-fclang-abi-compat=17)
