add_executable(deed-receipt-bench main.cc)
target_link_libraries(deed-receipt-bench PRIVATE deed_catalog)
deed_link_allocator(deed-receipt-bench)

# It uses the C library's allocator, whose statistics it reads.
add_executable(deed-receipt-takeover-bench takeover.cc)
target_link_libraries(deed-receipt-takeover-bench PRIVATE deed_sim_cluster)
