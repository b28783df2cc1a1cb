// Answers the requests that reach a validator from other threads: status, metrics, feeds and public records.
#include "node/validator_core.hpp"

namespace tuvalo::node {
namespace {

// Batches travel without padding and a bundle has one signature, so these values show the sizes of bundles.
std::string format_bundle_metrics(const transport::PeerTransport& transport, const VerificationService& verification) {
  Metrics metrics;
  metrics.set_value("verification_capacity", "Estimated orders per second that the committee can verify",
                    verification.estimate_capacity());
  metrics.set_value("peer_sent_bytes_total", "Bytes sent to validators, catch-up excluded",
                    transport.get_sent_byte_count());
  metrics.set_value("peer_received_bytes_total", "Bytes received from validators, catch-up excluded",
                    transport.get_received_byte_count());
  return metrics.format_text();
}

std::string format_trader_metrics(const ingress::Statistics& statistics, uint64_t carried_order_count) {
  Metrics metrics;
  metrics.set_value("carried_orders_total", "Promised orders that no other lane delivered in time",
                    carried_order_count);
  metrics.set_value("trader_connections", "Open connections of traders", statistics.connection_count);
  metrics.set_value("admitted_orders_total", "Orders admitted to this lane", statistics.admitted_count);
  metrics.set_value("preconfirmed_orders_total", "Orders of light clients with a promise",
                    statistics.preconfirmed_count);
  metrics.set_value("promised_orders_total", "Orders that this validator promised as a leader",
                    statistics.promised_count);
  for (size_t i = 0; i < statistics.decline_counts.size(); ++i) {
    metrics.set_value("declined_promise_requests_total", "Requests for promises that this validator declined",
                      std::string(get_name(static_cast<protocol::DeclineReason>(i))), statistics.decline_counts[i]);
  }
  metrics.set_value("batches_total", "Batches of orders in this lane", statistics.batch_count);
  for (size_t i = 0; i < statistics.refusal_counts.size(); ++i) {
    metrics.set_value("refused_orders_total", "Orders refused before pre-confirmation",
                      std::string(get_name(static_cast<protocol::AdmissionRefusal>(i))), statistics.refusal_counts[i]);
  }
  for (size_t i = 0; i < statistics.disconnect_counts.size(); ++i) {
    metrics.set_value("trader_disconnects_total", "Connections that the ingress closed",
                      std::string(get_name(static_cast<protocol::DisconnectReason>(i))),
                      statistics.disconnect_counts[i]);
  }
  return metrics.format_text();
}

void export_ledger_metrics(Metrics& metrics, const ledger::Ledger& ledger) {
  const ledger::LedgerStatus status = ledger.get_status();
  const ledger::LedgerCounters& counters = ledger.get_counters();
  metrics.set_value("execution_backlog_blocks", "Finalized blocks that are not yet executed",
                    (std::max(status.finalized_height, status.executed_height) - status.executed_height).value);
  metrics.set_value("executed_height", "The last block executed", status.executed_height.value);
  metrics.set_value("fetched_blocks_total", "Certified blocks fetched to catch up", counters.fetched_block_count);
  metrics.set_value("backfilled_heights_total", "Heights of history fetched after a snapshot",
                    counters.backfilled_height_count);
  metrics.set_value("missing_history_blocks", "Heights that lack results or retained account updates",
                    status.history.missing_block_count);
  metrics.set_value("replayed_blocks_total", "Blocks executed again from the local disk",
                    counters.replayed_block_count);
  metrics.set_value("served_bytes_total", "Blocks, snapshots and history sent to peers", counters.served_bytes);
  metrics.set_value("body_log_bytes", "Order bodies on disk", ledger.get_batch_log().get_size_bytes());
  metrics.set_value("body_log_written_bytes_total", "Bytes of batches, witnesses and blocks appended to the log",
                    ledger.get_batch_log().get_written_bytes());
  metrics.set_value("snapshots_taken_total", "Snapshots taken", counters.taken_snapshot_count);
  metrics.set_value("snapshots_downloaded_total", "Snapshots fetched from peers", counters.downloaded_snapshot_count);
  metrics.set_value("speculations_confirmed_total", "Blocks whose result was computed before they were final",
                    counters.confirmed_speculation_count);
  metrics.set_value("speculations_discarded_total", "Speculative results of another block or other verdicts",
                    counters.discarded_speculation_count);
  metrics.set_value("result_mismatches_total", "Own results that differed from a certificate",
                    counters.result_mismatch_count);
}

void export_consensus_metrics(Metrics& metrics, const consensus::Counters& counters) {
  metrics.set_value("rounds_total", "Consensus rounds", counters.round_count);
  metrics.set_value("skipped_rounds_total", "Rounds of suspected leaders, skipped in advance",
                    counters.skipped_round_count);
  metrics.set_value("timed_out_rounds_total", "Rounds that ran to their deadline", counters.timed_out_round_count);
  metrics.set_value("invalid_messages_total", "Invalid consensus messages", counters.invalid_message_count);
}

}  // namespace

ValidatorStatus ValidatorCore::get_status() const {
  const std::lock_guard lock(status_mutex_);
  ValidatorStatus status = status_;
  const Duration elapsed = clock_.get_now() - status_time_;
  status.age += elapsed;
  status.stored_tip.age_ms += elapsed / 1ms;
  status.state = ingress::get_state_at_age(status.state, status.age);
  return status;
}

void ValidatorCore::export_metrics() {
  metrics_.set_value("finalized_height", "Newest certified height", status_.finalized_height.value);
  metrics_.set_value("finalized_age_seconds", "Age of that block", std::chrono::duration<double>(status_.age).count());
  metrics_.set_value("epoch", "Current epoch", status_.epoch.value);
  metrics_.set_value("is_voting", "1 while this validator votes", status_.is_voting ? 1 : 0);
  metrics_.set_value("is_quorum_reachable", "1 while this validator and the peers that it hears are a quorum",
                     status_.is_quorum_reachable ? 1 : 0);
  metrics_.set_value("reachable_stake_ratio", "The share of stake of this validator and the peers that it hears",
                     static_cast<double>(peers_.get_reachable_stake(clock_.get_now()).value) /
                         static_cast<double>(committee_->get_total_stake().value));
  metrics_.set_value("clock_offset_seconds", "This host's clock minus the median of the validators' clocks",
                     std::chrono::duration<double>(status_.clock_offset).count());
  metrics_.set_value(
      "block_time_offset_seconds", "The chain's clock minus this host's",
      (static_cast<double>(get_chain_time_ms()) - static_cast<double>(clock_.get_wall_time_ms())) / 1000);
  metrics_.set_value("validators", "Size of the committee", committee_->get_validators().size());
  metrics_.set_value("connected_peers", "Validators connected", live_transport_->get_connected_count());
  export_consensus_metrics(metrics_, consensus_->get_consensus().get_counters());
  export_ledger_metrics(metrics_, *ledger_);
  lanes_->export_metrics();
  verification_->export_metrics();
  flow_->export_metrics();
  feeds_->export_metrics();
}

void ValidatorCore::format_metrics(Audience audience, std::function<void(std::string)> on_done) {
  core_.post([this, audience, on_done = std::move(on_done)] {
    export_metrics();
    const auto finish = [this, on_done](const std::string& operator_text) {
      metrics_.update_process_values();
      on_done(metrics_.format_text() + operator_text);
    };
    if (audience == Audience::everyone) return compute_.post([finish] { finish(""); });
    ingress_->post([this, finish, bundle_text = format_bundle_metrics(*live_transport_, *verification_),
                    carried_count = leader_->get_carried_order_count()](ingress::Ingress& ingress) {
      compute_.post([finish, bundle_text, carried_count, statistics = ingress.get_statistics()] {
        finish(bundle_text + format_trader_metrics(statistics, carried_count));
      });
    });
  });
}

void ValidatorCore::read_state(std::function<void(const execution::State*)> read) {
  core_.post([this, read = std::move(read)] { ledger_->read_certified_state(read); });
}

void ValidatorCore::set_prices(std::vector<protocol::OraclePrice> prices, bool is_held, Completion on_done) {
  core_.post([this, prices = std::move(prices), is_held, on_done = std::move(on_done)] {
    on_done(feeds_->set_prices(prices, is_held));
  });
}

void ValidatorCore::apply_deposit_request(execution::DepositRequest request, DepositHandler on_done) {
  core_.post([this, request = std::move(request), on_done = std::move(on_done)]() mutable {
    feeds_->apply_deposit_request(std::move(request), std::move(on_done));
  });
}

void ValidatorCore::submit_record(Bytes record, Completion on_done) {
  auto opened = protocol::open_record(chain_id_, record);
  if (!opened) return on_done(tl::unexpected(opened.error()));
  read_state([this, record = std::move(record), opened = std::move(*opened),
              on_done = std::move(on_done)](const execution::State* state) {
    if (state == nullptr) return on_done(make_error("the validator is catching up"));
    if (const auto checked = state->check_public_record(opened); !checked) return on_done(checked);
    core_.post([this, record, on_done] {
      on_done(lanes_->submit_record(record) ? Result<>() : make_error("the validator's lane takes no records now"));
    });
  });
}

void ValidatorCore::add_epoch_proofs(std::vector<protocol::EpochProof> proofs) {
  core_.post([this, proofs = std::move(proofs)] {
    ledger_->on_message(Identity::no_index, catch_up::EpochProofReply{proofs});
  });
}

std::set<std::string> ValidatorCore::take_epoch_proof_sources() {
  const std::lock_guard lock(status_mutex_);
  return std::exchange(epoch_proof_sources_, {});
}

}  // namespace tuvalo::node
