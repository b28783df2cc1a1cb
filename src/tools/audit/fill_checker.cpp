#include "audit/fill_checker.hpp"

#include <algorithm>
#include <ranges>

#include "audit/insurance_checker.hpp"

namespace tuvalo::audit {
namespace {

// A client may miss the updates of its run's last blocks.
constexpr Height run_end_blocks = 60;
constexpr Height solvency_scan_blocks = 50;
// An account below two-thirds of maintenance margin must be traded out within this many blocks.
constexpr Height max_insolvent_blocks = 200;
constexpr uint64_t registration_slot_count = 3;

uint64_t count_unknown_orders(const PublishedResult& result, const BlockOrders& orders) {
  // Without the bodies a copy looks like another client's order, but only the latter leaves a gap in the positions.
  const bool has_positions = orders.is_pruned && result.block.version > 1 && !orders.executed.empty();
  const uint64_t total_count =
      has_positions ? orders.executed.back().position + 1 : result.certificate.header.order_count;
  return total_count - std::min(total_count, orders.known_envelope_count);
}

bool has_old_rules(const Genesis& genesis) { return genesis.protocol_version <= protocol::last_frozen_version; }

ModelFactory select_model(const Genesis& genesis, ModelFactory make_upgrade_model) {
  if (!has_old_rules(genesis)) return make_reference_model;
  if (make_upgrade_model != nullptr) return make_upgrade_model;
  throw std::runtime_error(fmt::format("the audit has no model of protocol version {}", genesis.protocol_version));
}

}  // namespace

FillChecker::FillChecker(const Genesis& genesis, const InitialAccounts& accounts, Findings& findings,
                         ModelFactory make_upgrade_model)
    : findings_(findings),
      replayer_(genesis, accounts, select_model(genesis, make_upgrade_model)),
      forced_fill_checker_(genesis),
      coverages_(accounts.trader_count),
      max_setup_slot_count_((accounts.trader_count + accounts.registration_retry_count) * registration_slot_count) {
  if (!accounts.missing_order_cause.empty())
    missing_inputs_.emplace(MissingInput::registration_order, accounts.missing_order_cause);
  if (!has_old_rules(genesis)) return;
  reference_replayer_.emplace(genesis, accounts, make_reference_model);
  last_reference_height_ = 0;
}

bool FillChecker::are_histories_complete() const {
  return !missing_inputs_.contains(MissingInput::orders) && !missing_inputs_.contains(MissingInput::update);
}

FillChecker::Coverage& FillChecker::extend_coverage(TraderIndex trader, Height run_last_height) {
  if (trader >= coverages_.size()) throw std::runtime_error(fmt::format("the devnet has no trader {}", trader));
  Coverage& coverage = coverages_[trader];
  coverage.covered_height =
      std::max(coverage.covered_height, std::max(run_last_height, run_end_blocks + 1) - run_end_blocks);
  return coverage;
}

std::vector<const UpdateRecord*> FillChecker::collect_records(std::span<const HeightRecords> records) {
  std::vector<const UpdateRecord*> updates;
  for (const HeightRecords& history : records) {
    for (const DepositRecord& deposit : history.deposits) {
      replayer_.add_requested_deposit(deposit);
      if (reference_replayer_) reference_replayer_->add_requested_deposit(deposit);
    }
    for (const UpdateRecord& record : history.updates) {
      Coverage& coverage = extend_coverage(record.trader, history.run.last_height);
      // Runs that overlap get the same update. An account's first one credits the initial balance.
      if (std::exchange(coverage.received_height, height_) != height_ && record.update.previous_height.value != 0)
        updates.push_back(&record);
    }
  }
  return updates;
}

// A slow devnet gets some registrations through two validators. The copies are no other client's orders.
uint64_t FillChecker::count_setup_copies(const BlockOrders& orders, const BlockArrivals& arrivals) {
  if (update_count_ > 0 || orders.known_envelope_count > 0 || !are_histories_complete()) return 0;
  uint64_t copy_count = 0;
  for (const auto* carried_orders : {&arrivals.presented, &arrivals.deferred}) {
    for (const CarriedOrder& order : *carried_orders)
      copy_count += order.height == height_ && !setup_order_ids_.insert(order.id).second;
  }
  return copy_count;
}

void FillChecker::find_missing_inputs(protocol::ProtocolVersion version, uint64_t unknown_envelope_count,
                                      std::span<const UpdateRecord* const> updates) {
  // Before any trading, the devnet registers each trader. Before bundles, that took one envelope.
  const uint64_t envelope_slot_count = version > protocol::last_frozen_version ? 1 : registration_slot_count;
  if (update_count_ == 0) setup_slot_count_ += std::exchange(unknown_envelope_count, 0) * envelope_slot_count;
  if (unknown_envelope_count > 0 || setup_slot_count_ > max_setup_slot_count_) {
    missing_inputs_.emplace(MissingInput::orders,
                            fmt::format("block {} holds orders that are in none of the histories", height_));
  }
  for (const UpdateRecord* record : updates) {
    const Height expected_height = coverages_[record->trader].update_height;
    if (expected_height == 0 || record->update.previous_height.value <= expected_height) continue;
    missing_inputs_.emplace(MissingInput::update, fmt::format("no history holds the update of trader {} at height {}",
                                                              record->trader, record->update.previous_height));
  }
}

// A difference is no violation: blocks of earlier rules leave another state, even if their updates agree.
void FillChecker::compare_with_reference(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                                         std::span<const UpdateRecord* const> updates) {
  if (!reference_replayer_) return;
  if (reference_replayer_->replay_block(result, orders, updates)) return reference_replayer_.reset();
  last_reference_height_ = height_;
}

Objection FillChecker::find_neglected_account() {
  std::map<TraderIndex, Height> insolvent_since;
  for (TraderIndex trader = 0; trader < coverages_.size(); ++trader) {
    if (!replayer_.is_due_for_backstop(trader)) continue;
    const Height since = insolvent_since_.try_emplace(trader, height_).first->second;
    if (height_ > since + max_insolvent_blocks)
      return fmt::format("trader {} has been due for auto-deleveraging since height {}", trader, since);
    insolvent_since.emplace(trader, since);
  }
  insolvent_since_ = std::move(insolvent_since);
  return std::nullopt;
}

Objection FillChecker::recompute_block(const PublishedResult& result, std::span<const ExecutedOrder> orders,
                                       std::span<const UpdateRecord* const> updates) {
  for (const ExecutedOrder& order : orders) extend_coverage(order.trader, order.run_last_height);
  const bool may_fund_pay = replayer_.may_fund_pay();
  if (Objection objection = replayer_.replay_block(result, orders, updates)) return objection;
  compare_with_reference(result, orders, updates);
  if (Objection objection = may_fund_pay ? std::nullopt : find_fund_payment(updates)) return objection;
  // An inherited bankruptcy is deleveraged beyond the mark.
  if (Objection objection = forced_fill_checker_.check_block(result, updates); objection && !may_fund_pay)
    return objection;
  const auto is_covered = [&](const Coverage& coverage) {
    return coverage.covered_height == 0 || coverage.covered_height >= height_;
  };
  const bool is_scan_due = height_ % solvency_scan_blocks == 0 && std::ranges::all_of(coverages_, is_covered);
  return is_scan_due ? find_neglected_account() : std::nullopt;
}

void FillChecker::find_missing_updates() {
  for (const TraderIndex trader : replayer_.get_updated_traders()) {
    Coverage& coverage = coverages_[trader];
    coverage.update_height = height_;
    if (coverage.received_height == height_ || height_ > coverage.covered_height || !are_histories_complete()) continue;
    findings_.add_violation(Promise::no_silence, "trader {} never got its update of height {}", trader, height_);
  }
}

void FillChecker::count_events(std::span<const UpdateRecord* const> updates) {
  for (const UpdateRecord* record : updates) {
    for (const TradingEvent& event : record->update.events) {
      fired_trigger_count_ += std::holds_alternative<protocol::OrderTriggeredEvent>(event);
      if (const auto* accepted = std::get_if<protocol::OrderAcceptedEvent>(&event))
        extended_order_count_ += accepted->order.has_extension();
      if (const auto* protection = std::get_if<protocol::MakerProtectionEvent>(&event))
        protection_trip_count_ += protection->status == protocol::ProtectionStatus::tripped;
      withdrawal_count_ += std::holds_alternative<protocol::WithdrawalEvent>(event);
      if (const auto* transfer = std::get_if<protocol::TransferEvent>(&event))
        transfer_count_ += transfer->amount.value < 0;
      if (const auto* fill = std::get_if<FillEvent>(&event)) {
        ++fill_counts_[fill->type];
        rebate_count_ += fill->type == FillType::maker && fill->fee.value < 0;
      }
    }
  }
}

void FillChecker::check_block(const PublishedResult& result, const BlockOrders& orders,
                              std::span<const HeightRecords> records, const BlockArrivals& arrivals) {
  height_ = result.get_height();
  const std::vector<const UpdateRecord*> updates = collect_records(records);
  if (stop_cause_.empty()) {
    find_missing_inputs(result.block.version,
                        count_unknown_orders(result, orders) - count_setup_copies(orders, arrivals), updates);
    if (const Objection objection = recompute_block(result, orders.executed, updates)) {
      if (missing_inputs_.empty())
        findings_.add_violation(Promise::determinism, "wrong result at height {}: {}", height_, *objection);
      stop_cause_ = fmt::format(
          "from height {} on, because {}", height_,
          missing_inputs_.empty()
              ? "its result is wrong"
              : fmt::format("{} ({})", fmt::join(std::views::values(missing_inputs_), ", and "), *objection));
    } else {
      find_missing_updates();
    }
  }
  if (!stop_cause_.empty()) {
    ++skipped_block_count_;
    skipped_update_count_ += updates.size();
    return;
  }
  update_count_ += updates.size();
  funding_rate_count_ += result.public_result.funding_rates.size();
  count_events(updates);
}

void FillChecker::finish(bool is_strict) {
  if (skipped_block_count_ > 0) {
    findings_.add_count("blocks_not_recomputed", skipped_block_count_);
    findings_.add_count("updates_not_recomputed", skipped_update_count_);
    const std::string text = fmt::format("fills were not recomputed {}", stop_cause_);
    if (is_strict) {
      findings_.add_violation(Promise::unverified, "{}", text);
    } else {
      findings_.add_note(text);
    }
  }
  if (last_reference_height_) {
    findings_.add_note(fmt::format(
        "the chain started before protocol version {}, so the node's own exchange has recomputed its updates; the "
        "reference model agrees up to height {}",
        protocol::last_frozen_version + 1, *last_reference_height_));
  }
  findings_.add_count("updates_recomputed", update_count_);
  findings_.add_count("funding_rates_recomputed", funding_rate_count_);
  findings_.add_count("triggers_fired", fired_trigger_count_);
  // Most workloads send neither.
  if (extended_order_count_ > 0) findings_.add_count("extended_orders", extended_order_count_);
  if (protection_trip_count_ > 0) findings_.add_count("protection_trips", protection_trip_count_);
  findings_.add_count("withdrawals", withdrawal_count_);
  findings_.add_count("transfers", transfer_count_);
  findings_.add_count("rebates", rebate_count_);
  findings_.add_count("taker_fills", fill_counts_[FillType::taker]);
  findings_.add_count("liquidation_fills", fill_counts_[FillType::liquidation]);
  findings_.add_count("auto_deleverage_fills", fill_counts_[FillType::auto_deleverage]);
}

}  // namespace tuvalo::audit
