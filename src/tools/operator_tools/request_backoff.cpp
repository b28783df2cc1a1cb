#include "operator_tools/request_backoff.hpp"

#include <absl/time/time.h>

#include <charconv>

namespace tuvalo::operator_tools {
namespace {

constexpr Duration max_failure_delay = 8s;
// OKX's window.
constexpr Duration initial_rate_limit_delay = 2s;
// Binance's shortest ban, which has status 418.
constexpr Duration min_ban_delay = 2min;
// Bybit reports its limit with status 403, and requires this delay.
constexpr Duration max_rate_limit_delay = 10min;
// Binance's longest ban.
constexpr Duration max_retry_after = 72h;

// Takes the three formats of RFC 9110, section 5.6.7.
std::optional<absl::Time> parse_http_date(std::string_view text) {
  for (const char* format : {"%a, %d %b %Y %H:%M:%S GMT", "%A, %d-%b-%y %H:%M:%S GMT", "%a %b %e %H:%M:%S %Y"}) {
    absl::Time time;
    if (absl::ParseTime(format, std::string(text), &time, nullptr)) return time;
  }
  return std::nullopt;
}

std::optional<Duration> parse_retry_after(const net::HttpFields& headers, uint64_t wall_time_ms) {
  const std::optional<std::string_view> text = net::find_header(headers, "Retry-After");
  if (!text || text->empty()) return std::nullopt;
  double seconds = 0;
  if (const auto date = parse_http_date(*text)) {
    // The reply's own Date makes the delay independent of the offset between the two clocks.
    const absl::Time now = parse_http_date(net::find_header(headers, "Date").value_or(""))
                               .value_or(absl::FromUnixMillis(static_cast<int64_t>(wall_time_ms)));
    seconds = absl::ToDoubleSeconds(*date - now);
  } else if (std::from_chars(text->begin(), text->end(), seconds).ptr != text->end()) {
    return std::nullopt;
  }
  const std::chrono::duration<double> delay(seconds > 0 ? seconds : 0);
  return delay < max_retry_after ? std::chrono::ceil<Duration>(delay) : max_retry_after;
}

}  // namespace

void RequestBackoff::extend_delay(Duration delay) {
  resume_time_ = std::max(resume_time_, clock_.get_now() + delay);
  resume_time_ms_ = static_cast<int64_t>(clock_.get_wall_time_ms()) +
                    std::chrono::ceil<std::chrono::milliseconds>(get_remaining_delay()).count();
}

void RequestBackoff::restore_delay(int64_t resume_time_ms) {
  const auto now_ms = static_cast<int64_t>(clock_.get_wall_time_ms());
  if (resume_time_ms > now_ms) extend_delay(std::min<int64_t>(resume_time_ms - now_ms, max_retry_after / 1ms) * 1ms);
}

Duration RequestBackoff::count_failure(Duration initial, Duration max) {
  const Duration delay = std::min(max, initial * (int64_t{1} << failure_count_));
  failure_count_ = std::min(failure_count_ + 1, 20U);
  return delay;
}

void RequestBackoff::record_failure() {
  const bool is_first_failure = failure_count_ == 0;
  const Duration delay = count_failure(500ms, max_failure_delay);
  if (!is_first_failure) extend_delay(delay);
}

bool RequestBackoff::record_rate_limit(const net::HttpResponse& response) {
  const std::optional<Duration> retry_after = parse_retry_after(response.headers, clock_.get_wall_time_ms());
  const bool has_limit_status = response.status == 429 || response.status == 418 || response.status == 403;
  if (response.status == 200 || (!retry_after && !has_limit_status)) return false;
  if (retry_after) {
    extend_delay(std::max(*retry_after, count_failure(500ms, max_failure_delay)));
  } else if (response.status == 403) {
    extend_delay(max_rate_limit_delay);
  } else {
    extend_delay(
        count_failure(response.status == 418 ? min_ban_delay : initial_rate_limit_delay, max_rate_limit_delay));
  }
  return true;
}

}  // namespace tuvalo::operator_tools
