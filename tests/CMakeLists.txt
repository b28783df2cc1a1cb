# Tests of real processes, through the command line, HTTP and the SDK.
add_subdirectory(fuzz)
add_subdirectory(path_probe)
add_subdirectory(seeding)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *_test.cpp harness/*.cpp)
add_executable(system_test ${sources})
add_dependencies(system_test tuvalo)
target_include_directories(system_test PRIVATE .)
target_compile_definitions(system_test PRIVATE TUVALO_PROGRAM="$<TARGET_FILE:tuvalo>"
                                               TUVALO_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
target_link_libraries(
  system_test
  PRIVATE tuvalo_api tuvalo_bridge tuvalo_exchange tuvalo_client tuvalo_devnet tuvalo_gateway tuvalo_load tuvalo_node
          tuvalo_observer tuvalo_operator_tools tuvalo_statement tuvalo_storage tuvalo_wallet Boost::json GTest::gmock
          GTest::gtest_main)
# PROCESSORS keeps ctest from running more clusters at once than the machine can carry.
gtest_discover_tests(system_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX system.
                     WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} PROPERTIES TIMEOUT 900 PROCESSORS 6)

# The program of a release that supports one more protocol version. Its object file replaces the library's.
add_executable(tuvalo-next upgrade/next_version.cpp $<TARGET_OBJECTS:tuvalo>)
target_link_libraries(tuvalo-next PRIVATE tuvalo_protocol $<TARGET_PROPERTY:tuvalo,LINK_LIBRARIES>)
add_dependencies(system_test tuvalo-next)

add_library(clock_offset MODULE clock_offset/clock_offset.cpp)
set_target_properties(clock_offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# JavaScript tests (node:test). `make build-tests` installs their dependencies and compiles the TypeScript SDK.
file(GLOB_RECURSE node_tests CONFIGURE_DEPENDS *.test.js ${PROJECT_SOURCE_DIR}/sdk/typescript/test/*.test.js)
foreach(test_file IN LISTS node_tests)
  cmake_path(GET test_file STEM name)
  set(launcher ${PROJECT_SOURCE_DIR}/scripts/avoid-full-hour)
  # The genesis of a released sample fixes its ports.
  if(name MATCHES "^previous_release")
    list(APPEND launcher ${PROJECT_SOURCE_DIR}/scripts/isolate-network)
  endif()
  add_test(NAME node.${name} COMMAND ${launcher} env TUVALO_PROGRAM=$<TARGET_FILE:tuvalo> node ${test_file}
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(node.${name} PROPERTIES TIMEOUT 900 PROCESSORS 6)
endforeach()

# packaging.test.js builds this example against the installed SDK. The target only gives clang-tidy its flags.
add_executable(place_order_example EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/examples/cpp/place_order.cpp)
target_link_libraries(place_order_example PRIVATE tuvalo_sdk)
