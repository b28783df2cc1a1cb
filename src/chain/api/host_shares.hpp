// A pool of slots that clients without a key share by host. A host may hold as many slots as are still free, so one
// alone gets half of the pool. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <string>

namespace tuvalo::api {

class HostShares {
 public:
  explicit HostShares(size_t slot_count) : free_count_(slot_count) {}

  [[nodiscard]] bool try_acquire_slot(const std::string& host) {
    const std::lock_guard lock(mutex_);
    const auto held = held_counts_.find(host);
    if ((held != held_counts_.end() ? held->second : 0) >= free_count_) return false;
    ++held_counts_[host];
    --free_count_;
    return true;
  }

  void release_slot(const std::string& host) {
    const std::lock_guard lock(mutex_);
    if (--held_counts_.at(host) == 0) held_counts_.erase(host);
    ++free_count_;
  }

 private:
  std::mutex mutex_;
  size_t free_count_;
  std::map<std::string, size_t> held_counts_;
};

}  // namespace tuvalo::api
