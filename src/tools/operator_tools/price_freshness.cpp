#include "operator_tools/price_freshness.hpp"

#include <absl/time/time.h>

#include <boost/json/serialize.hpp>
#include <charconv>

#include "launch/toml_schema.hpp"

namespace tuvalo::operator_tools {
namespace {

namespace json = boost::json;
using std::chrono::milliseconds;

constexpr Duration save_interval = 5s;
// A longer time between two reads of a price is a suspension of this process, or an outage of its source.
constexpr Duration max_read_interval = 5s;
// The year 2001. A lower number is a sequence number.
constexpr double min_timestamp_ms = 1e12;
// So is one that keeps changing, and would be a timestamp older than this.
constexpr Duration max_feed_delay = 30 * 24h;

struct StoredChange {
  std::string key;
  std::string text;
  int64_t time_ms = 0;
};

void bind_changes(launch::TomlSchema& schema, std::vector<StoredChange>& changes) {
  schema.require_version(1);
  schema.bind_tables("price_changes", changes, [](launch::TomlSchema& table, StoredChange& change) {
    table.require("key", change.key);
    table.require("value", change.text);
    table.require("time_ms", change.time_ms);
  });
}

int64_t get_wall_time_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// Takes RFC 3339 text, or Unix time in seconds, milliseconds, microseconds or nanoseconds.
std::optional<milliseconds> compute_timestamp_age(const json::value& value) {
  const int64_t now_ms = get_wall_time_ms();
  const int64_t max_time_ms = now_ms + 1h / 1ms;
  double number = value.is_number() ? value.to_number<double>() : 0;
  if (const json::string* text = value.if_string()) {
    absl::Time time;
    if (absl::ParseTime(absl::RFC3339_full, std::string(*text), &time, nullptr)) {
      const int64_t time_ms = std::max<int64_t>(absl::ToUnixMillis(time), 0);
      if (time_ms > max_time_ms) return std::nullopt;
      return milliseconds(now_ms - time_ms);
    }
    if (std::from_chars(text->begin(), text->end(), number).ptr != text->end()) return std::nullopt;
  }
  for (const double unit_ms : {1e3, 1.0, 1e-3, 1e-6}) {
    const double time_ms = number * unit_ms;
    if (time_ms >= min_timestamp_ms && time_ms <= static_cast<double>(max_time_ms))
      return milliseconds(now_ms - static_cast<int64_t>(time_ms));
  }
  return std::nullopt;
}

}  // namespace

std::string format_revision(const json::value& price, const json::value* time) {
  return json::serialize(price) + (time != nullptr ? " " + json::serialize(*time) : "");
}

PriceFreshness::PriceFreshness(launch::Path state_file, const Clock& clock)
    : state_file_(std::move(state_file)), clock_(clock) {
  state_status_ = read_state().and_then([this] { return write_state(); });
}

Result<> PriceFreshness::read_state() {
  std::error_code ignored;
  if (!std::filesystem::exists(state_file_, ignored)) return {};
  std::vector<StoredChange> stored;
  TUVALO_TRY(launch::read_toml_file(state_file_, [&](launch::TomlSchema& schema) { bind_changes(schema, stored); }));
  const int64_t now_ms = get_wall_time_ms();
  for (const auto& [key, text, time_ms] : stored) {
    const milliseconds age(now_ms - std::clamp<int64_t>(time_ms, 0, now_ms));
    const Instant time = clock_.get_now() - age;
    changes_[key] = {.text = text, .time = time, .is_loaded = true, .read_time = time};
  }
  return {};
}

Result<> PriceFreshness::write_state() const {
  std::vector<StoredChange> stored;
  stored.reserve(changes_.size());
  for (const auto& [key, change] : changes_) {
    const int64_t time_ms = get_wall_time_ms() - (clock_.get_now() - change.time) / 1ms;
    stored.push_back({key, change.text, change.is_undated ? 0 : time_ms});
  }
  return launch::replace_text_file(
      state_file_, launch::format_toml([&](launch::TomlSchema& schema) { bind_changes(schema, stored); }));
}

Result<> PriceFreshness::save_changes() {
  if (!state_status_ || !has_unsaved_changes_ || clock_.get_now() < next_save_time_) return {};
  TUVALO_TRY(write_state());
  next_save_time_ = clock_.get_now() + save_interval;
  has_unsaved_changes_ = false;
  return {};
}

Result<> PriceFreshness::check_price(const std::string& key, const json::value& price, const json::value* time,
                                     Duration max_age) {
  if (max_age == 0ms) return {};
  const std::string text = format_revision(price, time);
  const Instant now = clock_.get_now();
  // Negative unless the timestamp dates the price. One in the future comes from a wrong clock, so it does not, even
  // once that time has come.
  const milliseconds age = time != nullptr ? compute_timestamp_age(*time).value_or(-1ms) : -1ms;
  Change& change = changes_[key];
  if (text != change.text) {
    const bool is_undated =
        age < 0ms && (change.text.empty() ||
                      now - change.read_time > (change.is_loaded ? max_age : std::max(max_age, max_read_interval)));
    change = {text, now, !change.text.empty() && !change.is_loaded, false, is_undated};
    has_unsaved_changes_ = true;
  }
  change.is_loaded = false;
  change.read_time = round_start_time_;
  if (now - change.time > max_age) {
    next_save_time_ = {};
    return make_error("frozen: no change within max_unchanged_ms {}", max_age / 1ms);
  }
  if (age > max_age && (!change.is_observed || age <= max_feed_delay)) {
    is_change_awaited_ = is_change_awaited_ || age > max_feed_delay;
    return make_error("frozen: its timestamp is older than max_unchanged_ms {}", max_age / 1ms);
  }
  if (!change.is_undated) return {};
  if (!state_status_ && !change.is_observed) {
    return make_error("it may be frozen: it has not changed yet, and state_file is unusable: {}",
                      state_status_.error().message);
  }
  is_change_awaited_ = true;
  return make_error(
      "it may be frozen: its age is unknown, so it is fed from its next change; set time_pointer, or max_unchanged_ms "
      "= 0 for a constant price");
}

}  // namespace tuvalo::operator_tools
