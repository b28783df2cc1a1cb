// Decides whether a source's price is frozen. It keeps the time of each price's last change in a file, so that a
// restart does not make an old price new. Not thread-safe.
#pragma once

#include <boost/json/value.hpp>
#include <map>
#include <utility>

#include "launch/text_file.hpp"
#include "util/time.hpp"

namespace tuvalo::operator_tools {

// A text that changes with `price` and with `time`, which may be null. A move of less than a tick counts.
std::string format_revision(const boost::json::value& price, const boost::json::value* time);

class PriceFreshness {
 public:
  // A price that `state_file` does not date counts only with a recent timestamp, or once it has changed.
  PriceFreshness(launch::Path state_file, const Clock& clock);

  // Call it before the sources are queried, because this process may be suspended between a reply and its check.
  void start_round() { round_start_time_ = clock_.get_now(); }
  // Fails if the price named `key` is older than `max_age`. `time` is its timestamp or sequence number, or null.
  [[nodiscard]] Result<> check_price(const std::string& key, const boost::json::value& price,
                                     const boost::json::value* time, Duration max_age);
  // Whether a check since the last call has failed only because the price has yet to change in this process.
  bool take_awaited_change() { return std::exchange(is_change_awaited_, false); }
  // Writes the file, unless it was written in the last few seconds or nothing has changed.
  [[nodiscard]] Result<> save_changes();

 private:
  struct Change {
    std::string text;
    Instant time;
    bool is_observed = false;  // This process has seen the value change.
    bool is_loaded = false;    // This process has not read the value from its source yet.
    bool is_undated = false;   // No feeder saw it take this value, which may be too old.
    Instant read_time{};       // The latest time at which the source is known to have had the value.
  };

  Result<> read_state();
  Result<> write_state() const;

  launch::Path state_file_;
  const Clock& clock_;
  std::map<std::string, Change> changes_;
  Result<> state_status_;
  bool has_unsaved_changes_ = false;
  bool is_change_awaited_ = false;
  Instant next_save_time_;
  Instant round_start_time_;
};

}  // namespace tuvalo::operator_tools
