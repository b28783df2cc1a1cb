// Makes verification and execution take simulated time, in a program that is linked with processor_time.cpp.
#pragma once

#include <map>

#include "protocol/action.hpp"
#include "sim/scheduler.hpp"

namespace tuvalo::sim {

// While one exists, the thread that checks or executes an order runs no other task for that long.
class ProcessorTime {
 public:
  explicit ProcessorTime(Scheduler& simulation_scheduler);
  ProcessorTime(const ProcessorTime&) = delete;
  ProcessorTime& operator=(const ProcessorTime&) = delete;
  ~ProcessorTime();

  Scheduler& scheduler;
  Duration check_duration{};
  Duration execution_duration{};
  // By signer: the additional time that each of its orders takes to execute, as if it had many fills.
  std::map<protocol::PublicKey, Duration> extra_execution_durations;
};

}  // namespace tuvalo::sim
