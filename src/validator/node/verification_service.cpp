#include "node/verification_service.hpp"

#include "node/verifier.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::node {
namespace {

// Work is handed out this far ahead. What waits longer can still be dropped when peers' verdicts arrive first.
constexpr double window_seconds = 0.025;
constexpr size_t min_window_order_count = 32;
// Checks that no block waits for are held this long to fill a task. A vector of signatures costs the same however few
// of its lanes are used, and each task wakes three threads.
constexpr Duration max_check_hold = 5ms;
// A validator is overloaded when its backlog exceeds the median by a quarter and this much. Shorter delays are
// cheaper to cover by hedging.
constexpr uint32_t overload_margin_ms = 50;

}  // namespace

VerificationService::VerificationService(ValidatorContext& context, const protocol::CommitteePtr& committee,
                                         Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      scheduler_(context.config.verification, find_identity(*committee, context.config.consensus_keys).index,
                 committee),
      loop_(context.config.threads.has_network_threads
                ? context.runtime.create_loop("dispatch", net::Priority::block_critical)
                : context.core),
      dispatcher_(
          loop_,
          context.runtime.create_pool("verification", context.config.threads.verification, net::Priority::background),
          context.clock, context.verifier_client_identity, context.config.verifiers,
          context.config.genesis.proof_iteration_count) {}

void VerificationService::on_epoch_started(const protocol::CommitteePtr& committee) {
  edit_scheduler().set_committee(committee, find_identity(*committee, context_.config.consensus_keys).index);
  witnesses_.on_committee_changed();
}

void VerificationService::on_batch(const protocol::BatchPtr& batch) {
  const Instant now = context_.clock.get_now();
  edit_scheduler().on_batch(now, batch);
  witnesses_.on_batch(now, batch);
}

void VerificationService::forget_batches(const std::vector<protocol::Hash>& digests,
                                         const protocol::LaneTips& finalized_tips) {
  edit_scheduler().forget_batches(digests);
  witnesses_.forget_batches(digests, finalized_tips);
}

void VerificationService::on_tick(Instant now, const consensus::Consensus& consensus, Duration network_delay) {
  const auto own_backlog_ms = static_cast<uint32_t>(scheduler_.get_backlog(now) / 1ms);
  health::PeerHealthTable& peers = context_.peers;
  peers.set_own_verification_backlog_ms(consensus.is_voting() ? std::optional(own_backlog_ms) : std::nullopt);

  verification::Availability availability;
  std::vector<std::pair<uint64_t, protocol::ValidatorIndex>> backlogs_ms;
  for (const auto& validator : consensus.get_committee()->get_validators()) {
    const protocol::ValidatorIndex index = validator.index;
    // Peers skip an impaired validator, so its own checks would be of no use.
    const std::optional<uint32_t> backlog_ms = peers.get_health(index).report.verification_backlog_ms;
    // A queue makes peers look silent or distant, each to other validators. Those would then disagree on a batch's
    // checkers, and fetch the witnesses that were not pushed to them.
    Instant& down_time = down_times_[index];
    if (!peers.is_impaired(index)) down_time = now + 4 * network_delay;
    const bool is_down = peers.is_impaired(index) && (scheduler_.get_ranking().is_down(index) || now >= down_time);
    if (backlog_ms && !is_down) {
      backlogs_ms.emplace_back(*backlog_ms, index);
    } else {
      availability.down.insert(index);
    }
  }
  std::ranges::sort(backlogs_ms);
  const uint64_t median_ms = backlogs_ms.empty() ? 0 : backlogs_ms[backlogs_ms.size() / 2].first;
  for (const auto& [backlog_ms, index] : backlogs_ms) {
    // An overloaded validator keeps its duties, since its peers learn of the overload late. It skips those that they
    // decide first.
    if (backlog_ms > median_ms + median_ms / 4 + overload_margin_ms && index != consensus.get_own_index()) {
      availability.overloaded.insert(index);
    }
  }
  verification::Scheduler& scheduler = edit_scheduler();
  scheduler.set_availability(std::move(availability));
  scheduler.set_typical_backlog(std::chrono::milliseconds(median_ms));
  scheduler.set_window(
      std::max(min_window_order_count, static_cast<size_t>(dispatcher_.get_items_per_second() * window_seconds)));
  // Verdicts and witnesses come over the peers' links, so a queue on this validator's own does not delay them.
  scheduler.set_network_delay(peers.compute_reported_network_delay());
  scheduler.on_tick(now);
  witnesses_.set_quorum_round_trip(peers.get_quorum_round_trip());
  witnesses_.set_network_delay(network_delay);
  witnesses_.on_tick(now);
}

void VerificationService::run_commands() {
  run_witness_commands();
  run_scheduler_commands();
  const Instant hedge_time = witnesses_.get_hedge_time();
  if (hedge_time >= hedge_timer_time_) return;
  hedge_timer_time_ = hedge_time;
  context_.core.post_after(hedge_time - context_.clock.get_now(), [this, hedge_time] {
    if (hedge_time != hedge_timer_time_) return;
    hedge_timer_time_ = Instant::max();
    drain_.request();
  });
}

void VerificationService::run_witness_commands() {
  using namespace verification;
  std::vector<MatchWitnesses> matches;
  std::vector<Task> sync_handlers;
  const Overloaded run_command{
      [&](SendWitnessMessage& send) { context_.transport.send({send.peer}, std::move(send.message)); },
      [&](BroadcastSyncReport& broadcast) {
        context_.transport.broadcast(WitnessMessage(std::move(broadcast.report)), true);
      },
      [&](FlushSyncReports& /*flush*/) { context_.transport.flush_deferred(); },
      [&](MatchWitnesses& match) { matches.push_back(std::move(match)); },
      [&](LogWitnesses& log) { context_.ledger.append_witnesses({log.batch, std::move(log.witnesses)}); },
      [&](SyncLog& /*sync*/) { sync_handlers.emplace_back([this] { edit_witnesses().on_log_synced(); }); },
      [&](LoadWitnesses& load) {
        context_.ledger.read_pending_witnesses(load.digest, [this, load](const protocol::WitnessesPtr& witnesses) {
          edit_witnesses().on_witnesses_loaded(load, witnesses);
        });
      },
      [&](AnnounceWitnesses& announcement) { scheduler_.on_witnesses(announcement.digest); },
      [&](PermitVote& permit) { handlers_.on_vote_permitted(permit.block); },
  };
  for (WitnessCommand& command : witnesses_.take_commands(context_.clock.get_now())) std::visit(run_command, command);
  if (on_block_synced_ && !witnesses_.is_sync_premature()) sync_handlers.push_back(std::exchange(on_block_synced_, {}));
  if (!sync_handlers.empty())
    context_.ledger.sync_log([sync_handlers] { std::ranges::for_each(sync_handlers, &Task::operator()); });
  if (!matches.empty())
    loop_.post([this, matches = std::move(matches), keys = keys_] { match_witnesses(matches, keys); });
  handlers_.on_progress();
}

void VerificationService::match_witnesses(const std::vector<verification::MatchWitnesses>& matches,
                                          const execution::KeyRing& keys) {
  std::vector<std::pair<verification::MatchWitnesses, protocol::WitnessesPtr>> results;
  for (const verification::MatchWitnesses& match : matches) {
    if (auto matched = execution::match_witnesses(*match.batch, *match.witnesses, keys))
      results.emplace_back(match, std::move(*matched));
  }
  context_.core.post([this, results = std::move(results)] {
    verification::WitnessPool& pool = edit_witnesses();
    for (const auto& [match, witnesses] : results)
      witnesses ? pool.on_witnesses_matched(match.batch->header.hash, witnesses) : pool.on_match_failed(match);
  });
}

void VerificationService::run_scheduler_commands() {
  for (verification::Command& command : scheduler_.take_commands(context_.clock.get_now())) {
    std::visit(Overloaded{
                   [&](verification::FetchWitnesses& fetch) { edit_witnesses().fetch_witnesses(fetch.digest); },
                   [&](verification::CheckBatch& check) {
                     held_checks_.emplace_back(check.batch, witnesses_.find_witnesses(check.batch->header.hash));
                     held_order_count_ += check.batch->body.get_order_count();
                   },
                   [&](verification::BroadcastReports& reports) {
                     context_.transport.broadcast(std::move(reports.message), true);
                   },
                   [&](verification::FlushReports& /*flush*/) { context_.transport.flush_deferred(); },
                   [&](verification::RejectEnvelopes& rejection) { handlers_.on_rejection(rejection); },
                   [&](verification::RetryCollection& /*retry*/) { context_.ledger.retry_collection(); },
               },
               command);
  }
  post_due_checks();
}

void VerificationService::post_due_checks() {
  if (held_checks_.empty()) return;
  const Instant now = context_.clock.get_now();
  if (held_order_count_ < get_task_item_count(context_.config.genesis.proof_iteration_count) &&
      now < checks_posted_at_ + max_check_hold && !scheduler_.has_proposed_duty())
    return;
  checks_posted_at_ = now;
  held_order_count_ = 0;
  loop_.post([this, batches = std::exchange(held_checks_, {}), keys = keys_] {
    for (const auto& [batch, witnesses] : batches) check_batch(batch, witnesses, keys);
  });
}

void VerificationService::check_batch(const protocol::BatchPtr& batch, const protocol::WitnessesPtr& witnesses,
                                      const execution::KeyRing& keys) {
  const auto opened = execution::make_verification_items(
      *batch, witnesses ? std::span(witnesses->items) : std::span<const crypto::SealedWitness>(), keys);
  if (!opened) return report_verdict(batch, std::nullopt);

  std::vector<crypto::VerificationItem> items;
  items.reserve(opened->size());
  std::vector<bool> is_opened(opened->size());
  for (size_t i = 0; i < opened->size(); ++i) {
    is_opened[i] = (*opened)[i].has_value();
    if (is_opened[i]) items.push_back(*(*opened)[i]);
  }
  dispatcher_.check_items(std::move(items), [this, batch, is_opened = std::move(is_opened)](const Bytes& valid_flags) {
    protocol::Verdict verdict;
    auto flag = valid_flags.begin();
    for (size_t i = 0; i < is_opened.size(); ++i) {
      if (!is_opened[i] || *flag++ == 0) verdict.invalid_indexes.push_back(i);
    }
    report_verdict(batch, std::move(verdict));
  });
}

void VerificationService::report_verdict(const protocol::BatchPtr& batch, std::optional<protocol::Verdict> verdict) {
  context_.core.post([this, batch, verdict = std::move(verdict)] {
    edit_scheduler().on_batch_checked(context_.clock.get_now(), batch, verdict);
  });
}

void VerificationService::export_metrics() const {
  Metrics& metrics = context_.metrics;
  metrics.set_value("undecided_orders", "Orders of all lanes without a verdict",
                    scheduler_.get_undecided_order_count());
  metrics.set_value("verification_backlog_seconds", "Age of the oldest unfinished check",
                    std::chrono::duration<double>(scheduler_.get_backlog(context_.clock.get_now())).count());
  metrics.set_value("checked_orders_total", "Orders that this validator checked", scheduler_.get_checked_order_count());
  metrics.set_value("hedged_orders_total", "Orders checked because their verdict was late",
                    scheduler_.get_hedged_order_count());
  metrics.set_value("connected_verifiers", "Verifier processes in use", dispatcher_.get_connected_verifier_count());
  metrics.set_value("witness_pool_bytes", "Witnesses held in memory", witnesses_.get_byte_count());
  metrics.set_value("witness_fetches_total", "Requests for the witnesses of a batch", witnesses_.get_fetch_count());
  metrics.set_value("hedged_votes_total", "Votes that stopped waiting for a late sync report",
                    witnesses_.get_hedged_vote_count());
}

}  // namespace tuvalo::node
