// Decides when a price provider may get its next request, from the outcome of the earlier ones.
#pragma once

#include "net/http.hpp"

namespace tuvalo::operator_tools {

class RequestBackoff {
 public:
  explicit RequestBackoff(const Clock& clock) : clock_(clock) {}

  Duration get_remaining_delay() const { return std::max(Duration(), resume_time_ - clock_.get_now()); }
  // Ends the growth of the delay, but no delay that is in force.
  void record_success() { failure_count_ = 0; }
  // For a request without a usable reply. The first such failure delays nothing.
  void record_failure();
  // Obeys `response` if its status or its Retry-After header reports a rate limit, and returns whether it does.
  bool record_rate_limit(const net::HttpResponse& response);
  // The Unix time at which the last delay ends, or 0 if there was none.
  int64_t get_resume_time_ms() const { return resume_time_ms_; }
  // Continues a delay of the previous process.
  void restore_delay(int64_t resume_time_ms);

 private:
  void extend_delay(Duration delay);
  // Returns `initial`, doubled for each earlier consecutive failure, up to `max`.
  Duration count_failure(Duration initial, Duration max);

  const Clock& clock_;
  Instant resume_time_;
  int64_t resume_time_ms_ = 0;
  unsigned failure_count_ = 0;
};

}  // namespace tuvalo::operator_tools
