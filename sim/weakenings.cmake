# Writes a copy of the safety rules in which each of seven weakenings can be turned on at run time. A test program that
# links the copy shows that the simulators detect each one, and the production file needs no switch.
function(tuvalo_write_weakened_rules output)
  set(input ${PROJECT_SOURCE_DIR}/src/validator/consensus/safety_rules.cpp)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${input})
  file(READ ${input} text)

  macro(mutate original replacement)
    string(FIND "${text}" "${original}" position)
    if(position EQUAL -1)
      message(FATAL_ERROR "${input} no longer contains `${original}`: update sim/weakenings.cmake")
    endif()
    string(REPLACE "${original}" "${replacement}" text "${text}")
  endmacro()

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

  file(CONFIGURE OUTPUT ${output} @ONLY CONTENT "#include \"sim/weakening.hpp\"
#define WEAK(name) (::tuvalo::sim::active_weakening == ::tuvalo::sim::Weakening::name)
@text@")
endfunction()
