# Language level, warnings and sanitizers for every target.
set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -DNDEBUG")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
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
