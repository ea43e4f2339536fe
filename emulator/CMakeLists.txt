add_subdirectory(model)

deed_add_layer(emulator deed_format deed_s3_server deed_store_model nlohmann_json::nlohmann_json)

add_executable(deed-emulator main.cc)
target_link_libraries(deed-emulator PRIVATE deed_emulator CLI11::CLI11)
deed_link_allocator(deed-emulator)

if(DEED_BUILD_TESTS)
  add_executable(deed-emulator-load load/main.cc)
  target_link_libraries(deed-emulator-load PRIVATE deed_emulator CLI11::CLI11)
endif()
