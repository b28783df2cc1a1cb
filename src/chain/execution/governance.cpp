#include "execution/governance.hpp"

namespace tuvalo::execution {

using namespace protocol;

Result<bool> Governance::add_vote(const Committee& committee, ValidatorIndex voter, const Proposal& proposal,
                                  Height expiry_height) {
  auto entry = std::ranges::find(open_, proposal, &OpenProposal::proposal);
  if (entry == open_.end()) {
    const auto has_voted = [&](const OpenProposal& other) { return other.vote_expiries.contains(voter); };
    if (static_cast<size_t>(std::ranges::count_if(open_, has_voted)) >= max_open_vote_count) {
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

std::vector<Proposal> Governance::take_due_proposals(Height height) {
  const auto is_due = [&](const ScheduledProposal& entry) { return entry.effective_height <= height; };
  std::vector<Proposal> due;
  for (const ScheduledProposal& entry : scheduled_) {
    if (is_due(entry)) due.push_back(entry.proposal);
  }
  std::erase_if(scheduled_, is_due);
  return due;
}

}  // namespace tuvalo::execution
