add_executable(deed-receipt-bench main.cc)
target_link_libraries(deed-receipt-bench PRIVATE deed_catalog)
deed_link_allocator(deed-receipt-bench)
