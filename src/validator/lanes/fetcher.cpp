#include "lanes/fetcher.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::lanes {
namespace {

using catch_up::ServeQuota;

constexpr catch_up::RequestLimits request_limits{
    .max_requests_per_peer = 64, .hedge_delay = 50ms, .min_timeout = 150ms, .max_timeout = 300ms};
// An expired request counts as progress, so whoever still needs the batch asks again.
constexpr Duration request_lifetime = 2s;
// A lane's validator can announce any number of batches that do not exist.
constexpr size_t max_announced_request_count = 16;

constexpr size_t max_reply_bytes = protocol::max_peer_frame_bytes / 4;
constexpr size_t max_load_count_per_peer = protocol::max_lane_bytes / max_reply_bytes;

constexpr int fetch_delay_round_trip_count = 3;
constexpr Duration max_fetch_delay = 200ms;

// A lane withholds a batch if its own copy has not come after this many fetch delays.
constexpr int withholding_delay_factor = 4;
constexpr size_t withholding_fetch_count = 4;
constexpr Duration withholding_window = 1s;

}  // namespace

Fetcher::Fetcher(Context& context) : context_(context), peer_requests_(request_limits) {}

Chain Fetcher::require_chain(const LaneTip& from, const LaneTip& to, ValidatorIndex holder, Origin origin) {
  Chain chain = context_.pool.find_chain(from, to);
  if (chain.status != Chain::Status::incomplete) return chain;
  if (const auto found = requests_.find(chain.missing.digest); found != requests_.end()) {
    Request& request = found->second;
    const bool replaces_holder = context_.is_silent(request.holder) && !context_.is_silent(holder);
    if (origin == Origin::requested && (std::exchange(request.origin, origin) != origin || replaces_holder)) {
      // The backoff of a fetch for an announced tip, or for a dead leader's block, can exceed the round timeout, so it
      // restarts with this block's proposer.
      request.message = {chain.missing, from.sequence};
      request.holder = holder;
      request.is_sent = false;
      peer_requests_.remove_item(chain.missing.digest);
      load_batches(request);
    }
    return chain;
  }
  if (origin == Origin::announced && count_announced_requests(to.lane) >= max_announced_request_count) return chain;
  Request& request = requests_[chain.missing.digest];
  request = {{chain.missing, from.sequence}, holder, origin, context_.now, context_.now};
  // A chain shows one gap at a time, from the newest, and each gap would otherwise get its own fetch delay.
  if (const Request& later = finished_requests_[to.lane]; chain.missing.sequence < later.message.tip.sequence)
    request.missing_time = later.missing_time;
  load_batches(request);
  if (is_due(request)) send_due_requests();
  return chain;
}

bool Fetcher::is_required_by_block(const protocol::Hash& digest) const {
  const auto found = requests_.find(digest);
  return found != requests_.end() && found->second.origin == Origin::requested;
}

size_t Fetcher::count_announced_requests(ValidatorIndex lane) const {
  return std::ranges::count_if(requests_, [lane](const auto& entry) {
    return entry.second.origin == Origin::announced && entry.second.message.tip.lane == lane;
  });
}

// Asking again for batches that are here would add to the congestion that usually causes a fetch.
BatchRequest Fetcher::narrow_request(BatchRequest request) const {
  request.after_sequence = std::max(request.after_sequence, context_.pool.find_previous_sequence(request.tip));
  return request;
}

void Fetcher::load_batches(const Request& request) {
  context_.commands.emplace_back(LoadBatches{narrow_request(request.message), max_reply_bytes});
}

catch_up::SourceTiers Fetcher::list_sources(const protocol::Hash& digest) const {
  const ValidatorIndex holder = requests_.at(digest).holder;
  catch_up::SourceTiers tiers(3);
  for (const ValidatorIndex peer : context_.list_peers(context_.own_index)) {
    // The holder is the one peer known to have the batch, even if it is suspected.
    const size_t tier = context_.is_suspected(peer) ? 2 : 1;
    tiers[peer == holder && !context_.is_silent(peer) ? 0 : tier].push_back(peer);
  }
  return tiers;
}

void Fetcher::send_due_requests() {
  for (auto& [digest, request] : requests_) {
    if (request.is_sent || !is_due(request)) continue;
    request.is_sent = true;
    peer_requests_.add_item(digest);
  }
  if (!peer_requests_.has_items()) return;
  std::vector<ValidatorIndex> peers = context_.list_peers(context_.own_index);
  // Among equals, each validator then starts with another peer.
  std::ranges::rotate(peers, std::ranges::upper_bound(peers, context_.own_index));
  for (const auto& [peer, digests] :
       peer_requests_.schedule_requests(peers, std::bind_front(&Fetcher::list_sources, this), context_.now)) {
    for (const protocol::Hash& digest : digests) context_.send(peer, narrow_request(requests_.at(digest).message));
  }
}

void Fetcher::on_batch_stored(const protocol::Hash& digest) {
  if (const auto finished = requests_.extract(digest)) {
    finished_requests_[finished.mapped().message.tip.lane] = finished.mapped();
    has_progress_ = true;
  }
  peer_requests_.remove_item(digest);
}

void Fetcher::on_request(ValidatorIndex sender, const BatchRequest& request) {
  const size_t max_byte_count = std::min(max_reply_bytes, serve_quota_.get_remaining_bytes(context_.now, sender));
  if (max_byte_count == 0) return;
  BatchPtr batch = context_.pool.find(request.tip.digest);
  if (!batch && load_counts_[sender] < max_load_count_per_peer) {
    ++load_counts_[sender];
    context_.commands.emplace_back(LoadBatches{request, max_byte_count, sender});
  }
  BatchReply reply;
  for (size_t byte_count = 0; batch && batch->header.sequence > request.after_sequence && byte_count < max_byte_count;
       batch = context_.pool.find(batch->header.previous_digest)) {
    byte_count += batch->body.get_byte_count() + ServeQuota::item_overhead_bytes;
    reply.batches.push_back(batch);
  }
  send_reply(sender, std::move(reply));
}

void Fetcher::send_reply(ValidatorIndex peer, BatchReply reply) {
  if (reply.batches.empty()) return;
  size_t byte_count = 0;
  for (const BatchPtr& batch : reply.batches)
    byte_count += batch->body.get_byte_count() + ServeQuota::item_overhead_bytes;
  if (serve_quota_.try_charge_reply(context_.now, peer, reply.batches.front()->header.hash, byte_count))
    context_.send(peer, std::move(reply));
}

void Fetcher::on_batches_loaded(std::optional<ValidatorIndex> peer, BatchReply reply) {
  if (peer) {
    --load_counts_[*peer];
    return send_reply(*peer, std::move(reply));
  }
  if (reply.batches.empty()) return;
  const auto found = requests_.find(reply.batches.front()->header.hash);
  if (found != requests_.end()) store_batches(found->second, std::nullopt, reply);
}

void Fetcher::on_reply(ValidatorIndex sender, const BatchReply& reply) {
  if (reply.batches.empty()) return;
  const protocol::Hash& digest = reply.batches.front()->header.hash;
  const bool was_asked = peer_requests_.was_asked(sender, digest);
  peer_requests_.finish_request(sender, digest, catch_up::RequestOutcome::succeeded, context_.now);
  const auto found = requests_.find(digest);
  // A digest does not cover the signature, so a peer that answered first with a bad one would cost the block its vote.
  if (found == requests_.end() || !was_asked) return;
  const Request& request = found->second;
  fetched_batches_.insert(
      {found->first, {request.message.tip.lane, request.start_time + withholding_delay_factor * get_fetch_delay()}});
  store_batches(request, sender, reply);
  count_withheld_batches();
}

void Fetcher::count_withheld_batches() {
  std::erase_if(fetched_batches_, [this](const auto& entry) {
    const auto [lane, deadline] = entry.second;
    if (deadline > context_.now) return false;
    std::deque<Instant>& times = withholding_times_[lane];
    times.push_back(context_.now);
    if (times.size() > withholding_fetch_count) times.pop_front();
    return true;
  });
}

void Fetcher::store_batches(const Request& answered, std::optional<ValidatorIndex> sender, const BatchReply& reply) {
  // Copies, because storing the first batch erases `answered`.
  const BatchRequest request = answered.message;
  const Origin origin = answered.origin;
  protocol::Hash expected_digest = request.tip.digest;
  for (const BatchPtr& batch : reply.batches) {
    if (batch->header.hash != expected_digest || batch->header.sequence <= request.after_sequence) break;
    // It would be charged to the other lane's quota.
    if (origin == Origin::announced && batch->header.lane != request.tip.lane) break;
    context_.store_batch(batch, is_required_by_block(batch->header.hash) ? Origin::requested : origin);
    if (batch->header.lane == sender) context_.store_batch(batch, Origin::owner);
    on_batch_stored(batch->header.hash);
    expected_digest = batch->header.previous_digest;
  }
}

// A missing batch is probably in flight for as long as this validator's own batches take. Fetching it sooner would add
// load just when there is most.
Duration Fetcher::get_fetch_delay() const {
  return std::max(context_.options.fetch_delay / withholding_delay_factor,
                  std::min(fetch_delay_round_trip_count * context_.batch_round_trip, max_fetch_delay));
}

bool Fetcher::is_due(const Request& request) const {
  const ValidatorIndex lane = request.message.tip.lane;
  const bool may_be_in_flight = lane != context_.own_index && !context_.is_silent(lane);
  return !may_be_in_flight || request.missing_time + get_fetch_delay() <= context_.now;
}

void Fetcher::on_tick() {
  has_progress_ |= std::erase_if(requests_, [this](const auto& entry) {
                     if (entry.second.start_time + request_lifetime > context_.now) return false;
                     peer_requests_.remove_item(entry.first);
                     return true;
                   }) > 0;
  send_due_requests();
  count_withheld_batches();
}

bool Fetcher::is_withholding(ValidatorIndex lane) const {
  const auto found = withholding_times_.find(lane);
  return found != withholding_times_.end() && found->second.size() == withholding_fetch_count &&
         found->second.front() + withholding_window > context_.now;
}

}  // namespace tuvalo::lanes
