// A parallel loop that passes on exceptions, and sections of its body that run in order of index.
#pragma once

#include <atomic>
#include <condition_variable>
#include <future>
#include <vector>

namespace tuvalo::audit {

// Indexes start in ascending order.
template <class Body>
void run_parallel(size_t count, size_t thread_count, const Body& body) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> workers(std::min(count, thread_count));
  for (auto& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (size_t index = next_index++; index < count; index = next_index++) body(index);
    });
  }
  for (auto& worker : workers) worker.get();
}

class OrderedSection {
 public:
  // Waits until every lower `index` has run. After cancel() it does not run `body`.
  template <class Body>
  void run_in_order(size_t index, const Body& body) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return next_index_ == index || is_cancelled_; });
    if (is_cancelled_) return;
    lock.unlock();
    body();
    lock.lock();
    ++next_index_;
    condition_.notify_all();
  }

  void cancel() {
    const std::lock_guard lock(mutex_);
    is_cancelled_ = true;
    condition_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  size_t next_index_ = 0;
  bool is_cancelled_ = false;
};

}  // namespace tuvalo::audit
