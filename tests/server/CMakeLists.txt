if(EXISTS ${PROJECT_SOURCE_DIR}/src/node/node_core.cc)
  deed_add_test(server deed_server)
endif()
