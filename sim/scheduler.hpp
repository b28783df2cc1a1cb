// The virtual clock, the seeded randomness and the one thread on which every simulated loop runs.
#pragma once

#include <functional>
#include <optional>
#include <queue>
#include <random>
#include <utility>

#include "util/task_runner.hpp"

namespace tuvalo::sim {

class Scheduler;

// Runs tasks in the order of their times, and those of equal times in the order added.
class TaskQueue {
 public:
  // No task runs before `paused_until`, which the owner may change.
  TaskQueue(Scheduler& scheduler, const Instant& paused_until, std::optional<size_t> host = {})
      : scheduler_(scheduler), paused_until_(paused_until), host_(host) {}

  void add(Instant time, Task task);
  // No task runs afterwards.
  void stop() { is_stopped_ = true; }
  void clear() { std::exchange(tasks_, {}); }

 private:
  friend class Scheduler;

  struct TimedTask {
    Instant time;
    uint64_t sequence = 0;
    Task task;
    bool operator<(const TimedTask& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  void run_first_task();

  Scheduler& scheduler_;
  const Instant& paused_until_;
  Instant busy_until_;
  std::optional<size_t> host_;
  std::vector<TimedTask> tasks_;  // a heap
  bool is_stopped_ = false;
};

// Every TaskQueue must live until the scheduler has run for the last time.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  Instant get_now() const { return now_; }
  // Includes the time for which the running task has occupied its queue.
  Instant get_task_time() const {
    return running_queue_ != nullptr ? std::max(now_, running_queue_->busy_until_) : now_;
  }
  std::optional<size_t> get_running_host() const { return running_host_; }
  uint64_t get_task_count() const { return sequence_; }

  // The running task's queue runs no other for `duration`.
  void occupy_running_queue(Duration duration) { running_queue_->busy_until_ = get_task_time() + duration; }
  // Runs `task` outside every simulated process.
  void run_after(Duration delay, Task task) { own_tasks_.add(now_ + delay, std::move(task)); }
  void run_for(Duration duration);
  // Checks `condition` every few milliseconds. False if `timeout` passes first.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  uint64_t draw() { return random_(); }
  uint64_t draw(uint64_t bound) { return random_() % bound; }
  Duration draw(Duration low, Duration high) { return low + Duration(draw((high - low).count() + 1)); }
  bool draw_chance(uint64_t percent) { return draw(100) < percent; }

 private:
  friend class TaskQueue;

  // One per task.
  struct WakeUp {
    Instant time;
    uint64_t sequence = 0;
    TaskQueue* queue = nullptr;
    bool operator<(const WakeUp& other) const {
      return std::tie(time, sequence) > std::tie(other.time, other.sequence);
    }
  };

  std::mt19937_64 random_;
  Instant now_;
  std::optional<size_t> running_host_;
  TaskQueue* running_queue_ = nullptr;
  uint64_t sequence_ = 0;
  std::priority_queue<WakeUp> wake_ups_;
  const Instant never_paused_{};
  TaskQueue own_tasks_{*this, never_paused_};
};

}  // namespace tuvalo::sim
