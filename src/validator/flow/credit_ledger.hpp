// Spends a lane's credit, and a leader's, among accounts. A pure state machine.
//
// An account's *usage* is its recent work on the whole chain: block results report it, whichever validator admitted or
// promised the actions, so more connections or validators gain it nothing. Usage is held against two limits, both in
// proportion to collateral. The *quota* always applies. The *fair share* applies only under pressure. An account
// past its quota, as one without collateral always is, has a floor if it was ever funded, and then draws on one small
// allowance that all such accounts share.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "block_io/effects.hpp"
#include "flow/grant.hpp"
#include "flow/token_bucket.hpp"
#include "protocol/bundle.hpp"

namespace tuvalo::flow {

// Bounds Grant::promise_limit. It holds a microburst of 60,000 orders.
inline constexpr int64_t max_held_promise_count = 65'536;

enum class ActionKind : uint8_t {
  order,
  cancel,  // or any other action that can only lower risk
  registration,
  revocation,  // of a trade-only key, by the account key
};
// A bundle is a cancel only if each action is a cancel or a revocation, and a revocation only if that is its one
// action.
ActionKind classify_bundle(std::span<const protocol::BundledAction> actions, const protocol::PublicKey& signer);

enum class Denial : uint8_t {
  quota,     // the account has used its quota, and the shared allowance is empty
  capacity,  // the cluster, the lane or the leader has no room for it
};

class CreditLedger {
 public:
  void set_grant(const Grant& grant) { grant_ = grant; }
  const Grant& get_grant() const { return grant_; }

  // Replaces the collateral of all accounts by that at `height`, except where a later block has reported it.
  void load_collateral(protocol::Height height, std::span<const execution::AccountActivity> funded_accounts);
  void charge_block(Instant now, protocol::Height height, std::span<const execution::AccountActivity> activities);

  // Returns nothing, and charges the account and the lane, if a bundle of `order_count` slots may enter the lane. A
  // bundle may overdraw a limit and leave a debt, so none is too large for an account that has a floor.
  [[nodiscard]] std::optional<Denial> admit_action(Instant now, const protocol::AccountId& id, ActionKind kind,
                                                   int64_t order_count = 1);
  // Whether the account has ever had collateral.
  bool is_funded(const protocol::AccountId& id) const { return collateral_.contains(id); }
  // If not, leaders promise its orders only once an ingress has admitted them.
  bool is_within_quota(Instant now, const protocol::AccountId& id) const {
    return load_account(now, id).is_within_quota(ActionKind::order);
  }
  // Whether the account is above its fair share under pressure, so that it must pass admission before any leader.
  bool is_rationed(Instant now, const protocol::AccountId& id);

  // Both return nothing if the bundle may be promised. Each slot then holds one credit until release_promises().
  [[nodiscard]] std::optional<Denial> hold_promise(Instant now, const protocol::AccountId& id, ActionKind kind,
                                                   int64_t order_count = 1);
  // For a bundle that the ingress `id` has admitted.
  [[nodiscard]] std::optional<Denial> hold_forwarded_promise(Instant now, const protocol::AccountId& id,
                                                             int64_t order_count = 1);
  // The orders are in a lane. With `is_carried` it is the leader's own, which leaves `id` a debt.
  void release_promises(Instant now, const protocol::AccountId& id, int64_t order_count, bool is_carried);

  // Checks a bounded number of accounts, so that no order waits long. Returns true once it has passed over all of them.
  bool forget_idle_accounts(Instant now);
  size_t get_active_account_count() const { return accounts_.size(); }

 private:
  struct Collateral {
    double usd = 0;
    protocol::Height height;
    uint64_t floor_end_height = 0;

    void set_amount(protocol::Money amount, protocol::Height new_height);
  };
  struct Account {
    double collateral_usd = 0;
    Instant update_time;
    TokenBucket floor;
    TokenBucket revocations;
    double usage = 0;
    double cancel_usage = 0;  // the part that is not known to be orders
    double prepaid_work = 0;  // charged here, and not yet reported by a block
    double carried_count = 0;
    double work_per_action = 1;  // the lesser of its last two blocks, so one cancel-all does not count
    double last_work_per_action = 1;
    double surcharge_limit = 0;  // of the estimated work, beyond 1 per action; each block refills it
    int64_t held_count = 0;

    double estimate_work(int64_t action_count) const;
    void decay(Instant now);
    void prepay(int64_t action_count, ActionKind kind);
    bool is_within_quota(ActionKind kind, int64_t order_count = 1) const;
  };

  Account load_account(Instant now, const protocol::AccountId& id) const;
  Account& edit_account(Instant now, const protocol::AccountId& id);
  Account& store_account(const protocol::AccountId& id, const Account& account);
  bool admit_revocation(Instant now, const protocol::AccountId& id, int64_t order_count);
  bool has_floor(const protocol::AccountId& id) const;
  bool has_shared_allowance(Instant now, ActionKind kind, int64_t order_count) const;
  void take_shared_allowance(Instant now, const Account& account, int64_t order_count);
  bool has_lane_credit(ActionKind kind, double share_ratio) const;
  double get_fair_share(Instant now, const Account& account);
  // The account's usage over its fair share.
  double compute_share_ratio(Instant now, const Account& account, ActionKind kind);
  double compute_fair_usage_per_usd(Instant now);
  bool can_hold_promise(const Account& account) const;

  Grant grant_;
  protocol::Height height_;
  int64_t admitted_count_ = 0;
  int64_t held_count_ = 0;
  TokenBucket shared_allowance_;
  double fair_usage_per_usd_ = 0;
  Instant fair_share_expiry_time_ = Instant::min();
  boost::unordered_flat_map<protocol::AccountId, Collateral, FixedBytesHash> collateral_;
  // Those that were charged recently. A denied action adds none. They are outside the hash table because a rehash
  // stalls every order for a time in proportion to the table's bytes.
  std::deque<std::pair<protocol::AccountId, Account>> accounts_;
  boost::unordered_flat_map<protocol::AccountId, uint32_t, FixedBytesHash> account_indexes_;
  size_t unchecked_count_ = 0;  // The accounts below this index await the current pass of forget_idle_accounts().
};

}  // namespace tuvalo::flow
