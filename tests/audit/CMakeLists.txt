# Uses the shared library and the public headers only, as a database server does.
add_executable(deed-audit-node embedded_node.cc)
target_link_libraries(deed-audit-node PRIVATE
  deedstore::deedstore absl::strings Boost::headers nlohmann_json::nlohmann_json)
