#include "node/verification_service.hpp"

#include "util/overloaded.hpp"

namespace tuvalo::node {
namespace {

// Work is handed out this far ahead. What waits longer can still be dropped when peers' verdicts arrive first.
constexpr double window_seconds = 0.025;
constexpr size_t min_window_order_count = 32;
// A validator is overloaded when its backlog exceeds the median by a quarter and this much. Shorter delays are
// cheaper to cover by stepping in.
constexpr uint32_t overload_margin_ms = 50;

}  // namespace

VerificationService::VerificationService(ValidatorContext& context, const protocol::CommitteePtr& committee,
                                         RejectionHandler on_rejection)
    : context_(context),
      on_rejection_(std::move(on_rejection)),
      scheduler_(context.config.verification, find_identity(*committee, context.config.consensus_keys).index,
                 committee),
      loop_(context.config.threads.has_network_threads ? context.runtime.create_loop("dispatch", net::Priority::normal)
                                                       : context.core),
      dispatcher_(
          loop_,
          context.runtime.create_pool("verification", context.config.threads.verification, net::Priority::background),
          context.clock, context.config.tls_identity, context.config.verifiers,
          context.config.genesis.proof_iteration_count) {}

void VerificationService::on_tick(Instant now, consensus::Consensus& consensus) {
  const auto own_backlog_ms = static_cast<uint32_t>(scheduler_.get_backlog(now) / 1ms);
  health::PeerHealthTable& peers = context_.peers;
  peers.set_own_verification_backlog_ms(consensus.is_voting() ? std::optional(own_backlog_ms) : std::nullopt);

  verification::Availability availability;
  std::vector<std::pair<uint64_t, protocol::ValidatorIndex>> backlogs_ms;
  for (const auto& validator : consensus.get_committee()->get_validators()) {
    const protocol::ValidatorIndex index = validator.index;
    // Peers skip an impaired validator, so its own checks would be of no use.
    const std::optional<uint32_t> backlog_ms = peers.get_health(index).report.verification_backlog_ms;
    if (backlog_ms && !peers.is_impaired(index)) {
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
  scheduler.on_tick(now);
}

void VerificationService::run_commands() {
  std::vector<protocol::BatchPtr> batches;
  for (verification::Command& command : scheduler_.take_commands(context_.clock.get_now())) {
    std::visit(Overloaded{
                   [&](verification::CheckBatch& check) { batches.push_back(std::move(check.batch)); },
                   [&](verification::BroadcastReports& reports) {
                     context_.transport.broadcast(std::move(reports.message), true);
                   },
                   [&](verification::FlushReports& /*flush*/) { context_.transport.flush_deferred(); },
                   [&](verification::RejectEnvelopes& rejection) { on_rejection_(rejection); },
                   [&](verification::RetryCollection& /*retry*/) { context_.ledger.retry_collection(); },
               },
               command);
  }
  if (batches.empty()) return;
  loop_.post([this, batches = std::move(batches), keys = keys_] {
    for (const protocol::BatchPtr& batch : batches) check_batch(batch, keys);
  });
}

void VerificationService::check_batch(const protocol::BatchPtr& batch, const execution::KeyRing& keys) {
  const auto opened = execution::make_verification_items(*batch, keys);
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

}  // namespace tuvalo::node
