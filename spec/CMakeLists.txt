set(check ${CMAKE_CURRENT_SOURCE_DIR}/check)
add_test(NAME spec.rules_are_safe COMMAND ${check} voting_rules safe)
add_test(NAME spec.two_byzantine_of_four_fork COMMAND ${check} voting_rules fork -DBYZANTINE=2)
foreach(weakening NO_TIMEOUT_GUARD SAME_ROUND_TIMEOUT_GUARD NO_LOCK_ON_COMMIT_VOTE ONE_QC_IS_FINAL TWO_CHAIN_WITH_GAP
                  HIGHEST_QC_IGNORED VOTE_AFTER_TIMEOUT)
  string(TOLOWER ${weakening} name)
  add_test(NAME spec.${name}_forks COMMAND ${check} voting_rules fork -D${weakening})
endforeach()

add_test(NAME spec.restarts_make_progress COMMAND ${check} restart_rule safe)
foreach(weakening NO_NEWCOMER_RULE NEW_IN_FIRST_EPOCH_ONLY LANE_OPENS_WITHOUT_RECORD LANE_OPENS_ON_PROVISIONAL_RECORD)
  string(TOLOWER ${weakening} name)
  add_test(NAME spec.${name}_halts COMMAND ${check} restart_rule halt -D${weakening})
endforeach()
set(faults -DSTOPPED_PEER -DLOST_DISKS=0)
add_test(NAME spec.join_beside_a_stopped_peer_makes_progress COMMAND ${check} restart_rule safe ${faults})
add_test(NAME spec.holders_must_be_a_quorum_halts
         COMMAND ${check} restart_rule halt ${faults} -DHOLDERS_MUST_BE_A_QUORUM)

set(faults -DBYZANTINE -DLOST_DISKS=2)
# Three peers are a quorum with a newcomer's stake of 1, and not with one of 3.
foreach(stake 1 3)
  add_test(NAME spec.restarts_are_safe.${stake} COMMAND ${check} restart_rule safe ${faults} -DNEWCOMER_STAKE=${stake})
endforeach()
foreach(weakening EMPTY_DISK_IS_TRUSTED EMPTY_DISK_ANSWERS_ABSENT NO_ANNOUNCEMENT NEW_IN_ANY_EPOCH HOLDERS_ARE_TRUSTED
                  SENT_BATCH_ENDS_ANNOUNCEMENTS ONE_ANNOUNCEMENT_FOR_ALL_EPOCHS)
  string(TOLOWER ${weakening} name)
  add_test(NAME spec.${name}_forgets_a_signature COMMAND ${check} restart_rule amnesia ${faults} -D${weakening})
endforeach()
