// Holds admitted orders, in their order, while the lane's congestion window is closed. A pure state machine.
//
// It tells a burst from overload as CoDel does, by how long the delay lasts: orders may wait until the queue has been
// slow for longer than a burst takes to drain, and from then on only briefly. See journal/congestion-control.md.
#pragma once

#include <deque>

#include "ingress/batcher.hpp"

namespace tuvalo::ingress {

struct WaitingOrder {
  crypto::PlainOrder order;
  SessionId session = 0;
  protocol::Expiry expiry;
  bool is_priority = false;
  Instant arrival_time;
  bool needs_promise = false;
};

class WaitQueue {
 public:
  void push(const WaitingOrder& order) { orders_.push_back(order); }
  size_t get_order_count() const { return orders_.size(); }
  // The next three require an order.
  const WaitingOrder& get_oldest() const { return orders_.front(); }
  // Whether the oldest order must be refused. Call it for each order, and every few milliseconds while one waits.
  bool check_timeout(Instant now);
  void pop_oldest();

 private:
  std::deque<WaitingOrder> orders_;
  // Since then the oldest order has always waited longer than the target.
  std::optional<Instant> slow_since_;
  Instant overload_end_time_ = Instant::min();
};

}  // namespace tuvalo::ingress
