#include "check/fill_checker.hpp"

#include "check/violation.hpp"

namespace tuvalo::check {

Result<FillChecker> FillChecker::create(const protocol::Genesis& genesis, const trace::TraceHeader& header,
                                        std::vector<uint32_t> registration_order) {
  return FillChecker(TUVALO_TRY(ExchangeReplay::create(genesis)), header, std::move(registration_order));
}

void FillChecker::add_deposit_request(const load::DepositRecord& request) {
  pending_deposits_.emplace(std::pair(request.trader, request.amount), request.height);
}

void FillChecker::add_unknown_envelopes(protocol::Height height, uint64_t count) {
  // One envelope per trader, before any trading, is the devnet's registration.
  if (!has_trading_started_) setup_envelope_count_ += count;
  if (missing_input_.empty() && (has_trading_started_ || setup_envelope_count_ > header_.trader_count)) {
    missing_input_ = fmt::format("block {} holds orders that are in none of the histories", height);
  }
}

void FillChecker::end_run(protocol::Height height) {
  const auto is_requested = [&](const auto& deposit) { return deposit.second <= height; };
  if (missing_input_.empty() && std::ranges::any_of(pending_deposits_, is_requested)) {
    missing_input_ = fmt::format("a run ended at height {} before it saw all its deposits", height);
  }
}

Result<std::vector<load::DepositRecord>> FillChecker::match_deposits(std::span<const ReceivedUpdate> updates) {
  std::vector<load::DepositRecord> deposits;
  std::map<uint32_t, size_t> crediting_histories;  // Runs that overlap see the same update.
  for (const auto& [record, history_index] : updates) {
    for (const protocol::TradingEvent& event : record.update.events) {
      const auto* deposit = std::get_if<protocol::DepositEvent>(&event);
      if (deposit == nullptr ||
          crediting_histories.emplace(record.trader, history_index).first->second != history_index)
        continue;
      const auto request = pending_deposits_.find({record.trader, deposit->amount});
      if (request == pending_deposits_.end()) {
        return make_error("trader {} was credited {}, which no history deposited", record.trader, deposit->amount);
      }
      pending_deposits_.erase(request);
      deposits.push_back({record.update.height, record.trader, deposit->amount});
    }
  }
  return deposits;
}

Result<> FillChecker::compare_updates(const api::PublishedResult& result, std::span<const ExecutedOrder> orders,
                                      std::span<const ReceivedUpdate> updates) {
  const auto deposits = TUVALO_TRY(match_deposits(updates));
  ExpectedUpdates expected = TUVALO_TRY(replay_.apply_block(*result.block, result.public_result, deposits, orders));
  for (const auto& [record, history_index] : updates) {
    if (const auto difference = find_difference(expected[record.trader], record.update)) {
      return make_error("for trader {}, {}", record.trader, *difference);
    }
  }
  summary_.update_count += updates.size();
  summary_.fill_count = replay_.get_fill_count();
  return {};
}

Result<> FillChecker::check_block(const api::PublishedResult& result, std::span<const ExecutedOrder> orders,
                                  std::span<const ReceivedUpdate> updates) {
  if (!summary_.stop_cause.empty()) return {};
  if (!has_trading_started_ && !(updates.empty() && orders.empty())) {
    has_trading_started_ = true;
    TUVALO_TRY(replay_.add_traders(registration_order_, header_.initial_balance));
  }
  const Result<> compared = compare_updates(result, orders, updates);
  if (compared) return {};
  if (missing_input_.empty()) {
    return make_violation(Promise::determinism, "wrong result at height {}: {}", result.block->height,
                          compared.error().message);
  }
  summary_.stop_cause =
      fmt::format("from height {} on, because {} ({})", result.block->height, missing_input_, compared.error().message);
  return {};
}

}  // namespace tuvalo::check
