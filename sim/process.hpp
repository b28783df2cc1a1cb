// A simulated process: the net::Runtime that a validator or a client runs on. A posted task starts after a seeded
// latency, which stands for waking a thread or waiting for the disk, so each seed interleaves the loops differently.
#pragma once

#include "crypto/random.hpp"
#include "net/runtime.hpp"
#include "sim/network.hpp"

namespace tuvalo::sim {

inline constexpr uint64_t wall_clock_origin_ms = 1'800'000'000'000;

struct MachineConditions {
  Instant paused_until;
  int64_t clock_skew_ms = 0;
  Duration disk_latency = 500us;
  Duration compute_latency = 300us;
};

class Process final : public net::Runtime, public Clock {
 public:
  // `conditions` must outlive the process, and the process must live until the scheduler has run for the last time.
  Process(Scheduler& scheduler, Fabric& fabric, HostId host, const MachineConditions& conditions);
  ~Process() override;

  // No task runs afterwards. Destroy what ran on the process, then call release_tasks().
  void stop();
  void release_tasks();
  crypto::RandomSource& get_random() { return random_; }

  const Clock& get_clock() const override { return *this; }
  net::Loop& create_loop(std::string_view name, net::Priority priority) override;
  WorkerPool& create_pool(std::string_view name, size_t thread_count, net::Priority priority) override;
  Instant get_now() const override { return scheduler_.get_task_time() + monotonic_offset_; }
  uint64_t get_wall_time_ms() const override;

 private:
  class Thread;

  Thread& create_thread(const Duration& max_latency);

  Scheduler& scheduler_;
  Fabric& fabric_;
  HostId host_;
  const MachineConditions& conditions_;
  Duration monotonic_offset_;
  crypto::SeededRandom random_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tuvalo::sim
