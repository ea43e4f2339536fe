# The shared library, the installation rules and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(library_layers base runtime net store format attempt log catalog pool data gc replica peer
  leader placement routing repack unload node service library c_api)
list(TRANSFORM library_layers REPLACE ".+" "$<TARGET_OBJECTS:deed_\\0>" OUTPUT_VARIABLE objects)
add_library(deedstore SHARED ${objects})
add_library(deedstore::deedstore ALIAS deedstore)

# Before version 1.0, each minor version has its own ABI.
set(export_list ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(deedstore PROPERTIES
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib LINK_DEPENDS ${export_list})
target_compile_features(deedstore INTERFACE cxx_std_17)
target_include_directories(deedstore INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(deedstore PRIVATE deed_library)
target_link_options(deedstore PRIVATE LINKER:--version-script=${export_list})

# Debian's archives of these libraries cannot be linked into a shared library, and their symbols have
# no version. A program that contains its own copy would export it in place of Debian's.
target_link_options(deedstore INTERFACE
  LINKER:--exclude-libs=libprotobuf.a:libprotobuf-lite.a:libspdlog.a:libzstd.a)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/deedstore)
install(TARGETS deedstore EXPORT deedstore INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT deedstore NAMESPACE deedstore:: FILE deedstoreConfig.cmake
  DESTINATION ${package_directory})
# A program that asks for an earlier minor version still compiles.
write_basic_package_version_file(deedstoreConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/deedstoreConfigVersion.cmake
  DESTINATION ${package_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/deed TYPE INCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE RENAME copyright
  DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/deedstore)

if(DEED_BUILD_PROGRAMS)
  install(TARGETS deed deed-emulator)
  install(FILES deedstore.service DESTINATION lib/systemd/system)
  install(FILES sysusers.conf RENAME deedstore.conf DESTINATION lib/sysusers.d)
  install(FILES ${PROJECT_SOURCE_DIR}/ops/deed.toml ${PROJECT_SOURCE_DIR}/ops/alerts.yml
    ${PROJECT_SOURCE_DIR}/ops/dashboard.json
    DESTINATION ${CMAKE_INSTALL_DATADIR}/deedstore)
endif()

if(PROJECT_IS_TOP_LEVEL)
  set(CPACK_GENERATOR DEB)
  set(CPACK_PACKAGE_CONTACT "The deedstore project")
  set(CPACK_PACKAGE_DESCRIPTION
    "The deed command, an S3 emulator, the C++ library with its headers, and a systemd unit.")
  set(CPACK_STRIP_FILES ON)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_SECTION database)
  set(CPACK_DEBIAN_PACKAGE_DEPENDS "ca-certificates, procps") # The unit reloads with kill.
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
  set(CPACK_OUTPUT_CONFIG_FILE ${PROJECT_BINARY_DIR}/CPackConfig.cmake)
  include(CPack)
endif()
