// Turns the prices that an operator feeds its validator into signed oracle reports.
#pragma once

#include "protocol/public_result.hpp"
#include "util/time.hpp"

namespace tuvalo::execution {

// Not thread-safe.
class OracleReporter {
 public:
  // A price that the feed has not repeated for this long is no longer reported, so a dead feed cannot keep it fresh.
  static constexpr Duration max_price_age = 5s;
  // A changed price is reported at most this often, and a report goes out at least every `max_report_interval`.
  static constexpr Duration min_report_interval = 50ms;
  static constexpr Duration max_report_interval = 1s;

  OracleReporter(const protocol::ChainId& chain_id, const crypto::SigningKey& consensus_key)
      : chain_id_(chain_id), key_(consensus_key) {}

  // Takes all of `prices` or, if a market id is out of range or a price is not positive, none.
  [[nodiscard]] Result<> set_prices(std::span<const protocol::OraclePrice> prices, Instant now);
  // Returns a record for this validator's lane if one is due. Call it at least every `min_report_interval`.
  std::optional<Bytes> poll_report(Instant now, uint64_t chain_time_ms);
  // The markets whose price a report at `now` would hold.
  size_t count_fresh_prices(Instant now) const;

 private:
  struct Observation {
    protocol::Price price;
    Instant time;
  };

  protocol::ChainId chain_id_;
  crypto::SigningKey key_;
  std::vector<Observation> observations_;
  bool has_changed_ = false;
  std::optional<Instant> last_report_time_;
};

}  // namespace tuvalo::execution
