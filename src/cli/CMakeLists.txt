deed_add_layer(cli deed_bench deed_server deed_store CLI11::CLI11)
target_compile_definitions(deed_cli PRIVATE DEED_VERSION="${PROJECT_VERSION}")

if(EXISTS ${PROJECT_SOURCE_DIR}/src/node/node_core.cc)
  add_executable(deed main.cc)
  target_link_libraries(deed PRIVATE deed_cli)
  # The sanitizers bring their own allocator. No symbol of mimalloc is named, hence --no-as-needed.
  if(NOT DEED_SANITIZERS)
    target_link_libraries(deed PRIVATE
      -Wl,--push-state,--no-as-needed $<TARGET_FILE:mimalloc> -Wl,--pop-state)
  endif()
endif()
