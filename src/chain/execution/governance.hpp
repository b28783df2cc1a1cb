// Counts validators' votes on proposals.
#pragma once

#include "execution/staking_view.hpp"

namespace tuvalo::execution {

class Governance {
 public:
  // Per validator. From version 3 it excludes votes to pause, resume or delist, which the market count bounds.
  static constexpr size_t max_open_vote_count = 32;

  // Returns true, and closes the proposal, if unexpired votes now come from a quorum of `committee`.
  [[nodiscard]] Result<bool> add_vote(const protocol::Committee& committee, protocol::ValidatorIndex voter,
                                      const protocol::Proposal& proposal, protocol::Height expiry_height);
  // Removes votes that expired before `height` or whose voter is no longer a member.
  void remove_void_votes(const protocol::Committee& committee, protocol::Height height);

  // The votes for `source`, if it is open, count for `target` instead.
  void transfer_votes(const protocol::Proposal& source, const protocol::Proposal& target);
  void close_proposal(const protocol::Proposal& proposal);

  const std::vector<OpenProposal>& get_open_proposals() const { return open_; }

  TUVALO_FIELDS(open_)

 private:
  std::vector<OpenProposal> open_;
};

}  // namespace tuvalo::execution
