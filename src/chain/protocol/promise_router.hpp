// Decides which leaders to ask for promises, for a client and for an ingress that asks on its clients' behalf. A pure
// state machine.
//
// Orders are numbered in the order sent. Each goes to the next two leaders. While one is overdue, a third leader is
// asked as well, and a fourth if no promise follows. Every chosen leader gets the unanswered orders that it lacks.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>

#include "protocol/promise.hpp"
#include "util/time.hpp"

namespace tuvalo::protocol {

class PromiseRouter {
 public:
  // Send the unanswered orders with numbers in [begin, end).
  struct Request {
    ValidatorIndex leader = 0;
    uint64_t begin = 0;
    uint64_t end = 0;
    bool operator==(const Request&) const = default;
  };
  struct UnansweredOrder {
    uint64_t number = 0;
    Instant send_time;
  };

  explicit PromiseRouter(std::function<bool(ValidatorIndex)> is_reachable) : is_reachable_(std::move(is_reachable)) {}

  void set_schedule(Instant now, const LeaderSchedule& schedule);
  void on_promised(ValidatorIndex leader);
  // For each reply, the time since the oldest order that it is the first to answer was sent.
  void add_latency_sample(Duration latency);
  // The leader has declined a request, or its connection was lost. It is passed over for a while.
  void on_declined(Instant now, ValidatorIndex leader);

  bool has_reachable_leaders() const;
  // New orders should wait until then, and share a packet.
  Instant get_next_packet_time() const { return packet_time_ + packet_interval_; }
  // `end` is the number of the next new order.
  std::vector<Request> plan_requests(Instant now, uint64_t end, const std::optional<UnansweredOrder>& oldest);
  // Of `request`, only the orders below `sent_end` were sent. The rest are requested once those have answers.
  void on_truncated(const Request& request, uint64_t sent_end);
  // The orders below `end` have taken another path, and are requested only if they become overdue.
  void skip_orders(uint64_t end) { routed_end_ = std::max(routed_end_, end); }
  // When to call plan_requests() again if `oldest` stays unanswered.
  Instant get_retry_time(Instant now, const UnansweredOrder& oldest) const;

 private:
  struct Slot {
    ValidatorIndex leader = 0;
    Instant end_time;
  };
  struct LeaderState {
    uint64_t asked_begin = 0;
    uint64_t asked_end = 0;
    std::optional<Request> remainder;  // Of a truncated request.
    Instant retry_time = Instant::min();
    int decline_count = 0;
  };

  Duration get_hedge_delay() const;
  size_t count_hedges(Instant now, bool is_overdue);
  std::vector<ValidatorIndex> choose_leaders(Instant now, size_t leader_count);

  std::function<bool(ValidatorIndex)> is_reachable_;
  std::vector<Slot> slots_;
  boost::container::flat_map<ValidatorIndex, LeaderState> leaders_;
  uint64_t routed_end_ = 0;
  Duration packet_interval_{};
  Instant packet_time_;
  Duration mean_latency_{};
  std::optional<Instant> hedge_time_;  // Since then a third leader has been asked, and none has promised.
};

}  // namespace tuvalo::protocol
