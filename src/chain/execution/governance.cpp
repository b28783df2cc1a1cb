#include "execution/governance.hpp"

#include "execution/parameter_changes.hpp"

namespace tuvalo::execution {

using namespace protocol;

Result<bool> Governance::add_vote(const Committee& committee, ValidatorIndex voter, const Proposal& proposal,
                                  Height expiry_height) {
  auto entry = std::ranges::find(open_, proposal, &OpenProposal::proposal);
  if (entry == open_.end()) {
    const auto is_limited = [&](const Proposal& other) {
      const auto* change = std::get_if<SetMarketState>(&other);
      return committee.get_version() < keyed_proposal_version || change == nullptr ||
             change->state == MarketState::settled;
    };
    const auto has_voted = [&](const OpenProposal& other) {
      return is_limited(other.proposal) && other.vote_expiries.contains(voter);
    };
    if (is_limited(proposal) && static_cast<size_t>(std::ranges::count_if(open_, has_voted)) >= max_open_vote_count) {
      return make_error("validator {} has {} open votes and cannot open another proposal", voter, max_open_vote_count);
    }
    entry = open_.insert(open_.end(), {proposal});
  }
  entry->vote_expiries[voter] = expiry_height;
  Stake stake;
  for (const auto& [validator, expiry] : entry->vote_expiries) stake += committee.get_stake(validator);
  if (!committee.is_reached(Threshold::quorum, stake)) return false;
  open_.erase(entry);
  return true;
}

void Governance::remove_void_votes(const Committee& committee, Height height) {
  for (OpenProposal& entry : open_) {
    std::erase_if(entry.vote_expiries, [&](const auto& vote) {
      return vote.second < height || committee.find_validator(vote.first) == nullptr;
    });
  }
  std::erase_if(open_, [](const OpenProposal& entry) { return entry.vote_expiries.empty(); });
}

void Governance::transfer_votes(const Proposal& source, const Proposal& target) {
  const auto source_entry = std::ranges::find(open_, source, &OpenProposal::proposal);
  if (source_entry == open_.end()) return;
  const auto target_entry = std::ranges::find(open_, target, &OpenProposal::proposal);
  if (target_entry == open_.end()) {
    source_entry->proposal = target;
    return;
  }
  target_entry->vote_expiries.merge(source_entry->vote_expiries);
  open_.erase(source_entry);
}

void Governance::close_proposal(const Proposal& proposal) {
  std::erase_if(open_, [&](const OpenProposal& entry) { return entry.proposal == proposal; });
}

}  // namespace tuvalo::execution
