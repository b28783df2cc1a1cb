// Chooses the next epoch's validator set. It moves from the current set toward what operators have asked for, one
// change at a time, and postpones any change after which the validators that are ready to vote would not be a quorum.
#pragma once

#include "protocol/committee.hpp"

namespace tuvalo::execution {

struct SelectionInput {
  std::vector<protocol::ValidatorInfo> current;
  std::vector<protocol::ValidatorInfo> requested;  // every active validator with its whole bond, ascending by index
  std::vector<protocol::ValidatorIndex> present;   // current members with a recent sign of life
};

// A validator is ready if it is present and keeps its keys and addresses. Newcomers are not: they vote only after the
// snapshot that follows the previous key's last block. Together they get at most a fifth of the stake in their first
// epoch. No increase takes a validator to a third of the stake.
std::vector<protocol::ValidatorInfo> select_validators(const SelectionInput& input);

}  // namespace tuvalo::execution
