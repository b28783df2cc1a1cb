// Chooses the next epoch's validator set. It moves from the current set toward what operators have asked for, one
// change at a time, and postpones any change after which the validators that are ready to vote would not be a quorum.
#pragma once

#include "protocol/committee.hpp"

namespace tuvalo::execution {

struct SelectionInput {
  std::vector<protocol::ValidatorInfo> current;
  std::vector<protocol::ValidatorInfo> requested;  // every active validator with its whole bond, ascending by index
  std::vector<protocol::ValidatorIndex> present;   // current members with a recent sign of life
  std::vector<protocol::ValidatorIndex> leaving;   // those that have asked to leave
};

// A validator is ready if it is present and keeps its keys and addresses. No increase takes one to a third of the
// stake.
//
// A newcomer enters without stake, and gets it once it is present. Until then it may lack a safety record, which it can
// get only from a chain that moves without it.
std::vector<protocol::ValidatorInfo> select_validators(const SelectionInput& input);

}  // namespace tuvalo::execution
