// Counts validators' votes on proposals, and holds passed proposals through their delay.
#pragma once

#include "execution/staking_view.hpp"

namespace tuvalo::execution {

class Governance {
 public:
  static constexpr size_t max_open_vote_count = 32;  // per validator

  // Returns true, and closes the proposal, if unexpired votes now come from a quorum of `committee`.
  [[nodiscard]] Result<bool> add_vote(const protocol::Committee& committee, protocol::ValidatorIndex voter,
                                      const protocol::Proposal& proposal, protocol::Height expiry_height);
  // Removes votes that expired before `height` or whose voter is no longer a member.
  void remove_void_votes(const protocol::Committee& committee, protocol::Height height);

  void schedule_proposal(const protocol::ScheduledProposal& proposal) { scheduled_.push_back(proposal); }
  // In the order in which they passed.
  std::vector<protocol::Proposal> take_due_proposals(protocol::Height height);

  const std::vector<OpenProposal>& get_open_proposals() const { return open_; }
  const std::vector<protocol::ScheduledProposal>& get_scheduled_proposals() const { return scheduled_; }

  TUVALO_FIELDS(open_, scheduled_)

 private:
  std::vector<OpenProposal> open_;
  std::vector<protocol::ScheduledProposal> scheduled_;
};

}  // namespace tuvalo::execution
