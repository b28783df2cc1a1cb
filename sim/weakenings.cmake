# Writes copies of production sources in which each weakening can be turned on at run time. A test program that links
# the copies shows that the simulators detect each one, and the production files need no switch.
macro(read_source path)
  set(input ${PROJECT_SOURCE_DIR}/src/validator/${path})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${input})
  file(READ ${input} text)
endmacro()

function(mutate original replacement)
  string(FIND "${text}" "${original}" position)
  string(REPLACE "${original}" "${replacement}" text "${text}")
  if(position EQUAL -1)
    string(PREPEND text "#error ${input} no longer contains `${original}`: update sim/weakenings.cmake\n")
  endif()
  set(text "${text}" PARENT_SCOPE)
endfunction()

function(add_mutated_source target)
  cmake_path(GET input FILENAME name)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/weakened_${name})
  file(CONFIGURE OUTPUT ${output} @ONLY CONTENT "#include \"sim/weakening.hpp\"
#define WEAK(name) (::tuvalo::sim::active_weakening == ::tuvalo::sim::Weakening::name)
@text@")
  target_sources(${target} PRIVATE ${output})
endfunction()

function(tuvalo_add_weakened_rules target)
  read_source(consensus/safety_rules.cpp)
  mutate("round <= state_.timeout_round"
         "(WEAK(no_timeout_guard) ? false : WEAK(same_round_timeout_guard) ? round == state_.timeout_round \
                                                                            : round <= state_.timeout_round)")
  mutate("raise_lock({qc})" "if (!WEAK(no_lock_on_commit_vote)) raise_lock({qc})")
  mutate("  if (certified.parent.statement.round + 1 != certified.round)"
         "  if (WEAK(one_qc_is_final)) return 0;
            if (!WEAK(two_chain_with_gap) && certified.parent.statement.round + 1 != certified.round)")
  mutate("&& extends_highest_reported_qc(justification)"
         "&& (WEAK(highest_qc_ignored) || extends_highest_reported_qc(justification))")
  mutate("state_.voted_round = std::max(" "if (!WEAK(vote_after_timeout)) state_.voted_round = std::max(")
  add_mutated_source(${target})
endfunction()

function(tuvalo_add_weakened_leader target)
  read_source(node/leader_service.cpp)
  mutate("lanes_.carry_orders(" "!WEAK(orders_not_carried) && lanes_.carry_orders(")
  mutate("if (uncarried_orders.empty())" "if (WEAK(orders_not_carried) || uncarried_orders.empty())")
  add_mutated_source(${target})

  read_source(ingress/server_promises.cpp)
  mutate("signer_.reset()" "if (!WEAK(promise_after_cutoff)) signer_.reset()")
  mutate("replies_.is_sendable(reply)" "WEAK(promises_not_held) || replies_.is_sendable(reply)")
  mutate("  hand_over_promised_orders()" "  if (!WEAK(reservation_not_drained)) hand_over_promised_orders()")
  add_mutated_source(${target})

  read_source(promises/promise_tracker.cpp)
  mutate("seen.is_final &&" "(WEAK(rival_batch_counts) || seen.is_final) &&")
  mutate("slot.round <= last_previous_key_round" "(WEAK(old_key_counts) || slot.round <= last_previous_key_round)")
  add_mutated_source(${target})

  read_source(../chain/block_io/key_ring.cpp)
  mutate("if (!matches_every_entry(" "if (!WEAK(altered_witness_counts) && !matches_every_entry(")
  add_mutated_source(${target})

  read_source(promises/stream_gaps.cpp)
  mutate("if (streams == streams_.end())" "if (WEAK(stream_gaps_ignored) || streams == streams_.end())")
  add_mutated_source(${target})

  read_source(promises/entry_tag.cpp)
  mutate("const crypto::BundleEntry& entry, std::span<const crypto::ActionSlot> slots) {"
         "const crypto::BundleEntry& original, std::span<const crypto::ActionSlot> slots) {
            crypto::BundleEntry entry = original;
            if (WEAK(other_witness_counts)) entry.witness_digest = {};")
  add_mutated_source(${target})
endfunction()

function(tuvalo_add_weakened_witness_rule target)
  read_source(node/verification_service.cpp)
  mutate("context_.transport.broadcast(std::move(reports.message), true)"
         "for (const auto& report : reports.message.reports) {
            if (WEAK(verdict_counts_as_synced))
              context_.transport.broadcast(verification::WitnessMessage(verification::SyncReport{{{report.digest}}}));
          }
          context_.transport.broadcast(std::move(reports.message), true)")
  add_mutated_source(${target})

  read_source(verification/ranking.cpp)
  mutate("Threshold::quorum, stake); ++count"
         "WEAK(only_checkers_guard) ? Threshold::one_honest : Threshold::quorum, stake); ++count")
  add_mutated_source(${target})
endfunction()
