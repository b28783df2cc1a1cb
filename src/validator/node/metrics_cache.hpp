// Shares one collection of a validator's metrics among concurrent readers. A collection takes time on the core and
// ingress threads, so no number of readers may cause more than a hundred a second.
#pragma once

#include <mutex>

#include "node/validator.hpp"

namespace tuvalo::node {

// Thread-safe.
class MetricsCache {
 public:
  using Reader = std::function<void(const std::string& text)>;

  MetricsCache(Validator& validator, Audience audience) : validator_(validator), audience_(audience) {}

  // Returns false, and never calls `reader`, if too many are waiting.
  [[nodiscard]] bool try_read(Reader reader);

 private:
  void on_collected(std::string text);

  Validator& validator_;
  const Audience audience_;
  std::mutex mutex_;
  std::vector<Reader> waiting_readers_;
  std::string text_;
  std::chrono::steady_clock::time_point expires_at_;
};

}  // namespace tuvalo::node
