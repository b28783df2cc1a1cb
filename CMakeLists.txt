cmake_minimum_required(VERSION 3.25)
project(tuvalo VERSION 0.6.0 LANGUAGES CXX)

option(TUVALO_TESTS "Build the tests, the simulator and the microbenchmarks" OFF)
set(TUVALO_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/targets.cmake)

file(GLOB library_lists CONFIGURE_DEPENDS src/*/*/CMakeLists.txt)
if(TUVALO_TESTS)
  enable_testing()
  add_custom_target(unit_tests)
  file(GLOB test_lists CONFIGURE_DEPENDS sim/CMakeLists.txt spec/CMakeLists.txt tests/CMakeLists.txt)
endif()
foreach(list_file IN LISTS library_lists test_lists)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
tuvalo_use_precompiled_headers(.)

include(cmake/install.cmake)
