// The part of WitnessPool that gets witnesses from the log and from peers, and serves peers' requests.
#include "verification/witness_pool.hpp"

namespace tuvalo::verification {

using catch_up::RequestOutcome;
using protocol::Hash;
using protocol::ValidatorIndex;

void WitnessPool::fetch_witnesses(const Hash& digest) {
  if (can_start_fetch(digest)) restart_fetch(entries_.at(digest));
}

bool WitnessPool::can_start_fetch(const Hash& digest) const {
  const auto found = entries_.find(digest);
  return found != entries_.end() && !found->second.witnesses && !found->second.is_fetching;
}

// The backoff of an earlier fetch, which knew fewer holders, can exceed the round timeout.
void WitnessPool::restart_fetch(Entry& entry) {
  entry.is_fetching = true;
  if (entry.unmatched || entry.is_mismatched) return;
  requests_.remove_item(entry.batch->header.hash);
  commands_.emplace_back(LoadWitnesses{entry.batch->header.hash});
}

void WitnessPool::mark_final(Instant now, std::span<const protocol::BatchPtr> batches) {
  for (const protocol::BatchPtr& batch : batches) {
    on_batch(now, batch);
    entries_.at(batch->header.hash).is_final = true;
  }
}

void WitnessPool::on_witnesses_loaded(const LoadWitnesses& load, const protocol::WitnessesPtr& witnesses) {
  if (load.peer) {
    --load_counts_[*load.peer];
    return send_reply(*load.peer, load.digest, witnesses);
  }
  Entry* entry = find_entry(load.digest);
  if (entry == nullptr || entry->witnesses) return;
  if (witnesses) {
    hold_witnesses(*entry, witnesses);
    // The log writes nothing twice, but peers that have restarted need a new report.
    log_witnesses(*entry);
  } else if (!entry->unmatched) {
    requests_.add_item(load.digest);
    has_request_work_ = true;
  }
}

catch_up::SourceTiers WitnessPool::list_sources(const Hash& digest) const {
  const Entry& entry = entries_.at(digest);
  // A reporter has just shown that it runs. The lane's validator may be the cause of the fetch.
  catch_up::SourceTiers tiers{entry.reporters, {entry.batch->header.lane}, {}, {}, {}};
  if (entry.proposer) tiers[2].push_back(*entry.proposer);
  // Otherwise a faulty lane could make every validator ask every other for witnesses that do not exist.
  if (entry.is_final) tiers[3] = peers_;
  const auto is_down = [this](ValidatorIndex peer) { return ranking_.is_down(peer); };
  for (std::vector<ValidatorIndex>& tier : std::span(tiers).first(tiers.size() - 1)) {
    std::ranges::copy_if(tier, std::back_inserter(tiers.back()), is_down);
    std::erase_if(tier, is_down);
  }
  return tiers;
}

void WitnessPool::send_requests() {
  for (auto& [peer, digests] :
       requests_.schedule_requests(peers_, std::bind_front(&WitnessPool::list_sources, this), now_))
    commands_.emplace_back(SendWitnessMessage{peer, WitnessRequest{std::move(digests)}});
}

void WitnessPool::on_reply(ValidatorIndex sender, const WitnessReply& reply) {
  Entry* entry = find_entry(reply.digest);
  if (entry == nullptr || !entry->is_fetching)
    return requests_.finish_request(sender, reply.digest, RequestOutcome::succeeded, now_);
  RequestOutcome outcome = RequestOutcome::unavailable;
  if (reply.witnesses) {
    const bool is_valid = (*reply.witnesses)->matches_digest(entry->batch->header.body);
    outcome = is_valid ? RequestOutcome::succeeded : RequestOutcome::failed;
  }
  requests_.finish_request(sender, reply.digest, outcome, now_);
  has_request_work_ = true;
  if (outcome == RequestOutcome::succeeded) start_match(*entry, *reply.witnesses);
}

// A reply would wait behind them on this validator's link, and delay the batches that follow.
bool WitnessPool::are_pushed_copies_queued(const Hash& digest) const {
  const auto found = entries_.find(digest);
  return found != entries_.end() && found->second.batch->header.lane == ranking_.get_own_index() &&
         now_ - found->second.arrival_time < get_queue_allowance();
}

void WitnessPool::on_request(ValidatorIndex sender, const WitnessRequest& request) {
  if (request.digests.size() > request_limits.max_requests_per_peer) return;
  for (const Hash& digest : request.digests) {
    if (serve_quota_.get_remaining_bytes(now_, sender) == 0) return;
    if (const protocol::WitnessesPtr witnesses = find_witnesses(digest)) {
      send_reply(sender, digest, are_pushed_copies_queued(digest) ? nullptr : witnesses);
    } else if (load_counts_[sender] < request_limits.max_requests_per_peer) {
      ++load_counts_[sender];
      commands_.emplace_back(LoadWitnesses{digest, sender});
    }
  }
}

void WitnessPool::send_reply(ValidatorIndex peer, const Hash& digest, const protocol::WitnessesPtr& witnesses) {
  const size_t byte_count = (witnesses ? witnesses->get_byte_count() : 0) + catch_up::ServeQuota::item_overhead_bytes;
  if (!serve_quota_.try_charge_reply(now_, peer, digest, byte_count)) return;
  commands_.emplace_back(
      SendWitnessMessage{peer, WitnessReply{digest, witnesses ? std::optional(witnesses) : std::nullopt}});
}

}  // namespace tuvalo::verification
