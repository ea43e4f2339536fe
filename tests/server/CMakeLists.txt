if(TARGET deed_library)
  deed_add_test(server deed_server)
endif()
