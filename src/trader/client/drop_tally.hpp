// Counts validators' signed answers to one DropRequest. A pure state machine.
//
// Any statement with more than a third of stake behind it comes from at least one honest validator.
#pragma once

#include <map>
#include <set>

#include "protocol/client_messages.hpp"

namespace tuvalo::client {

struct DropQuery {
  protocol::AccountId account{};
  protocol::Height delivered_height;
};

// `complete`: the account is registered, and has no undelivered update up to the request's height. `gap`: it has one.
// `unregistered`: it has no update at all. `not_authorized`: the client's key may no longer read it.
TUVALO_NAMED_ENUM(DropFinding, complete, gap, unregistered, not_authorized)

struct DropDecision {
  protocol::AccountId account{};
  DropFinding finding = DropFinding::complete;
  // For `gap`, a lower bound of the undelivered update's height. Otherwise the request's height.
  protocol::Height height;
  // For `complete`: the account was registered at this height.
  protocol::Height registered_height{};
};

class DropTally {
 public:
  DropTally(protocol::CommitteePtr committee, protocol::Height height, const std::vector<DropQuery>& queries);

  const protocol::Committee& get_committee() const { return *committee_; }
  protocol::Height get_height() const { return height_; }
  bool is_finished() const { return undecided_.empty(); }
  std::vector<protocol::AccountId> get_undecided_accounts() const;
  // Covers the undecided accounts that `validator` has not answered for.
  protocol::DropRequest make_request(uint64_t request_id, protocol::ValidatorIndex validator) const;

  // Fails if the reply is not `validator`'s signed answer to this request.
  [[nodiscard]] Result<std::vector<DropDecision>> add_reply(protocol::ValidatorIndex validator,
                                                            const protocol::DropReply& reply);
  std::optional<DropDecision> add_login_refusal(protocol::ValidatorIndex validator, const protocol::AccountId& account);

 private:
  struct Votes {
    protocol::Height delivered_height;
    protocol::Height lowest_gap_height{UINT64_MAX};
    std::set<protocol::ValidatorIndex> voters;
    std::array<protocol::Stake, 4> stakes;  // By DropFinding.
  };

  // An empty `update_height` is a refused login.
  std::optional<DropDecision> add_vote(protocol::ValidatorIndex validator, const protocol::AccountId& account,
                                       std::optional<protocol::Height> update_height);

  protocol::CommitteePtr committee_;
  protocol::Height height_;
  std::map<protocol::AccountId, Votes> undecided_;
};

}  // namespace tuvalo::client
