// Compares every update that a trader received with a replay of the recorded orders in finalized order.
//
// A difference is a violation only while the histories account for every input of the exchange. Once the chain holds an
// input that they lack, such as another run's orders, a difference ends the replay, and the summary says so.
#pragma once

#include "api/messages.hpp"
#include "check/exchange_replay.hpp"
#include "trace/trace.hpp"

namespace tuvalo::check {

struct ReceivedUpdate {
  load::UpdateRecord record;
  size_t history_index = 0;
};

struct FillSummary {
  uint64_t update_count = 0;  // Recomputed and equal.
  uint64_t fill_count = 0;
  std::string stop_cause;  // Empty if every update was recomputed.
};

class FillChecker {
 public:
  // `header` gives the traders that the devnet registered, in `registration_order`, and funded before any other order.
  [[nodiscard]] static Result<FillChecker> create(const protocol::Genesis& genesis, const trace::TraceHeader& header,
                                                  std::vector<uint32_t> registration_order);

  uint32_t get_trader_count() const { return header_.trader_count; }
  const FillSummary& get_summary() const { return summary_; }

  // May be called before the replay reaches the request's height.
  void add_deposit_request(const load::DepositRecord& request);
  // The block at `height` holds envelopes that may have executed and that no history describes.
  void add_unknown_envelopes(protocol::Height height, uint64_t count);
  // A history ends with the block at `height`, so the credit of a deposit that is still pending may go unseen.
  void end_run(protocol::Height height);

  [[nodiscard]] Result<> check_block(const api::PublishedResult& result, std::span<const ExecutedOrder> orders,
                                     std::span<const ReceivedUpdate> updates);

 private:
  FillChecker(ExchangeReplay replay, trace::TraceHeader header, std::vector<uint32_t> registration_order)
      : replay_(std::move(replay)), header_(std::move(header)), registration_order_(std::move(registration_order)) {}

  Result<std::vector<load::DepositRecord>> match_deposits(std::span<const ReceivedUpdate> updates);
  Result<> compare_updates(const api::PublishedResult& result, std::span<const ExecutedOrder> orders,
                           std::span<const ReceivedUpdate> updates);

  ExchangeReplay replay_;
  trace::TraceHeader header_;
  std::vector<uint32_t> registration_order_;
  FillSummary summary_;
  bool has_trading_started_ = false;
  uint64_t setup_envelope_count_ = 0;
  std::string missing_input_;  // The first that the histories lack.
  std::multimap<std::pair<uint32_t, protocol::Money>, protocol::Height> pending_deposits_;  // By trader and amount.
};

}  // namespace tuvalo::check
