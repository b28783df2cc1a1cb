// One direction of a simulated host's link, with limited bandwidth. Its connections take turns, as TCP's do.
#pragma once

#include <deque>

#include "net/network.hpp"
#include "sim/scheduler.hpp"

namespace tuvalo::sim {

class Uplink {
 public:
  Uplink(Scheduler& scheduler, uint64_t bytes_per_second)
      : scheduler_(scheduler), bytes_per_second_(bytes_per_second) {}

  // Runs `on_sent` when the last of the bytes has left, and after those of the connection's earlier calls.
  void send(const net::Connection* connection, size_t byte_count, Task on_sent);
  void set_rate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // The bytes that have left of the connection's first unfinished frame.
  size_t get_partial_frame_bytes(const net::Connection* connection) const;

 private:
  struct Frame {
    size_t byte_count = 0;
    size_t unsent_byte_count = 0;
    Task on_sent;
  };
  struct Flow {
    const net::Connection* connection = nullptr;
    std::deque<Frame> frames;
  };

  void start_turn();
  void finish_turn(size_t byte_count);

  Scheduler& scheduler_;
  uint64_t bytes_per_second_;
  std::deque<Flow> flows_;  // the first has its turn
};

}  // namespace tuvalo::sim
