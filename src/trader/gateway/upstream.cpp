#include "gateway/upstream.hpp"

#include <boost/json/parse.hpp>

namespace tuvalo::gateway {

constexpr net::HttpClientOptions client_options{.timeout = 2s, .max_body_bytes = 4 << 20};
constexpr size_t max_queued_count = 256;
constexpr Duration retry_delay = 1s;
// Binance bans an address that keeps sending after status 429.
constexpr Duration rate_limit_delay = 60s;

Upstream::Upstream(std::string_view setting, const std::string& url, TaskRunner& runner, const Clock& clock)
    : setting_(setting), client_(url, client_options), runner_(runner), clock_(clock) {}

ApiResult<> Upstream::post_task(Task task) {
  if (queued_count_ >= max_queued_count)
    return make_api_error(ErrorCode::too_many_requests, "{} requests are waiting for {}.", max_queued_count, setting_);
  ++queued_count_;
  runner_.post([this, task = std::move(task)] {
    task();
    --queued_count_;
  });
  return {};
}

tl::unexpected<ApiError> Upstream::make_error(std::string_view cause) const {
  return make_api_error(ErrorCode::unavailable, "The server at {} failed: {}.", setting_, cause);
}

ApiResult<json::value> Upstream::fetch_json(const std::string& target) {
  if (clock_.get_now() < retry_time_) return make_error(failure_);
  const Result<net::HttpResponse> response = client_.get(target);
  if (!response || response->status != 200) {
    failure_ = response ? fmt::format("status {} for {}", response->status, target) : response.error().message;
    const bool is_rate_limited = response && (response->status == 429 || response->status == 418);
    if (!response || is_rate_limited) retry_time_ = clock_.get_now() + (response ? rate_limit_delay : retry_delay);
    return make_error(failure_);
  }
  json::error_code error;
  json::value value = json::parse(response->body, error);
  if (error) return make_error(fmt::format("its reply to {} is not JSON", target));
  return value;
}

}  // namespace tuvalo::gateway
