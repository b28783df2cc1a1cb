# The linker sends a test program's calls for the operating system's randomness to seeded_entropy.cpp. Production code
# has no switch for that, and the `tuvalo` binary links neither target.
add_library(seeded_entropy OBJECT seeded_entropy.cpp)
target_link_options(seeded_entropy INTERFACE -Wl,--wrap=randombytes_buf,--wrap=_ZNSt13random_device9_M_getvalEv)

add_library(seeded_test_main OBJECT main.cpp)
target_link_libraries(seeded_test_main PUBLIC seeded_entropy GTest::gmock INTERFACE $<TARGET_OBJECTS:seeded_entropy>)

add_executable(seeding_test seeding_check.cpp)
target_link_libraries(seeding_test PRIVATE seeded_test_main tuvalo_crypto GTest::gmock)
gtest_discover_tests(seeding_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX seeding.)
