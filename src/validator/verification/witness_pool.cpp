#include "verification/witness_pool.hpp"

#include <ranges>

#include "util/overloaded.hpp"

namespace tuvalo::verification {
namespace {

using protocol::Hash;
using protocol::ValidatorIndex;

// While no proposal is due. Most reports then share packets, and arrive before a vote needs them.
constexpr Duration sync_interval = 16ms;
constexpr Duration relaxed_sync_interval = 100ms;
constexpr Duration early_report_lifetime = 2s;
constexpr size_t max_early_report_count = 16'384;

// A vote hedges after this multiple of the mean delay of a report, which congestion raises and one stall does not.
constexpr int hedge_delay_factor = 2;
constexpr int report_delay_sample_count = 128;
constexpr Duration min_hedge_margin = 2ms;
constexpr Duration max_hedge_margin = 50ms;

// Twice this is shorter than the timeout of a round whose block gets no votes.
constexpr Duration stalled_block_timeout = 50ms;
constexpr Duration max_queue_allowance = 500ms;
// It doubles with each failed block.
constexpr Duration min_distrust_duration = 1min;
constexpr Duration max_distrust_duration = 4h;

}  // namespace

WitnessPool::WitnessPool(const Ranking& ranking)
    : ranking_(ranking), committee_(ranking.get_committee()), requests_(request_limits) {
  on_committee_changed();
}

// The last blocks of an epoch may have been checked by validators that then left.
void WitnessPool::on_committee_changed() {
  ValidatorSet peers;
  for (const protocol::CommitteePtr& committee : {committee_, ranking_.get_committee()}) {
    for (const protocol::ValidatorInfo& validator : committee->get_validators()) peers.insert(validator.index);
  }
  peers.erase(ranking_.get_own_index());
  peers_.assign(peers.begin(), peers.end());
  committee_ = ranking_.get_committee();
  abandon_vote();
  // Stakes of different epochs never add up.
  for (auto& [digest, entry] : entries_) entry.is_reported_synced = has_honest_reporter(entry);
}

WitnessPool::Entry* WitnessPool::find_entry(const Hash& digest) {
  const auto found = entries_.find(digest);
  return found != entries_.end() ? &found->second : nullptr;
}

bool WitnessPool::is_behind_finalized_tip(const Entry& entry) const {
  return entry.batch->header.sequence <= get_lane_tip(finalized_tips_, entry.batch->header.lane).sequence;
}

protocol::WitnessesPtr WitnessPool::find_witnesses(const Hash& digest) const {
  const auto found = entries_.find(digest);
  return found != entries_.end() ? found->second.witnesses : nullptr;
}

bool WitnessPool::is_proposable(const protocol::Batch& batch) const {
  if (!batch.body.has_entries()) return true;
  const auto found = entries_.find(batch.header.hash);
  if (found == entries_.end() || found->second.is_mismatched) return false;
  const Entry& entry = found->second;
  if (entry.witnesses || entry.is_reported_synced) return true;
  if (has_leader_push_) return false;
  // A validator that dies can lose witnesses that were still in its send buffers.
  const ValidatorIndex lane = batch.header.lane;
  // It counts as down only much later than its checkers would have reported its last batch. A batch that a block has
  // named is left to check_stalled_batches().
  const bool are_reports_overdue = entry.reporters.empty() && !entry.proposer && network_delay_ == 0us &&
                                   now_ - last_heard_times_.at(lane) > stalled_block_timeout + quorum_round_trip_;
  return is_trusted(lane) && !ranking_.is_down(lane) && !are_reports_overdue;
}

bool WitnessPool::is_trusted(ValidatorIndex lane) const {
  const auto found = distrusts_.find(lane);
  return found == distrusts_.end() || found->second.end_time <= now_;
}

void WitnessPool::distrust_lane(ValidatorIndex lane) {
  if (!is_trusted(lane)) return;
  const Duration duration = std::clamp(2 * distrusts_[lane].duration, min_distrust_duration, max_distrust_duration);
  distrusts_[lane] = {now_ + duration, duration};
}

// The estimate can grow faster than time passes while a vote that lacks witnesses stops the chain.
Duration WitnessPool::get_queue_allowance() const { return std::min(2 * network_delay_, max_queue_allowance); }

void WitnessPool::watch_batch(const Hash& digest, bool is_last_check) {
  watched_batches_.push_back({now_ + stalled_block_timeout + quorum_round_trip_, digest, is_last_check});
}

bool WitnessPool::has_earlier_key(const Entry& entry) const {
  return entry.batch->body.orders.entries.key_epoch < committee_->get_epoch().value;
}

void WitnessPool::check_stalled_batches() {
  std::vector<Entry*> repeated;
  // A queue that formed after the proposal delays an honest lane's witnesses too.
  const Instant due_time = now_ - get_queue_allowance();
  for (; !watched_batches_.empty() && watched_batches_.front().deadline <= due_time; watched_batches_.pop_front()) {
    const auto [deadline, digest, is_last_check] = watched_batches_.front();
    Entry* entry = find_entry(digest);
    if (entry == nullptr || is_behind_finalized_tip(*entry)) continue;
    if (is_last_check) {
      // Every validator sees the stalled block, so the next leaders distrust the lane too.
      if (!entry->witnesses && !entry->is_reported_synced) distrust_lane(entry->batch->header.lane);
      continue;
    }
    watch_batch(digest, true);
    // A new validator lacks that key, so it cannot hold the witnesses, and it may have missed their reports.
    if (!has_earlier_key(*entry)) continue;
    acquire_witnesses(*entry);
    if (std::exchange(entry->report_flush_count, std::nullopt)) repeated.push_back(entry);
  }
  if (!repeated.empty()) report_synced(repeated);
}

void WitnessPool::acquire_witnesses(Entry& entry) {
  entry.is_needed_in_log = true;
  entry.witnesses ? log_witnesses(entry) : fetch_witnesses(entry.batch->header.hash);
}

void WitnessPool::on_batch(Instant now, const protocol::BatchPtr& batch) {
  now_ = now;
  const Hash& digest = batch->header.hash;
  if (entries_.try_emplace(digest, Entry{batch, now}).second) last_heard_times_[batch->header.lane] = now;
  const auto found = early_reports_.find(digest);
  if (found == early_reports_.end()) return;
  const std::vector<EarlyReport> reports = std::move(found->second);
  early_reports_.erase(found);
  for (const auto [sender, mask] : reports) add_report(sender, {digest, mask});
}

void WitnessPool::on_witnesses_pushed(const Hash& digest, const protocol::WitnessesPtr& witnesses) {
  Entry* entry = find_entry(digest);
  if (entry != nullptr && !std::exchange(entry->was_pushed, true)) start_match(*entry, witnesses);
}

void WitnessPool::start_match(Entry& entry, const protocol::WitnessesPtr& witnesses) {
  if (entry.witnesses || entry.unmatched || entry.is_mismatched) return;
  entry.unmatched = witnesses;
  requests_.remove_item(entry.batch->header.hash);
  commands_.emplace_back(MatchWitnesses{entry.batch, witnesses});
}

void WitnessPool::on_keys_changed() {
  // Sorted, because the order of `entries_` differs between processes.
  std::map<Hash, MatchWitnesses> repeated;
  for (const auto& [digest, entry] : entries_) {
    if (entry.unmatched) repeated[digest] = {entry.batch, entry.unmatched};
  }
  for (auto& [digest, match] : repeated) commands_.emplace_back(std::move(match));
}

void WitnessPool::on_match_failed(const MatchWitnesses& match) {
  Entry* entry = find_entry(match.batch->header.hash);
  if (entry == nullptr || entry->unmatched != match.witnesses) return;
  entry->unmatched = nullptr;
  entry->is_mismatched = match.witnesses->matches_digest(match.batch->header.body);
  if (entry->is_fetching) restart_fetch(*entry);
}

void WitnessPool::on_witnesses_matched(const Hash& digest, const protocol::WitnessesPtr& witnesses) {
  Entry* entry = find_entry(digest);
  if (entry == nullptr) return;
  entry->unmatched = nullptr;
  hold_witnesses(*entry, witnesses);
  // The copies of an ingress, a leader or a hedged check are logged only if a vote comes to need them.
  if (entry->is_awaited || entry->is_needed_in_log || is_checker(*entry)) log_witnesses(*entry);
}

// In the view of the batch's sender or of this validator.
bool WitnessPool::is_checker(const Entry& entry) const {
  const RankList& ranks = ranking_.get_rank_list(entry.batch->header.hash);
  return entry.was_pushed || ranks.own_position < ranks.checker_count;
}

void WitnessPool::hold_witnesses(Entry& entry, const protocol::WitnessesPtr& witnesses) {
  if (entry.witnesses) return;
  entry.witnesses = witnesses;
  byte_count_ += witnesses->get_byte_count();
  requests_.remove_item(entry.batch->header.hash);
  commands_.emplace_back(AnnounceWitnesses{entry.batch->header.hash});
}

void WitnessPool::log_witnesses(Entry& entry) {
  if (entry.durability != Durability::none) return;
  entry.durability = Durability::logged;
  logged_digests_.push_back(entry.batch->header.hash);
  commands_.emplace_back(LogWitnesses{entry.batch->get_tip(), entry.witnesses});
}

void WitnessPool::on_log_synced() {
  std::vector<Entry*> synced;
  for (const Hash& digest : std::exchange(syncing_digests_, {})) {
    Entry* entry = find_entry(digest);
    if (entry == nullptr || entry->durability != Durability::logged) continue;
    entry->durability = Durability::synced;
    stop_awaiting(*entry);
    synced.push_back(entry);
  }
  if (!synced.empty()) report_synced(synced);
}

void WitnessPool::report_synced(std::span<Entry* const> synced) {
  SyncReport report;
  for (Entry* entry : std::views::reverse(synced)) {
    if (entry->report_flush_count) continue;
    BatchSelection& selection = report.selections.emplace_back(BatchSelection{entry->batch->header.hash, 0});
    for (uint32_t bit = 1; bit != 0 && entry != nullptr && !entry->report_flush_count;
         bit <<= 1U, entry = find_entry(entry->batch->header.previous_digest)) {
      if (entry->durability != Durability::synced) continue;
      selection.mask |= bit;
      entry->report_flush_count = flush_count_;
    }
  }
  commands_.emplace_back(BroadcastSyncReport{std::move(report)});
}

void WitnessPool::on_message(Instant now, ValidatorIndex sender, const WitnessMessage& message) {
  now_ = now;
  last_heard_times_[sender] = now;
  std::visit(Overloaded{
                 [&](const SyncReport& report) {
                   for (const BatchSelection& selection : report.selections) add_report(sender, selection);
                 },
                 [&](const WitnessRequest& request) { on_request(sender, request); },
                 [&](const WitnessReply& reply) { on_reply(sender, reply); },
             },
             message);
}

void WitnessPool::add_report(ValidatorIndex sender, BatchSelection selection) {
  auto& [digest, mask] = selection;
  for (; mask != 0; mask >>= 1U) {
    Entry* entry = find_entry(digest);
    if (entry == nullptr) break;
    if ((mask & 1U) != 0) add_reporter(*entry, sender);
    digest = entry->batch->header.previous_digest;
  }
  if (mask == 0 || early_report_counts_[sender] == max_early_report_count) return;
  ++early_report_counts_[sender];
  early_reports_[digest].push_back({sender, mask});
  early_report_expiries_.push_back({now_ + early_report_lifetime, sender, digest});
}

bool WitnessPool::has_honest_reporter(const Entry& entry) const {
  protocol::Stake stake;
  for (const ValidatorIndex reporter : entry.reporters) stake += committee_->get_stake(reporter);
  return committee_->is_reached(protocol::Threshold::one_honest, stake);
}

void WitnessPool::add_reporter(Entry& entry, ValidatorIndex reporter) {
  if (std::ranges::count(entry.reporters, reporter) > 0) return;
  entry.reporters.reserve(peers_.size() / 2);
  entry.reporters.push_back(reporter);
  // Other reports follow a hedge, so they would raise its delay without end.
  if (entry.is_awaited &&
      std::ranges::count(ranking_.get_rank_list(entry.batch->header.hash).get_checkers(), reporter) > 0)
    report_delay_ += (now_ - vote_->start_time - report_delay_) / report_delay_sample_count;
  entry.is_reported_synced = entry.is_reported_synced || has_honest_reporter(entry);
  if (entry.is_reported_synced) stop_awaiting(entry);
}

void WitnessPool::require_block(Instant now, const protocol::BlockPtr& block,
                                std::span<const protocol::BatchPtr> batches) {
  abandon_vote();
  vote_ = {block, now};
  is_proposal_due_ = false;
  has_request_work_ = true;
  for (const protocol::BatchPtr& batch : batches) {
    if (!batch->body.has_entries()) continue;
    const Hash& digest = batch->header.hash;
    on_batch(now, batch);
    Entry& entry = entries_.at(digest);
    entry.proposer = block->proposer;
    if (!entry.is_reported_synced || has_earlier_key(entry)) watch_batch(digest, false);
    const bool is_report_due = entry.durability != Durability::synced && is_checker(entry);
    if (is_report_due) vote_->unsynced_digests.push_back(digest);
    if (is_report_due || entry.report_flush_count == flush_count_) vote_->needs_flush = true;
    const bool is_durable = entry.durability == Durability::synced || entry.is_reported_synced;
    if (is_durable || !ranking_.get_rank_list(digest).is_guard) continue;
    entry.is_awaited = true;
    vote_->awaited_digests.push_back(digest);
    if (entry.witnesses) log_witnesses(entry);
    if (entry.unmatched) vote_->unmatched_digests.push_back(digest);
    ++vote_->awaited_count;
  }
}

void WitnessPool::stop_awaiting(Entry& entry) {
  if (std::exchange(entry.is_awaited, false)) --vote_->awaited_count;
}

void WitnessPool::abandon_vote() {
  if (!vote_) return;
  for (const Hash& digest : vote_->awaited_digests) {
    if (Entry* entry = find_entry(digest)) stop_awaiting(*entry);
  }
  vote_.reset();
}

// The network delay is capped, because its estimate can grow faster than time passes while this vote holds up the
// chain.
Instant WitnessPool::get_hedge_time() const {
  if (!vote_ || vote_->has_hedged) return Instant::max();
  return vote_->start_time + quorum_round_trip_ + std::min(2 * network_delay_, max_hedge_margin) +
         std::clamp(hedge_delay_factor * report_delay_, min_hedge_margin, max_hedge_margin);
}

void WitnessPool::advance_vote() {
  PendingVote& vote = *vote_;
  // A flush costs a packet to every peer, so there is one per block: after its last report, or with the hedge.
  std::erase_if(vote.unsynced_digests, [this](const Hash& digest) {
    const Entry* entry = find_entry(digest);
    return entry == nullptr || entry->durability == Durability::synced;
  });
  std::erase_if(vote.unmatched_digests, [this](const Hash& digest) {
    const Entry* entry = find_entry(digest);
    return entry == nullptr || !entry->unmatched || !entry->is_awaited;
  });
  const bool is_hedge_due = now_ >= get_hedge_time();
  if ((vote.unsynced_digests.empty() || is_hedge_due) && std::exchange(vote.needs_flush, false)) {
    commands_.emplace_back(FlushSyncReports{});
    on_messages_flushed();
  }
  if (is_hedge_due && vote.awaited_count > 0) {
    vote.has_hedged = true;
    ++hedged_vote_count_;
    for (const Hash& digest : vote.awaited_digests) {
      Entry* entry = find_entry(digest);
      if (entry == nullptr || !entry->is_awaited) continue;
      entry->witnesses ? log_witnesses(*entry) : restart_fetch(*entry);
    }
  }
  if (vote.awaited_count > 0 || vote.needs_flush) return;
  commands_.emplace_back(PermitVote{vote.block});
  vote_.reset();
}

void WitnessPool::forget_batches(const std::vector<Hash>& digests, const protocol::LaneTips& finalized_tips) {
  finalized_tips_ = finalized_tips;
  for (const Hash& digest : digests) {
    Entry* entry = find_entry(digest);
    if (entry == nullptr) continue;
    if (entry->is_awaited) abandon_vote();
    if (entry->witnesses) {
      byte_count_ -= entry->witnesses->get_byte_count();
      // This may be the only copy, and the lane cannot advance without it.
      if (entry->batch->header.lane == ranking_.get_own_index() && !is_behind_finalized_tip(*entry))
        log_witnesses(*entry);
    }
    requests_.remove_item(digest);
    entries_.erase(digest);
  }
}

void WitnessPool::on_tick(Instant now) {
  now_ = now;
  has_request_work_ = true;
  check_stalled_batches();
  for (; !early_report_expiries_.empty() && early_report_expiries_.front().time < now;
       early_report_expiries_.pop_front()) {
    --early_report_counts_[early_report_expiries_.front().sender];
    early_reports_.erase(early_report_expiries_.front().digest);
  }
}

std::vector<WitnessCommand> WitnessPool::take_commands(Instant now) {
  now_ = now;
  if (vote_) advance_vote();
  const bool is_report_due = are_reports_urgent_ ? is_proposal_due_ || now >= sync_time_ + sync_interval
                                                 : now >= sync_time_ + relaxed_sync_interval;
  if (!logged_digests_.empty() && syncing_digests_.empty() && (vote_ || is_report_due) && !is_sync_premature()) {
    std::swap(logged_digests_, syncing_digests_);
    sync_time_ = now;
    commands_.emplace_back(SyncLog{});
  }
  if (std::exchange(has_request_work_, false) && requests_.has_items()) send_requests();
  return std::exchange(commands_, {});
}

}  // namespace tuvalo::verification
