// A server that the gateway asks for market data, with JSON over HTTP.
#pragma once

#include <atomic>

#include "gateway/api_error.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::gateway {

class Upstream {
 public:
  // `runner` blocks while the server answers. `setting` is the key of `url` in the configuration.
  Upstream(std::string_view setting, const std::string& url, TaskRunner& runner, const Clock& clock);

  // Thread-safe. Fails if too many tasks wait.
  [[nodiscard]] ApiResult<> post_task(Task task);
  TaskRunner& get_runner() const { return runner_; }
  // Use it on the runner. After a request without a reply, or a refusal for overload, it fails at once for a while.
  [[nodiscard]] ApiResult<json::value> fetch_json(const std::string& target);
  tl::unexpected<ApiError> make_error(std::string_view cause) const;

 private:
  std::string setting_;
  net::HttpClient client_;
  TaskRunner& runner_;
  const Clock& clock_;
  std::atomic<size_t> queued_count_ = 0;
  Instant retry_time_;
  std::string failure_;
};

}  // namespace tuvalo::gateway
