deed_add_layer(cli deed_api_client deed_backup deed_bench deed_gateway deed_server deed_store
  CLI11::CLI11 absl::time PkgConfig::toml)
file(GLOB migration_sources CONFIGURE_DEPENDS migration/*.cc)
target_sources(deed_cli PRIVATE ${migration_sources})
target_compile_definitions(deed_cli PRIVATE DEED_VERSION="${PROJECT_VERSION}")

add_executable(deed main.cc)
target_link_libraries(deed PRIVATE deed_cli)
deed_link_allocator(deed)
# The kernel maps code in blocks of 64 KiB, so a node's resident size depends on how much of the
# program is near the code that runs. These options group the static initializers and drop copies.
target_link_options(deed PRIVATE
  LINKER:--gc-sections,--icf=safe,-z,keep-text-section-prefix,-z,pack-relative-relocs)
