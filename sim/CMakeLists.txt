# The linker takes a symbol from an object file in preference to a library. That is how these programs substitute
# signatures and weakened safety rules without a switch in the production code.
include(weakenings.cmake)

file(GLOB swarm_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/validator/consensus/*_testing.cpp)
add_library(swarm OBJECT ${swarm_sources} substitute_signature.cpp)
target_include_directories(swarm PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(swarm PUBLIC tuvalo_consensus spdlog::spdlog)

add_library(simulator STATIC byzantine.cpp checker.cpp cluster.cpp endpoint.cpp log.cpp network.cpp operators.cpp
                             process.cpp promise_auditor.cpp scenario.cpp scheduler.cpp trader.cpp uplink.cpp)
target_include_directories(simulator PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(simulator PUBLIC tuvalo_node tuvalo_client spdlog::spdlog)

add_executable(simulate main.cpp cached_key_check.cpp)
target_link_options(simulate PRIVATE -Wl,--wrap=_ZN6tuvalo6crypto19is_valid_public_keyERKSt5arrayIhLm32EE)
if(NOT TUVALO_SANITIZE)
  target_link_libraries(simulate PRIVATE PkgConfig::jemalloc)
endif()
target_link_libraries(simulate PRIVATE simulator swarm seeded_entropy CLI11::CLI11)
add_test(NAME sim.cluster_seeds COMMAND simulate --count 100 --jobs 2)
add_test(NAME sim.epoch_change_seeds COMMAND simulate --layer epoch-changes --count 10 --jobs 2)
# See journal/decisions/recovered-batches.md.
foreach(seed 1009333 1041302 1067715 1063565)
  add_test(NAME sim.recovered_batches_outlive_replay.${seed} COMMAND simulate --seed ${seed} --count 1)
endforeach()
# TUVALO_TEST_SEED changes the keys of hash tables, on which a run must not depend.
add_test(NAME sim.seed_is_reproducible
         COMMAND bash -c "for seed in 1 2 5; do
                            diff <($0 --seed $seed) <(TUVALO_TEST_SEED=other $0 --seed $seed) || exit 1
                          done"
                 $<TARGET_FILE:simulate>)

add_executable(sim_test clocks_test.cpp cluster_test.cpp epochs_test.cpp leak_test.cpp load_generator.cpp
                        overload_test.cpp peer_mesh_test.cpp stored_data_test.cpp traffic_test.cpp)
target_compile_definitions(sim_test PRIVATE TUVALO_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
target_link_libraries(sim_test PRIVATE simulator swarm GTest::gmock seeded_test_main)
set(verify_items _ZN6tuvalo6crypto12verify_itemsESt4spanIKNS0_16VerificationItemELm18446744073709551615EEj)
set(apply_block _ZN6tuvalo9execution5State5applyERKSt10shared_ptrIKNS0_11OpenedBlockEERNS_10WorkerPoolE)
set(follow_block _ZN6tuvalo9execution5State12follow_blockERKSt10shared_ptrIKNS0_11OpenedBlockEE)
add_executable(peak_model peak_model.cpp load_generator.cpp)
target_link_libraries(peak_model PRIVATE simulator swarm seeded_entropy CLI11::CLI11)
foreach(target sim_test peak_model)
  target_sources(${target} PRIVATE processor_time.cpp)
  target_link_options(${target} PRIVATE -Wl,--wrap=${verify_items},--wrap=${apply_block},--wrap=${follow_block})
endforeach()
add_test(NAME sim.power_loss_of_six_validators_at_the_peak_loses_no_order COMMAND peak_model --fault power-loss)
set_tests_properties(sim.power_loss_of_six_validators_at_the_peak_loses_no_order
                     PROPERTIES PASS_REGULAR_EXPRESSION "; 0 of [0-9]+ orders not saved")
set_property(SOURCE processor_time.cpp PROPERTY COMPILE_DEFINITIONS TUVALO_VERIFY_ITEMS_SYMBOL="${verify_items}"
                                                TUVALO_APPLY_BLOCK_SYMBOL="${apply_block}"
                                                TUVALO_FOLLOW_BLOCK_SYMBOL="${follow_block}")
target_sources(sim_test PRIVATE checker_test.cpp dead_leaders_test.cpp path_misuse_test.cpp priority_test.cpp
                                slow_link_test.cpp stalled_disk_test.cpp)
target_sources(sim_test PRIVATE known_limits_test.cpp)
gtest_discover_tests(sim_test DISCOVERY_MODE PRE_TEST TEST_PREFIX sim. PROPERTIES TIMEOUT 900)
# K21 fails the excluded test on a few seeds (journal/bugs/t7-link-tests.md).
foreach(limit network network_with_guards)
  add_test(NAME sim.link_tests_on_a_second_seed.${limit}
           COMMAND sim_test --gtest_shuffle --gtest_random_seed=1
                   --gtest_filter=*/${limit}-*.StallingHosts*)
  set_tests_properties(sim.link_tests_on_a_second_seed.${limit} PROPERTIES TIMEOUT 900)
endforeach()
# See journal/bugs/k36-one-lane-escapes-pressure.md.
add_test(NAME sim.no_lane_escapes_the_pressure
         COMMAND sim_test --gtest_shuffle --gtest_random_seed=11 --gtest_filter=OverloadOf.TwiceTheCapacity*/network)
set_tests_properties(sim.no_lane_escapes_the_pressure PROPERTIES TIMEOUT 900)

add_executable(weakening_test weakening_test.cpp)
tuvalo_add_weakened_rules(weakening_test)
target_link_libraries(weakening_test PRIVATE swarm GTest::gmock seeded_test_main)
gtest_discover_tests(weakening_test DISCOVERY_MODE PRE_TEST TEST_PREFIX sim. PROPERTIES TIMEOUT 900)

add_executable(leader_weakening_test leader_weakening_test.cpp)
tuvalo_add_weakened_leader(leader_weakening_test)
target_link_libraries(leader_weakening_test PRIVATE simulator swarm GTest::gmock seeded_test_main)
gtest_discover_tests(leader_weakening_test DISCOVERY_MODE PRE_TEST TEST_PREFIX sim. PROPERTIES TIMEOUT 900)

add_executable(withholding_test load_generator.cpp withholding_test.cpp)
tuvalo_add_weakened_witness_rule(withholding_test)
target_link_libraries(withholding_test PRIVATE simulator swarm GTest::gmock seeded_test_main)
gtest_discover_tests(withholding_test DISCOVERY_MODE PRE_TEST TEST_PREFIX sim. PROPERTIES TIMEOUT 900)

add_executable(gateway_sim_test gateway_bot.cpp gateway_host.cpp gateway_test.cpp)
target_link_libraries(gateway_sim_test PRIVATE simulator swarm tuvalo_gateway GTest::gmock seeded_test_main)
gtest_discover_tests(gateway_sim_test DISCOVERY_MODE PRE_TEST TEST_PREFIX sim. PROPERTIES TIMEOUT 900)
