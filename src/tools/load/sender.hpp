// One thread of a load run: its SDK clients, and the queue of orders that wait for their intended send times.
// Each order goes to its SDK client at that time, so bundling, signing and proving all count toward its latency.
#pragma once

#include "client/client.hpp"
#include "load/order_tracker.hpp"

namespace tuvalo::load {

// It must outlive the Sender.
struct Trader {
  uint32_t index = 0;
  crypto::SigningKey key;
  protocol::AccountId account{};
  size_t sender_index = 0;
  size_t client_index = 0;  // Among the sender's clients.
  OrderOrigin origin{};
  std::shared_ptr<TraderProgress> progress = std::make_shared<TraderProgress>();
};

struct ScheduledAction {
  const Trader* trader = nullptr;
  Duration intended_time{};
  protocol::AccountOperation action;
};

struct SenderContext {
  const Clock& clock;
  WorkerPool& pool;
  bool signs_on_pool = false;
  std::shared_ptr<client::ChainVerifier> verifier;
  BlockMonitor& monitor;
  PriorityMonitor& priority;
  HistoryWriter* history = nullptr;
  size_t max_unresolved_count = 0;  // Further orders are rejected without being sent.
  Duration send_interval{};
  bool sends_atomic_bundles = false;
};

// Whether `account` may have certified updates that `client` has to fetch before it can deliver them.
bool is_missing_updates(const client::Client& client, const protocol::AccountId& account);

// Call it from one thread other than its loop's. Destroy it after the runtime has stopped.
class Sender {
 public:
  Sender(net::Loop& loop, const SenderContext& context)
      : loop_(loop),
        context_(context),
        tracker_(loop, context.clock, context.monitor, context.priority, context.history) {}

  // Starts a client and logs `traders` in. Their `client_index` is get_client_count() before the call.
  [[nodiscard]] Result<> add_client(client::ClientOptions options, const std::vector<const Trader*>& traders);
  size_t get_client_count() const { return client_count_; }
  // Blocks until the loop has asked its clients.
  bool are_direct_paths_ready();
  // Whether is_missing_updates() is false for every trader. Blocks until the loop has asked its clients.
  bool are_updates_delivered();
  // Blocks until the first client has an answer.
  [[nodiscard]] Result<protocol::MarketsSnapshot> read_markets();

  void set_start_time(Instant start_time);
  // `actions` must not be empty, and intended times must not decrease.
  void schedule_actions(std::vector<ScheduledAction> actions);

  const TrackerProgress& get_progress() const { return tracker_.get_progress(); }
  // Of the scheduled actions.
  uint64_t get_unsent_count() const { return scheduled_count_ - get_progress().sent_count; }
  // How late the queue's first order was at the last tick.
  Duration get_lag() const { return lag_; }

  // Requires that the runtime has stopped.
  Statistics finish() { return tracker_.finish(); }

 private:
  // Blocks until the loop has run `check`.
  bool check_on_loop(std::function<bool()> check);
  void send_due_orders();
  void send_order(const ScheduledAction& scheduled);
  void send_atomic_bundle(std::span<const ScheduledAction> actions);

  net::Loop& loop_;
  SenderContext context_;
  size_t client_count_ = 0;
  uint64_t scheduled_count_ = 0;
  std::atomic<Duration> lag_{};

  // Used on the loop only.
  OrderTracker tracker_;
  std::vector<std::shared_ptr<client::Client>> clients_;
  std::vector<const client::Client*> direct_clients_;
  std::vector<std::pair<const client::Client*, protocol::AccountId>> accounts_;
  Instant start_time_;
  std::deque<std::vector<ScheduledAction>> chunks_;  // While it is not empty, a call of send_due_orders() is pending.
  size_t next_index_ = 0;                            // In the first chunk.
  ScheduledAction last_sent_;
};

}  // namespace tuvalo::load
