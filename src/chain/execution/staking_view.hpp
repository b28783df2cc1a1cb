// The public state of staking and governance.
#pragma once

#include <map>

#include "execution/upgrades.hpp"
#include "protocol/public_result.hpp"

namespace tuvalo::execution {

namespace enum_detail = protocol::enum_detail;

// Only an `active` validator is chosen for the next epoch.
TUVALO_NAMED_ENUM(ValidatorStatus, none, candidate, active, jailed, left, slashed)

struct UnbondingEntry {
  protocol::Stake amount;
  // Absent while the amount may still be voting, here or in the bridge contract. It can be slashed until it is
  // released.
  std::optional<protocol::Height> release_height;
  TUVALO_FIELDS(amount, release_height)
};

struct Operator {
  protocol::PublicKey key{};  // zero until its first request
  uint64_t nonce = 0;
  protocol::Hash last_request_hash{};  // tells a sender whether it was its request that took the last nonce
  protocol::Stake balance;
  protocol::Stake bond;
  std::vector<UnbondingEntry> unbonding;
  ValidatorStatus status = ValidatorStatus::none;
  std::optional<protocol::ValidatorIndex> index;
  protocol::ValidatorDescriptor descriptor;
  protocol::Height last_seen_height;
  uint64_t present_block_count = 0;  // in this epoch
  TUVALO_FIELDS(key, nonce, last_request_hash, balance, bond, unbonding, status, index, descriptor, last_seen_height,
                present_block_count)
};

struct OpenProposal {
  protocol::Proposal proposal;
  std::map<protocol::ValidatorIndex, protocol::Height> vote_expiries;
  TUVALO_FIELDS(proposal, vote_expiries)
};

// Always: genesis_stake + deposited + fees_paid = withdrawn + slashed + all balances, bonds and unbonding entries.
struct StakingTotals {
  protocol::Stake genesis_stake;
  protocol::Stake deposited;
  protocol::Stake fees_paid;
  protocol::Stake withdrawn;
  protocol::Stake slashed;
  TUVALO_FIELDS(genesis_stake, deposited, fees_paid, withdrawn, slashed)
};

struct StakingView {
  protocol::Height height;
  protocol::EpochInfo epoch;
  protocol::ChainParameters parameters;
  std::map<protocol::AccountId, Operator> operators;
  std::vector<OpenProposal> open_proposals;
  std::vector<protocol::ScheduledProposal> scheduled_proposals;
  StakingTotals totals;
  Upgrades upgrades;
  protocol::SetVenue venue;
  TUVALO_FIELDS(height, epoch, parameters, operators, open_proposals, scheduled_proposals, totals, upgrades, venue)

  // In this epoch; null for a non-member.
  const protocol::ValidatorInfo* find_member(const Operator& entry) const {
    const auto member =
        std::ranges::find_if(epoch.validators, [&](const auto& other) { return other.index == entry.index; });
    return member != epoch.validators.end() ? &*member : nullptr;
  }
  // In this epoch; zero for a non-member.
  protocol::Stake get_voting_stake(const Operator& entry) const {
    const protocol::ValidatorInfo* member = find_member(entry);
    return member != nullptr ? member->stake : protocol::Stake();
  }
  // It differs from `entry.descriptor` while a member's change waits for an epoch boundary.
  protocol::ValidatorDescriptor get_descriptor_in_force(const Operator& entry) const {
    const protocol::ValidatorInfo* member = find_member(entry);
    if (member == nullptr) return entry.descriptor;
    return {entry.descriptor.name, member->consensus_key, entry.descriptor.legacy_tls_key, member->addresses};
  }
};

}  // namespace tuvalo::execution
