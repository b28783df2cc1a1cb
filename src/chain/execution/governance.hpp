// Counts validators' votes on proposals.
#pragma once

#include <functional>

#include "execution/staking_view.hpp"

namespace tuvalo::execution {

bool has_quorum(const protocol::Committee& committee, const OpenProposal& entry);

class Governance {
 public:
  // Per validator. It excludes votes to pause, resume or delist, which the market count bounds.
  static constexpr size_t max_open_vote_count = 32;

  // Returns whether unexpired votes now come from a quorum of `committee`.
  [[nodiscard]] Result<bool> add_vote(const protocol::Committee& committee, protocol::ValidatorIndex voter,
                                      const protocol::Proposal& proposal, protocol::Height expiry_height);
  // Removes votes that expired before `height` or whose voter is no longer a member.
  void remove_void_votes(const protocol::Committee& committee, protocol::Height height);
  void remove_voter(protocol::ValidatorIndex voter);

  // The votes for `source`, if it is open, count for `target` instead.
  void transfer_votes(const protocol::Proposal& source, const protocol::Proposal& target);
  void close_proposal(const protocol::Proposal& proposal);
  // A rival sets something that `proposal` sets to another value. This closes those that were opened before `proposal`.
  // From the others, it removes the votes that their voters have since replaced with one for `proposal`.
  void close_older_rivals(const protocol::Proposal& proposal);
  void remove_rival_votes(protocol::ValidatorIndex voter, const protocol::Proposal& proposal);
  // A closure is a delisting or a settlement.
  void remove_closure_votes(protocol::ValidatorIndex voter, protocol::MarketId market);
  bool has_open_closure(protocol::MarketId market) const;

  // Lists the members that have not voted for the open proposal to resume `market`, which is about to end a pause.
  // Their next such vote is meant for that pause, and not for a delisting or settlement.
  void expect_late_resume_votes(const protocol::Committee& committee, protocol::MarketId market,
                                protocol::Height expiry_height);
  // Returns whether `voter` was listed, and removes it.
  bool take_late_resume_vote(protocol::MarketId market, protocol::ValidatorIndex voter);

  std::vector<OpenProposal> get_open_proposals() const;

  TUVALO_FIELDS(open_)

 private:
  void remove_votes(protocol::ValidatorIndex voter, const std::function<bool(const OpenProposal&)>& is_selected);

  std::vector<OpenProposal> open_;  // includes the lists of late voters, which expire like votes
};

}  // namespace tuvalo::execution
