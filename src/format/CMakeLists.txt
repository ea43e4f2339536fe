file(GLOB schemas CONFIGURE_DEPENDS *.proto)
add_library(deed_schemas STATIC ${schemas})
protobuf_generate(TARGET deed_schemas IMPORT_DIRS ${CMAKE_CURRENT_SOURCE_DIR})
target_include_directories(deed_schemas SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
target_include_directories(deed_schemas SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(deed_schemas PRIVATE -w)
target_link_libraries(deed_schemas PUBLIC protobuf::libprotobuf)

deed_add_layer(format deed_runtime deed_schemas PkgConfig::zstd)
