add_executable(deed-seed main.cc pool_seeder.cc seeded_table.cc)
target_link_libraries(deed-seed PRIVATE deed_emulator deed_library CLI11::CLI11)
deed_link_allocator(deed-seed)
add_dependencies(test_programs deed-seed)
