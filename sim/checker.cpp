#include "sim/checker.hpp"

#include "protocol/bundle.hpp"

#include <spdlog/spdlog.h>

#include "consensus/restart_rule.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::sim {

using protocol::Height;

constexpr Duration estimated_age_tolerance = 1500ms;
constexpr uint64_t max_evidence_delay_blocks = 50;

Checker::Checker(Scheduler& scheduler, const protocol::Genesis& genesis)
    : scheduler_(scheduler), epoch_info_(protocol::create_genesis_committee(genesis).value()->get_info()) {}

void Checker::report(const std::string& violation) {
  if (!violation_.empty()) return;
  violation_ = fmt::format("{} (at {} ms)", violation, scheduler_.get_now().time_since_epoch() / 1ms);
  spdlog::error("violation: {}", violation_);
}

bool Checker::is_excused(protocol::ValidatorIndex validator, Height height, uint64_t earlier_block_count) const {
  const auto [begin, end] = rollbacks_.equal_range(validator);
  return is_faulty(validator) || std::any_of(begin, end, [&](const auto& entry) {
           return height >= entry.second.first_height &&
                  height <= entry.second.last_height.value_or(height) + earlier_block_count;
         });
}

void Checker::on_finalized(size_t host, const protocol::BlockPtr& block) {
  const auto [entry, is_new] = blocks_.try_emplace(block->height, block, scheduler_.get_now());
  if (entry->second.block->hash != block->hash) fail("P1: host {} finalized a rival block {}", host, block->height);
  if (!is_new) return;
  spdlog::debug("block {} is final: epoch {}, round {}, proposer {}", block->height, block->epoch, block->round,
                block->proposer);
  blocks_by_round_.try_emplace({block->epoch, block->round}, block);
  const auto parent = blocks_.find(block->height - 1);
  if (parent != blocks_.end() && parent->second.block->hash != block->get_parent_hash()) {
    fail("P1: block {} of host {} does not extend the final block before it", block->height, host);
  }
  const auto& next_epoch = block->payload.next_epoch;
  if (next_epoch && next_epoch->epoch > epoch_info_.epoch) epoch_info_ = *next_epoch;
}

void Checker::on_executed(size_t host, const execution::BlockResultPtr& result) {
  const Height height = result->header.height;
  const auto block = blocks_.find(height);
  if (block != blocks_.end() && block->second.block->hash != result->header.block_hash) {
    fail("P1: host {} executed a block at height {} that is not the final one", host, height);
  }
  const auto [entry, is_new] = results_.try_emplace(height, result);
  if (entry->second->header.hash != result->header.hash) fail("P2: host {} has another result at {}", host, height);
  if (is_new) record_effects(*result);
}

void Checker::check_money(const execution::BlockResult& result) {
  protocol::Money transferred;
  protocol::Money fees;
  for (const protocol::AccountUpdate& update : result.updates.get_updates()) {
    for (const protocol::TradingEvent& event : update.events) {
      if (const auto* fill = std::get_if<protocol::FillEvent>(&event)) fees += fill->fee;
      const auto* transfer = std::get_if<protocol::TransferEvent>(&event);
      if (transfer == nullptr) continue;
      transferred += transfer->amount + transfer->fee;
      transfer_count_ += transfer->amount.value < 0 ? 1 : 0;
    }
  }
  if (transferred.value != 0 || fees.value < 0)
    fail("the transfers at height {} sum to {}, and the fees to {}", result.header.height, transferred, fees);
}

void Checker::record_effects(const execution::BlockResult& result) {
  check_money(result);
  const Height height = result.header.height;
  for (const protocol::AccountUpdate& update : result.updates.get_updates()) {
    for (const protocol::OrderOutcome& outcome : update.outcomes) {
      if (!executions_.try_emplace(outcome.order_id, height, outcome).second) {
        fail("P3: an order executed at heights {} and {}", executions_.at(outcome.order_id).height, height);
      }
      check_stream_order(executions_.at(outcome.order_id));
      check_drop(executions_.at(outcome.order_id));
      check_cancel_priority(update, outcome);
      check_bundle(executions_.at(outcome.order_id));
    }
    fill_count_ += std::ranges::count_if(
        update.events, [](const auto& event) { return std::holds_alternative<protocol::FillEvent>(event); });
  }
  for (const protocol::StakingEvent& event : result.public_result.staking_events) {
    if (event.kind != protocol::StakingEventKind::slashed) continue;
    slashed_.insert(*event.validator);
    if (!is_excused(*event.validator, height, max_evidence_delay_blocks))
      fail("honest validator {} was slashed at height {}", *event.validator, height);
  }
}

void Checker::on_signed(const protocol::OrderId& order_id, const crypto::SignedBundle& bundle,
                        const protocol::Action& action, bool is_trader_faulty) {
  const auto* body = std::get_if<protocol::AccountAction>(&action.body);
  if (body == nullptr) return;
  if (const auto* cancel = std::get_if<protocol::CancelOrder>(std::get_if<protocol::TradingAction>(&body->operation))) {
    cancels_.emplace(order_id, *cancel);
    return;
  }
  if (body->stream.sequence == 0) return fail("P3: a client signed an action that is in no stream");
  const StreamKey stream{body->account, bundle.signer, body->stream.id};
  ordered_actions_.emplace(order_id, OrderedAction{stream, body->stream.sequence, is_trader_faulty, bundle.salt,
                                                   protocol::decode_bundle_header(bundle.header).is_atomic});
}

void Checker::check_cancel_priority(const protocol::AccountUpdate& update, const protocol::OrderOutcome& outcome) {
  const auto cancel = cancels_.find(outcome.order_id);
  if (cancel == cancels_.end() ||
      (outcome.refusal && outcome.refusal != protocol::Refusal(protocol::TradingRefusal::unknown_order)))
    return;
  const protocol::ClientOrderId id = cancel->second.client_order_id;
  for (const protocol::TradingEvent& event : update.events) {
    const auto* accepted = std::get_if<protocol::OrderAcceptedEvent>(&event);
    if (accepted != nullptr && accepted->order.client_order_id == id) return;
    const auto* fill = std::get_if<protocol::FillEvent>(&event);
    const auto* change = std::get_if<protocol::OrderModifiedEvent>(&event);
    if ((fill != nullptr && fill->client_order_id == id) || (change != nullptr && change->client_order_id == id))
      fail("P2: a resting order traded or changed at height {}, which holds its cancel", update.height);
  }
}

void Checker::check_bundle(const Execution& execution) {
  const auto found = ordered_actions_.find(execution.outcome.order_id);
  if (found == ordered_actions_.end()) return;
  const OrderedAction& action = found->second;
  const auto& [first, first_sequence] =
      bundle_heads_.try_emplace(action.bundle_salt, execution, action.sequence).first->second;
  // The cancels of a bundle that waited have their positions in an earlier part of the chain.
  if (execution.height != first.height ||
      execution.outcome.position - first.outcome.position > action.sequence - first_sequence)
    fail("P2: another action came between those of a bundle at height {}", execution.height);
  if (action.is_atomic && execution.outcome.refusal.has_value() != first.outcome.refusal.has_value())
    fail("P2: an atomic bundle took effect in part at height {}", execution.height);
}

void Checker::check_stream_order(const Execution& execution) {
  const auto found = ordered_actions_.find(execution.outcome.order_id);
  if (found == ordered_actions_.end() || !protocol::has_advanced_stream(execution.outcome.refusal)) return;
  const OrderedAction& action = found->second;
  const StreamHead head = std::exchange(stream_heads_[action.stream], {action.sequence, execution.height});
  if (action.is_trader_faulty && execution.height > head.height + protocol::max_expiry_blocks) return;
  if (action.sequence <= head.sequence) {
    fail("P3: action {} of a stream executed at height {}, after action {}", action.sequence, execution.height,
         head.sequence);
  }
}

void Checker::on_dropped(const protocol::OrderId& order_id) {
  dropped_ids_.insert(order_id);
  if (const Execution* execution = find_execution(order_id)) check_drop(*execution);
}

void Checker::check_drop(const Execution& execution) {
  const std::optional<protocol::Refusal>& refusal = execution.outcome.refusal;
  if (refusal == protocol::Refusal(protocol::ActionRefusal::skipped)) return;
  if (dropped_ids_.contains(execution.outcome.order_id)) {
    fail("P3: an order was reported dropped, but executed at height {}", execution.height);
  }
}

void Checker::check_status(size_t host, const node::ValidatorStatus& status, Duration clock_error) {
  const Height height = status.finalized_height;
  for (auto& [validator, rollback] : rollbacks_) {
    const bool has_recovered =
        status.is_voting && height > rollback.first_height + consensus::max_promise_lead_rounds + 2;
    if (validator == host && has_recovered && !rollback.last_height) rollback.last_height = get_finalized_height();
  }
  if (height > get_executed_height()) return fail("P4: host {} reports height {}, which is not final", host, height);
  const auto block = blocks_.find(height);
  if (block == blocks_.end()) return;
  const bool is_estimate = status.is_age_estimated && status.state == protocol::ChainState::catching_up;
  const Duration tolerance = is_estimate ? estimated_age_tolerance + clock_error : Duration();
  const Duration age = scheduler_.get_now() - block->second.finalized_at;
  if (status.age + tolerance < age) {
    fail("P4: host {} reports height {} as {} ms old, but it is {} ms old", host, height, status.age / 1ms, age / 1ms);
  }
}

Height Checker::get_finalized_height() const { return blocks_.empty() ? Height() : blocks_.rbegin()->first; }

Height Checker::get_executed_height() const { return results_.empty() ? Height() : results_.rbegin()->first; }

protocol::LaneTips Checker::get_finalized_tips() const {
  return blocks_.empty() ? protocol::LaneTips() : blocks_.rbegin()->second.block->payload.lane_tips;
}

protocol::BlockPtr Checker::find_block(protocol::Epoch epoch, protocol::Round round) const {
  const auto found = blocks_by_round_.find({epoch, round});
  return found != blocks_by_round_.end() ? found->second : nullptr;
}

execution::BlockResultPtr Checker::find_result(Height height) const {
  const auto found = results_.find(height);
  return found != results_.end() ? found->second : nullptr;
}

const Checker::Execution* Checker::find_execution(const protocol::OrderId& order_id) const {
  const auto found = executions_.find(order_id);
  return found != executions_.end() ? &found->second : nullptr;
}

}  // namespace tuvalo::sim
