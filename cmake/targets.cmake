# Compiles the sources of a target in batches. Most of the time of one source goes into headers and
# template instantiations, which a batch shares. So a name in an anonymous namespace must be unique
# within its target. journal/build-time.md has the measurements.
function(deed_enable_unity_build target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 12)
endfunction()

# Builds the sources of the current directory, except main.cc, as the static library deed_<name>.
# The remaining arguments are its dependencies.
function(deed_add_layer name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(deed_${name} STATIC ${sources})
  deed_enable_unity_build(deed_${name})
  target_include_directories(deed_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(deed_${name} PUBLIC ${ARGN})
endfunction()

# Makes a program use mimalloc, except under the sanitizers, which bring their own allocator.
function(deed_link_allocator target)
  if(NOT DEED_SANITIZERS)
    target_link_libraries(${target} PRIVATE mimalloc)
    target_sources(${target} PRIVATE ${PROJECT_SOURCE_DIR}/cmake/allocator_options.cc)
  endif()
endfunction()

# Builds the sources of the current directory as the GoogleTest program <name>_test.
# The remaining arguments are its dependencies.
function(deed_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  deed_enable_unity_build(${name}_test)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  add_dependencies(test_programs ${name}_test)
  set(options TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES TIMEOUT 600 ENVIRONMENT AWS_EC2_METADATA_DISABLED=true)
  # These tests exhaust the file descriptors. The suppression file gives the reason.
  set(descriptor_tests *.*Descriptor*)
  set(suppression_file ${PROJECT_SOURCE_DIR}/scripts/ubsan-descriptor-suppressions.txt)
  gtest_discover_tests(${name}_test TEST_FILTER -${descriptor_tests} ${options})
  gtest_discover_tests(${name}_test TEST_FILTER ${descriptor_tests} ${options}
    ENVIRONMENT_MODIFICATION UBSAN_OPTIONS=set:suppressions=${suppression_file})
endfunction()
