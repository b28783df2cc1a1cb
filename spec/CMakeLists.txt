set(check ${CMAKE_CURRENT_SOURCE_DIR}/check)
add_test(NAME spec.rules_are_safe COMMAND ${check} safe)
add_test(NAME spec.two_byzantine_of_four_fork COMMAND ${check} fork -DBYZANTINE=2)
foreach(weakening NO_TIMEOUT_GUARD SAME_ROUND_TIMEOUT_GUARD NO_LOCK_ON_COMMIT_VOTE ONE_QC_IS_FINAL TWO_CHAIN_WITH_GAP
                  HIGHEST_QC_IGNORED VOTE_AFTER_TIMEOUT)
  string(TOLOWER ${weakening} name)
  add_test(NAME spec.${name}_forks COMMAND ${check} fork -D${weakening})
endforeach()
