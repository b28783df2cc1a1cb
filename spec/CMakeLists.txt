set(check ${CMAKE_CURRENT_SOURCE_DIR}/check)
add_test(NAME spec.rules_are_safe COMMAND ${check} voting_rules safe)
add_test(NAME spec.two_byzantine_of_four_fork COMMAND ${check} voting_rules fork -DBYZANTINE=2)
foreach(weakening NO_TIMEOUT_GUARD SAME_ROUND_TIMEOUT_GUARD NO_LOCK_ON_COMMIT_VOTE ONE_QC_IS_FINAL TWO_CHAIN_WITH_GAP
                  HIGHEST_QC_IGNORED VOTE_AFTER_TIMEOUT)
  string(TOLOWER ${weakening} name)
  add_test(NAME spec.${name}_forks COMMAND ${check} voting_rules fork -D${weakening})
endforeach()

add_test(NAME spec.restarts_make_progress COMMAND ${check} restart_rule safe)
add_test(NAME spec.no_newcomer_rule_halts COMMAND ${check} restart_rule halt -DNO_NEWCOMER_RULE)
# With this stake, three peers are a quorum, so two quorums overlap least.
set(faults -DBYZANTINE -DLOST_DISKS=2 -DNEWCOMER_STAKE=1)
add_test(NAME spec.restarts_are_safe COMMAND ${check} restart_rule safe ${faults})
foreach(weakening EMPTY_DISK_IS_TRUSTED EMPTY_DISK_ANSWERS_ABSENT NO_ANNOUNCEMENT NEW_IN_ANY_EPOCH)
  string(TOLOWER ${weakening} name)
  add_test(NAME spec.${name}_forgets_a_signature COMMAND ${check} restart_rule amnesia ${faults} -D${weakening})
endforeach()
