deed_add_test(store deed_store)

# Needs a server, so test_conformance.py runs it instead of CTest.
add_executable(store_conformance conformance/conformance_test.cc)
target_link_libraries(store_conformance PRIVATE GTest::gmock GTest::gtest_main deed_store)
