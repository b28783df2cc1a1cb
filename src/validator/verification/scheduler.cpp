#include "verification/scheduler.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::verification {
namespace {

using protocol::Hash;

// Reports can arrive before their batch. They are kept for a bounded time and count.
constexpr Duration early_report_lifetime = 2s;
constexpr size_t max_early_report_count = 16'384;
// Hedging uses spare capacity only, unless the batch is this much older than every waiting duty.
constexpr Duration hedge_priority_age = 100ms;
constexpr size_t hedge_window_divisor = 2;
constexpr Duration max_check_time = 100ms;
constexpr Duration flush_interval_per_validator = 200us;
constexpr int network_delay_factor = 2;
constexpr Duration max_fetch_hold = 1s;
constexpr Duration missing_key_retry_delay = 100ms;

bool is_well_formed(const protocol::Verdict& verdict) {
  const auto& indexes = verdict.invalid_indexes;
  return std::ranges::adjacent_find(indexes, std::greater_equal{}) == indexes.end() &&
         (indexes.empty() || indexes.back() < protocol::max_batch_order_count);
}

}  // namespace

Scheduler::Scheduler(const SchedulerOptions& options, protocol::ValidatorIndex own_index,
                     protocol::CommitteePtr committee)
    : options_(options), own_index_(own_index), committee_(std::move(committee)), ranking_(committee_, own_index) {}

void Scheduler::set_committee(protocol::CommitteePtr committee, protocol::ValidatorIndex own_index) {
  own_index_ = own_index;
  committee_ = std::move(committee);
  ranking_ = Ranking(committee_, own_index_);
  ranking_.set_availability(availability_);
}

void Scheduler::set_availability(Availability availability) {
  if (availability == availability_) return;
  const std::vector<std::pair<Instant, Hash>> abandoned = find_abandoned_batches(availability.down);
  availability_ = std::move(availability);
  ranking_.set_availability(availability_);
  // As hedges, these checks would wait behind the duties of later blocks.
  for (const auto& [arrival_time, digest] : abandoned) {
    const RankList& ranks = ranking_.get_rank_list(digest);
    if (ranks.own_position >= ranks.checker_count) continue;
    Entry& entry = entries_.at(digest);
    entry.is_hedge = false;
    if (entry.progress == Progress::fetching) continue;
    entry.progress = Progress::queued;
    entry.escalation_time = Instant::max();
    add_first_duty(digest);
  }
}

std::vector<std::pair<Instant, Hash>> Scheduler::find_abandoned_batches(const ValidatorSet& down) const {
  std::vector<std::pair<Instant, Hash>> abandoned;
  if (down == availability_.down) return abandoned;
  for (const auto& [digest, entry] : entries_) {
    if (!entry.batch || entry.verdict || entry.progress == Progress::started) continue;
    const auto has_abandoned = [&](protocol::ValidatorIndex checker) {
      return down.contains(checker) && !entry.has_report_from(checker);
    };
    if (std::ranges::any_of(ranking_.get_rank_list(digest).get_checkers(), has_abandoned))
      abandoned.emplace_back(entry.arrival_time, digest);
  }
  std::ranges::sort(abandoned, std::greater());
  return abandoned;
}

// The batch's earlier wait is no backlog of this validator's.
void Scheduler::add_first_duty(const Hash& digest) {
  duties_.emplace_front(duties_.empty() ? now_ : duties_.front().first, digest);
}

void Scheduler::on_batch(Instant now, const protocol::BatchPtr& batch) {
  now_ = now;
  const Hash& digest = batch->header.hash;
  Entry& entry = entries_[digest];
  if (entry.batch) return;
  entry.batch = batch;
  undecided_order_count_ += batch->body.get_order_count();
  if (entry.verdict) return announce_decision(entry);
  if (batch->body.get_order_count() == 0) return decide(entry, {});

  const RankList& ranks = ranking_.get_rank_list(digest);
  entry.arrival_time = now;
  entry.called_count = ranks.checker_count;
  if (options_.checks_every_batch || ranks.own_position < ranks.checker_count) {
    entry.progress = Progress::queued;
    duties_.emplace_back(now, digest);
    return;
  }
  schedule_escalation(entry, options_.hedge_delay + typical_backlog_ * 5 / 4);
  if (is_proposed(batch->get_tip())) await_verdict(entry);
}

void Scheduler::on_witnesses(const Hash& digest) {
  const auto found = entries_.find(digest);
  if (found == entries_.end() || !found->second.batch) return;
  Entry& entry = found->second;
  entry.has_witnesses = true;
  if (!stop_fetching(entry)) return;
  if (entry.is_hedge) {
    hedges_.emplace(entry.arrival_time, digest);
  } else {
    add_first_duty(digest);
  }
}

bool Scheduler::stop_fetching(Entry& entry) {
  if (entry.progress != Progress::fetching) return false;
  entry.progress = Progress::queued;
  fetching_order_count_ -= entry.batch->body.get_order_count();
  return true;
}

std::span<const protocol::ValidatorIndex> Scheduler::get_checkers(const Hash& digest, bool includes_guards) const {
  const RankList& ranks = ranking_.get_rank_list(digest);
  if (options_.checks_every_batch) return ranks.validators;
  return includes_guards ? ranks.guards_and_checkers : ranks.get_checkers();
}

void Scheduler::on_message(protocol::ValidatorIndex sender, const Message& message) {
  if (options_.checks_every_batch || committee_->find_validator(sender) == nullptr) return;
  for (const Report& report : message.reports) {
    if (is_well_formed(report.verdict)) add_report(sender, report);
  }
}

bool Scheduler::Entry::has_report_from(protocol::ValidatorIndex validator) const {
  return std::ranges::any_of(tallies,
                             [&](const Tally& tally) { return std::ranges::count(tally.reporters, validator) > 0; });
}

void Scheduler::add_report(protocol::ValidatorIndex sender, const Report& report) {
  auto found = entries_.find(report.digest);
  if (found == entries_.end()) {
    size_t& early_report_count = early_report_counts_[sender];
    if (early_report_count == max_early_report_count) return;
    ++early_report_count;
    early_reports_.push_back({now_, sender, report.digest});
    found = entries_.try_emplace(report.digest).first;
  }
  Entry& entry = found->second;
  if (entry.verdict || entry.has_report_from(sender)) return;

  auto tally = std::ranges::find(entry.tallies, report.verdict, &Tally::verdict);
  if (tally == entry.tallies.end()) tally = entry.tallies.insert(tally, Tally{report.verdict});
  tally->reporters.reserve(committee_->get_validators().size() / 2);
  tally->reporters.push_back(sender);
  try_decide(entry, *tally);
}

bool Scheduler::try_decide(Entry& entry, const Tally& tally) {
  if (!committee_->is_reached(protocol::Threshold::one_honest, get_reported_stake(tally))) return false;
  decide(entry, tally.verdict);
  return true;
}

// Summed anew each time, so that stakes of different epochs never add up.
protocol::Stake Scheduler::get_reported_stake(const Tally& tally) const {
  protocol::Stake stake;
  for (const protocol::ValidatorIndex reporter : tally.reporters) stake += committee_->get_stake(reporter);
  return stake;
}

protocol::Stake Scheduler::get_reported_stake(const Entry& entry) const {
  protocol::Stake stake;
  for (const Tally& tally : entry.tallies) stake = std::max(stake, get_reported_stake(tally));
  return stake;
}

void Scheduler::decide(Entry& entry, protocol::Verdict verdict) {
  entry.verdict = std::move(verdict);
  entry.tallies.clear();
  if (entry.batch) announce_decision(entry);
}

void Scheduler::announce_decision(Entry& entry) {
  undecided_order_count_ -= entry.batch->body.get_order_count();
  stop_fetching(entry);
  if (entry.batch->header.lane == own_index_ && !entry.verdict->invalid_indexes.empty()) {
    commands_.emplace_back(RejectEnvelopes{entry.batch, *entry.verdict});
  }
  release_requirement(entry);
}

void Scheduler::release_requirement(Entry& entry) {
  const auto height = std::exchange(entry.required_height, std::nullopt);
  if (!height || --undecided_counts_[*height] > 0) return;
  undecided_counts_.erase(*height);
  commands_.emplace_back(RetryCollection{});
}

void Scheduler::on_batch_checked(Instant now, const protocol::BatchPtr& batch,
                                 std::optional<protocol::Verdict> verdict) {
  const Hash& digest = batch->header.hash;
  started_order_count_ -= batch->body.get_order_count();
  std::erase_if(started_checks_, [&](const StartedCheck& check) { return check.tip.digest == digest; });
  const auto found = entries_.find(digest);
  const bool is_undecided = found != entries_.end() && found->second.batch && !found->second.verdict;
  if (!verdict) {
    if (!is_undecided) return;
    found->second.progress = Progress::queued;
    hedges_.emplace(now + missing_key_retry_delay, digest);
    return;
  }
  checked_order_count_ += batch->body.get_order_count();
  has_urgent_report_ |= is_undecided && is_proposed(batch->get_tip());
  outgoing_.reports.push_back({digest, *verdict});
  if (is_undecided) decide(found->second, std::move(*verdict));
}

void Scheduler::schedule_escalation(Entry& entry, Duration delay) {
  if (now_ + delay >= entry.escalation_time) return;
  entry.escalation_time = now_ + delay;
  escalations_.emplace(entry.escalation_time, entry.batch->header.hash);
}

void Scheduler::await_verdict(Entry& entry) {
  if (entry.verdict || entry.progress != Progress::idle) return;
  entry.progress = Progress::awaited;
  schedule_escalation(entry, options_.hedge_interval + typical_backlog_ * 5 / 4);
}

// Calls on enough further validators to replace those that have not reported. If few have, the cause is common to all,
// and a replacement for each would only double the load. So it stops once it has called more stake than has reported.
void Scheduler::escalate(Entry& entry) {
  // The stakes of a new epoch can complete a tally without another report. Nobody would then be called.
  for (const Tally& tally : entry.tallies) {
    if (try_decide(entry, tally)) return;
  }
  const Hash& digest = entry.batch->header.hash;
  const RankList& ranks = ranking_.get_rank_list(digest);
  const protocol::Stake reported_stake = get_reported_stake(entry);
  protocol::Stake called_stake;
  entry.called_count = std::max(entry.called_count, ranks.checker_count);
  while (entry.called_count < ranks.validators.size() && called_stake <= reported_stake &&
         !committee_->is_reached(protocol::Threshold::one_honest, reported_stake + called_stake)) {
    const protocol::ValidatorIndex validator = ranks.validators[entry.called_count++];
    if (!entry.has_report_from(validator)) called_stake += committee_->get_stake(validator);
  }
  entry.escalation_time = Instant::max();
  if (ranks.own_position < entry.called_count || entry.called_count >= ranks.validators.size()) {
    entry.progress = Progress::queued;
    hedges_.emplace(entry.arrival_time, digest);
    return;
  }
  // The replacements get as long as a check takes to come back. Otherwise several would hedge for one report.
  entry.progress = Progress::awaited;
  schedule_escalation(entry, options_.hedge_interval + std::min(typical_backlog_, max_check_time));
}

void Scheduler::escalate_late_batches() {
  while (!escalations_.empty() && escalations_.begin()->first + network_delay_factor * network_delay_ <= now_) {
    const auto due = escalations_.extract(escalations_.begin());
    const auto found = entries_.find(due.mapped());
    if (found == entries_.end()) continue;
    if (Entry& entry = found->second; !entry.verdict && entry.escalation_time == due.key()) escalate(entry);
  }
}

bool Scheduler::is_proposed(const protocol::LaneTip& tip) const {
  return tip.sequence <= get_lane_tip(proposed_tips_, tip.lane).sequence;
}

void Scheduler::on_tips_proposed(Instant now, const protocol::LaneTips& tips) {
  now_ = now;
  proposed_tips_ = tips;
  last_report_time_ = Instant::min();  // so that finished reports leave with the vote
  // await_verdict() inserts into the map, which leaves its iterators valid, and ignores an entry that it has seen.
  for (const auto& [time, digest] : escalations_) {
    const auto found = entries_.find(digest);
    if (found == entries_.end()) continue;
    if (Entry& entry = found->second; entry.batch && is_proposed(entry.batch->get_tip())) await_verdict(entry);
  }
}

void Scheduler::forget_batches(const std::vector<Hash>& digests) {
  for (const Hash& digest : digests) {
    const auto found = entries_.find(digest);
    if (found == entries_.end()) continue;
    Entry& entry = found->second;
    if (entry.batch && !entry.verdict) undecided_order_count_ -= entry.batch->body.get_order_count();
    stop_fetching(entry);
    release_requirement(entry);
    entries_.erase(found);
  }
}

void Scheduler::on_tick(Instant now) {
  now_ = now;
  for (; !early_reports_.empty() && early_reports_.front().time + early_report_lifetime < now;
       early_reports_.pop_front()) {
    const EarlyReport& report = early_reports_.front();
    --early_report_counts_[report.sender];
    const auto found = entries_.find(report.digest);
    if (found != entries_.end() && !found->second.batch) entries_.erase(found);
  }
}

std::optional<std::vector<protocol::VerifiedBatch>> Scheduler::require_verdicts(
    Instant now, protocol::Height height, const std::vector<protocol::BatchPtr>& batches) {
  std::vector<protocol::VerifiedBatch> verified;
  verified.reserve(batches.size());
  for (const protocol::BatchPtr& batch : batches) {
    on_batch(now, batch);
    Entry& entry = entries_.at(batch->header.hash);
    if (entry.verdict) {
      verified.push_back({batch, *entry.verdict});
    } else if (!entry.required_height) {
      entry.required_height = height;
      ++undecided_counts_[height];
      await_verdict(entry);
    }
  }
  if (verified.size() < batches.size()) return std::nullopt;
  return verified;
}

Duration Scheduler::get_backlog(Instant now) const {
  Instant oldest = duties_.empty() ? now : duties_.front().first;
  for (const StartedCheck& check : started_checks_) oldest = std::min(oldest, check.due_time);
  return now - oldest;
}

const protocol::Verdict* Scheduler::find_verdict(const Hash& digest) const {
  const auto found = entries_.find(digest);
  return found != entries_.end() && found->second.verdict ? &*found->second.verdict : nullptr;
}

void Scheduler::start_check(const Hash& digest, Instant due_time, bool is_hedge) {
  const auto found = entries_.find(digest);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (!entry.batch || entry.verdict || entry.progress > Progress::queued) return;
  if (entry.batch->body.has_entries() && !entry.has_witnesses) {
    entry.progress = Progress::fetching;
    entry.is_hedge = is_hedge;
    fetching_order_count_ += entry.batch->body.get_order_count();
    fetches_.emplace(entry.arrival_time, digest);
    return;
  }
  entry.progress = Progress::started;
  started_order_count_ += entry.batch->body.get_order_count();
  started_checks_.push_back({entry.batch->get_tip(), due_time, is_hedge});
  if (is_hedge) hedged_order_count_ += entry.batch->body.get_order_count();
  commands_.emplace_back(CheckBatch{entry.batch});
}

void Scheduler::start_checks(Instant now) {
  while (started_order_count_ < window_order_count_) {
    // Own duties come first. Otherwise hedging would make them late too, and others would hedge for them.
    const bool has_spare_capacity =
        duties_.empty() && started_order_count_ < window_order_count_ / hedge_window_divisor;
    const Instant oldest_duty_time = duties_.empty() ? now : duties_.front().first;
    const Instant latest_arrival_time = has_spare_capacity ? now : oldest_duty_time - hedge_priority_age;
    if (!hedges_.empty() && hedges_.begin()->first <= latest_arrival_time) {
      start_check(hedges_.extract(hedges_.begin()).mapped(), now, true);
    } else if (!duties_.empty()) {
      start_check(duties_.front().second, duties_.front().first, false);
      duties_.pop_front();
    } else {
      return;
    }
  }
}

void Scheduler::start_fetches() {
  for (auto fetch = fetches_.begin();
       fetch != fetches_.end() && fetch->first + network_delay_factor * network_delay_ <= now_;) {
    const auto found = entries_.find(fetch->second);
    const bool is_fetching = found != entries_.end() && found->second.progress == Progress::fetching;
    // On queued links, a fetch would delay the votes for a block, and no verdict is needed before that is final.
    if (is_fetching && network_delay_ > 0us && !found->second.required_height && now_ < fetch->first + max_fetch_hold) {
      ++fetch;
      continue;
    }
    if (is_fetching) commands_.emplace_back(FetchWitnesses{found->first});
    fetch = fetches_.erase(fetch);
  }
}

bool Scheduler::has_proposed_duty() const {
  return std::ranges::any_of(started_checks_,
                             [this](const StartedCheck& check) { return !check.is_hedge && is_proposed(check.tip); });
}

// A flush costs a packet to every peer, so it waits for the other duties of the same proposal and is rate-limited.
void Scheduler::send_reports(Instant now) {
  const bool is_urgent = has_urgent_report_ && !has_proposed_duty();
  if (!outgoing_.reports.empty() && (is_urgent || now >= last_report_time_ + options_.report_interval)) {
    commands_.emplace_back(BroadcastReports{std::exchange(outgoing_, {})});
    last_report_time_ = now;
  }
  if (is_urgent && now >= last_flush_time_ + flush_interval_per_validator * std::ssize(committee_->get_validators())) {
    commands_.emplace_back(FlushReports{});
    has_urgent_report_ = false;
    last_flush_time_ = now;
  }
}

std::vector<Command> Scheduler::take_commands(Instant now) {
  now_ = now;
  escalate_late_batches();
  start_checks(now);
  start_fetches();
  send_reports(now);
  return std::exchange(commands_, {});
}

}  // namespace tuvalo::verification
