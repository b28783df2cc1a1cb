# What `cmake --install` installs: the component `program`, and the component `sdk` for find_package(tuvalo).
include(CMakePackageConfigHelpers)

install(TARGETS tuvalo COMPONENT program)
install(DIRECTORY config deploy DESTINATION share/tuvalo COMPONENT program PATTERN "*_test.yml" EXCLUDE)
# The trading page and the contracts, if `make web contracts` has built them.
install(DIRECTORY build/web/ DESTINATION share/tuvalo/web COMPONENT program OPTIONAL)
install(DIRECTORY build/contracts DESTINATION share/tuvalo COMPONENT program OPTIONAL PATTERN anvil EXCLUDE)
install(DIRECTORY docs/ DESTINATION share/doc/tuvalo COMPONENT program)
install(FILES CHANGELOG.md DESTINATION share/doc/tuvalo COMPONENT program)
install(FILES LICENSE DESTINATION share/doc/tuvalo RENAME copyright COMPONENT program)

add_library(tuvalo_sdk INTERFACE)
target_link_libraries(tuvalo_sdk INTERFACE tuvalo_client tuvalo_exchange tuvalo_statement tuvalo_wallet)
target_compile_features(tuvalo_sdk INTERFACE cxx_std_20)

# Installs tuvalo_NAME with its headers, and every library of this project that it links.
function(tuvalo_install_library name)
  get_target_property(export_name tuvalo_${name} EXPORT_NAME)
  if(export_name)
    return()
  endif()
  set_target_properties(tuvalo_${name} PROPERTIES EXPORT_NAME ${name})
  install(TARGETS tuvalo_${name} EXPORT tuvalo-targets ARCHIVE DESTINATION lib COMPONENT sdk
          INCLUDES DESTINATION include/tuvalo)
  get_target_property(source_directory tuvalo_${name} SOURCE_DIR)
  if(NOT source_directory STREQUAL PROJECT_SOURCE_DIR)
    install(DIRECTORY ${source_directory} DESTINATION include/tuvalo COMPONENT sdk
            FILES_MATCHING PATTERN "*.hpp" PATTERN "*_testing.hpp" EXCLUDE)
  endif()
  get_target_property(libraries tuvalo_${name} INTERFACE_LINK_LIBRARIES)
  string(REGEX MATCHALL "tuvalo_[a-z_]+" libraries "${libraries}")
  list(TRANSFORM libraries REPLACE "^tuvalo_" "")
  foreach(library IN LISTS libraries)
    tuvalo_install_library(${library})
  endforeach()
endfunction()

tuvalo_install_library(sdk)
install(EXPORT tuvalo-targets NAMESPACE tuvalo:: DESTINATION lib/cmake/tuvalo COMPONENT sdk)
write_basic_package_version_file(tuvalo-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES cmake/tuvalo-config.cmake cmake/sdk-dependencies.cmake ${PROJECT_BINARY_DIR}/tuvalo-config-version.cmake
        DESTINATION lib/cmake/tuvalo COMPONENT sdk)
