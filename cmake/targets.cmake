# Makes the library tuvalo_NAME from the current directory and its subdirectories.
#   *_test.cpp, *_testing.cpp   become the test program NAME_test
#   *_bench.cpp                 become the microbenchmark program NAME_bench
#   *_fuzz.cpp, main.cpp        are left to their own targets
function(tuvalo_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "PUBLIC;PRIVATE;TEST")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cpp *_testing.cpp)
  file(GLOB_RECURSE bench_sources CONFIGURE_DEPENDS *_bench.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|_testing|_bench|_fuzz|/main)\\.cpp$")

  add_library(tuvalo_${name} STATIC ${sources})
  # Headers are included as "LIBRARY/FILE.hpp", whichever group holds the library.
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH group_directory)
  target_include_directories(tuvalo_${name} PUBLIC $<BUILD_INTERFACE:${group_directory}>)
  target_link_libraries(tuvalo_${name} PUBLIC ${arg_PUBLIC} PRIVATE ${arg_PRIVATE})
  if(NOT TUVALO_TESTS)
    return()
  endif()

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE tuvalo_${name} ${arg_PRIVATE} ${arg_TEST} GTest::gmock seeded_test_main)
    add_dependencies(unit_tests ${name}_test)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX ${name}.
                         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} PROPERTIES TIMEOUT 900 LABELS unit)
  endif()
  if(bench_sources)
    add_executable(${name}_bench ${bench_sources})
    target_link_libraries(${name}_bench PRIVATE tuvalo_${name} ${arg_PRIVATE} ${arg_TEST} benchmark::benchmark_main)
  endif()
endfunction()
