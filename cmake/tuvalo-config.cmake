# Read by find_package(tuvalo). Defines the target tuvalo::sdk.
include(${CMAKE_CURRENT_LIST_DIR}/sdk-dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/tuvalo-targets.cmake)
