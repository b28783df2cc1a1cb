include(weakenings.cmake)

# The linker takes a symbol from an object file in preference to a library, which is how both substitutions work.
set(consensus_directory ${PROJECT_SOURCE_DIR}/src/consensus)
file(GLOB swarm_sources CONFIGURE_DEPENDS ${consensus_directory}/*_testing.cpp)
add_library(swarm OBJECT ${swarm_sources})
target_include_directories(swarm PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(swarm PUBLIC tuvalo_consensus spdlog::spdlog)

tuvalo_write_weakened_rules(${CMAKE_CURRENT_BINARY_DIR}/weakened_safety_rules.cpp)
add_executable(weakening_test weakening_test.cpp ${CMAKE_CURRENT_BINARY_DIR}/weakened_safety_rules.cpp)
target_link_libraries(weakening_test PRIVATE swarm GTest::gmock GTest::gtest_main)
gtest_discover_tests(weakening_test DISCOVERY_MODE PRE_TEST TEST_PREFIX sim. PROPERTIES TIMEOUT 900)
