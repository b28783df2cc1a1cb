// Turns the SDK's callbacks on one thread into statistics and history records. Its memory follows the number of
// unresolved orders, not the length of the run.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/events.hpp"
#include "load/block_monitor.hpp"
#include "load/report.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::load {

// The only part of a tracker that other threads may read.
struct TrackerProgress {
  std::atomic<uint64_t> login_count = 0;
  std::atomic<uint64_t> deposit_count = 0;
  std::atomic<uint64_t> sent_count = 0;
  std::atomic<uint64_t> finalized_count = 0;
  std::atomic<uint64_t> failed_count = 0;  // Resolved without executing.
};

// Shared by a trader's clients, each of which gets every update of the account.
struct TraderProgress {
  std::atomic<bool> has_several_clients = false;
  std::atomic<bool> has_logged_in = false;
  std::atomic<uint64_t> update_height = 0;
};

struct OrderOrigin {
  uint32_t client_id = 0;  // Unique in the run.
  bool is_light = false;
};

class OrderTracker final : public client::Listener {
 public:
  // Call it only from tasks of `runner`, which must not run a task after the tracker's destruction.
  OrderTracker(TaskRunner& runner, const Clock& clock, BlockMonitor& monitor, PriorityMonitor& priority,
               HistoryWriter* history)
      : runner_(runner), clock_(clock), monitor_(monitor), priority_(priority), history_(history) {}

  void add_trader(const protocol::AccountId& account, uint32_t trader,
                  std::shared_ptr<TraderProgress> progress = std::make_shared<TraderProgress>()) {
    traders_[account] = {trader, std::move(progress)};
  }
  void set_start_time(Instant start_time) { start_time_ = start_time; }

  // Counts the order as sent now, and returns the tag to submit it with. on_signed() sets its id, expiry and stream.
  uint64_t add_order(const OrderRecord& order, OrderOrigin origin = {});
  // The next `count` calls of add_order() return consecutive tags.
  void reserve_consecutive_tags(size_t count);
  // The order never left this process.
  void reject_order(uint64_t tag, std::string_view reason);
  size_t get_unresolved_count() const { return used_slot_count_ - saved_orders_.size(); }

  const TrackerProgress& get_progress() const { return progress_; }
  // Records the remaining orders as unresolved. It is the last call.
  Statistics finish();

  void on_signed(const client::OrderRef& order, const client::SignedAction& action) override;
  void on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) override;
  void on_sequenced(const client::OrderRef& order, const client::PreconfirmedPtr& promise) override;
  void on_connection_error(const Error& error) override;
  void on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) override;
  void on_saved(const client::OrderRef& order, const client::Saved& saved) override;
  void on_dropped(const client::OrderRef& order) override;
  void on_unknown(const client::OrderRef& order, client::UnknownCause cause) override;
  void on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) override;
  void on_login(const protocol::AccountId& account, bool is_authorized) override;
  void on_result(const protocol::Hashed<protocol::ResultHeader>& header) override;
  void on_status(const client::ClientStatus& status) override;

 private:
  struct Trader {
    uint32_t index = 0;
    std::shared_ptr<TraderProgress> progress;
  };

  struct Order : OrderRecord {
    OrderOrigin origin;
    Duration send_time{};
    bool has_left = false;
  };

  struct SavedOrder {
    uint64_t tag = 0;
    protocol::Height height;
    uint32_t position = 0;
    Duration time{};
    bool names_earlier_order = false;
  };

  Duration get_elapsed() const { return clock_.get_now() - start_time_; }
  Order& get_order(uint64_t tag) { return slots_.at(tag).value(); }
  uint64_t find_free_tag();
  bool names_earlier_order(const Order& order, const protocol::AccountUpdate& update);
  void resolve_saved_orders(size_t max_count);
  void post_saved_orders();
  void resolve_order(uint64_t tag, Resolution resolution, Duration time);
  void count_finalized(const Order& order);

  TaskRunner& runner_;
  const Clock& clock_;
  BlockMonitor& monitor_;
  PriorityMonitor& priority_;
  HistoryBuffer history_;
  Instant start_time_;
  boost::unordered_flat_map<protocol::AccountId, Trader, FixedBytesHash> traders_;
  std::deque<std::optional<Order>> slots_;  // By tag.
  size_t used_slot_count_ = 0;
  uint64_t next_tag_ = 0;
  std::deque<SavedOrder> saved_orders_;  // Not recorded yet. While there are any, a task is posted.
  std::pair<protocol::AccountId, protocol::Height> indexed_update_;
  std::vector<protocol::ClientOrderId> accepted_ids_;  // Ascending, of the orders that `indexed_update_` accepts.
  ResultRecord last_result_;
  Statistics statistics_;
  TrackerProgress progress_;
};

}  // namespace tuvalo::load
