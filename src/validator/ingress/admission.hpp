// Decides which orders enter the lane. A pure state machine.
#pragma once

#include "ingress/backend.hpp"
#include "ingress/options.hpp"

namespace tuvalo::ingress {

// How many more orders the lane takes. Each budget replaces the previous one.
struct Budget {
  // The last batch that the budget accounts for, or zero. Orders admitted after it are subtracted.
  BatchToken counted_through;
  // Negative when the backlog has grown into the reserve. Microbursts need 4,000 or more in an idle lane.
  int64_t order_count = 0;
  // In addition, for cancels and reduce-only orders.
  int64_t reserve_count = 0;
  // The newest height that consensus has finalized. Results trail it when execution is behind.
  protocol::Height ordered_height;
  // Multiplies the batch interval.
  double batch_interval_factor = 1;
  // Admitted orders wait at the ingress while the lane's batches would pass this token.
  BatchToken window_end{UINT64_MAX};
  // Whether the cluster has room for orders that a leader promises before any ingress has admitted them.
  bool is_direct_path_open = true;
};

// `live` becomes `stalled` once the newest certified block is too old. Readers apply it to the current age, because the
// thread that sets the state may be paused or blocked.
protocol::ChainState get_state_at_age(protocol::ChainState state, Duration age);

struct ChainStatus {
  protocol::ChainState state = protocol::ChainState::catching_up;
  protocol::Height finalized_height;
  Duration age{};
};

// One connection's share of the lane.
struct ConnectionUsage {
  TokenBucket orders;
  int64_t unfinalized_count = 0;
};

// True for actions that can only lower risk. They are refused last.
bool is_risk_reducing(const protocol::Action& action);

class Admission {
 public:
  explicit Admission(const Options& options)
      : connection_quota_(options.connection_order_quota), account_quota_(options.account_order_quota) {}

  void set_budget(const Budget& budget) { budget_ = budget; }
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  void set_last_block(protocol::Height height, uint64_t time_ms) { last_block_ = {height, time_ms}; }

  // Returns nothing, and charges the budget and the quotas, if the order is admitted.
  std::optional<protocol::AdmissionRefusal> admit(const protocol::Action& action, ConnectionUsage& connection,
                                                  TokenBucket& account_orders, Instant now);
  // Returns an admitted order's charge to the budget. `connection` is null if it has closed.
  void refund(ConnectionUsage* connection);
  std::optional<protocol::AdmissionRefusal> check_expiry(const protocol::Expiry& expiry) const;
  // Whether an order would expire before its block.
  bool is_expiring(const protocol::Expiry& expiry) const;
  // The refusal for lack of capacity.
  protocol::AdmissionRefusal get_capacity_refusal() const;
  BatchToken get_window_end() const { return budget_.window_end; }

 private:
  Quota connection_quota_;
  Quota account_quota_;
  Budget budget_;
  bool is_stalled_ = false;
  protocol::Expiry last_block_;
  uint64_t admitted_count_ = 0;
};

}  // namespace tuvalo::ingress
