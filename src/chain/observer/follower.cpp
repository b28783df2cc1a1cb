#include "observer/follower.hpp"

#include <spdlog/spdlog.h>

#include "api/range_endpoints.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::observer {
namespace {

using protocol::Epoch;
using protocol::Height;
using storage::ErrorKind;

constexpr Duration poll_interval = 20ms;
constexpr Duration retry_interval = 100ms;
// After every upstream has failed, their links may be too slow for the short timeout.
constexpr Duration long_timeout_duration = 10s;
// While the observer is caught up, every block waits for a request, and another node can answer it.
constexpr int short_timeout_divisor = 6;
constexpr int max_request_duration_factor = 256;
constexpr Duration sync_interval = 1s;
// A validator that has just started has no checkpoint until its next snapshot height.
constexpr Duration checkpoint_timeout = 15s;
constexpr Duration archive_retry_interval = 1s;
constexpr Duration max_upstream_idle_time = 400ms;
// How long a height waits for witnesses whose holders may trail the upstream.
constexpr Duration witness_timeout = 40ms;
constexpr Duration verifying_witness_timeout = 500ms;
// Bounds the time between two syncs, and before a shutdown.
constexpr uint64_t max_orders_per_poll = 200'000;
constexpr uint64_t max_heights_per_poll = 256;
constexpr uint64_t max_live_lag_blocks = 40;
constexpr uint64_t min_stall_age_ms = 1000;
constexpr size_t max_heights_without_quorum = 16;

}  // namespace

Result<> check_bodies(const protocol::FullBlock& body, const protocol::ResultHeader& header,
                      const protocol::Block& parent) {
  if (body.block->hash != header.block_hash || body.compute_verdict_hash() != header.verdict_hash) {
    return make_error("the bodies of height {} do not match their result", header.height);
  }
  return protocol::check_batches(body, parent.payload.lane_tips);
}

Follower::Follower(const ObserverConfig& config, protocol::CommitteePtr genesis_committee,
                   std::vector<api::ApiClient> upstreams, Archive& archive, WorkerPool& pool,
                   ClientFactory create_client, std::vector<segments::SegmentArchive> segment_archives)
    : config_(config),
      genesis_committee_(std::move(genesis_committee)),
      upstreams_(std::move(upstreams)),
      archive_(archive),
      pool_(pool),
      create_client_(std::move(create_client)),
      segment_reader_(genesis_committee_, archive.get_results(), std::move(segment_archives), pool),
      committee_(genesis_committee_),
      last_errors_(upstreams_.size()),
      max_request_duration_(config.upstream_timeout) {}

api::ApiClient& Follower::apply_timeouts(api::ApiClient& client, bool is_short) const {
  client.set_timeouts(config_.upstream_timeout / (is_short ? short_timeout_divisor : 1), max_request_duration_);
  return client;
}

Follower::Attempt<> Follower::fetch_epoch_proofs() {
  const Epoch first(archive_.get_results().get_heights(storage::ResultPart::epoch_proof).find_next_absent(1));
  protocol::CommitteePtr committee = TUVALO_TRY(get_committee(first - 1));
  const std::vector<protocol::EpochProof> proofs = TUVALO_TRY(get_upstream().get_epoch_proofs(first));
  if (proofs.empty()) return make_error("it has no proof of epoch {}", first);
  for (const protocol::EpochProof& proof : proofs) {
    committee = TUVALO_TRY(protocol::verify_epoch_proof(*committee, proof, checker_));
    TUVALO_TRY(archive_.get_results().put_epoch_proof(proof));
  }
  return {};
}

Follower::Attempt<protocol::CommitteePtr> Follower::get_committee(Epoch epoch) {
  if (epoch == Epoch(0)) return genesis_committee_;
  while (committee_->get_epoch() != epoch) {
    StorageResult<protocol::EpochProof> proof = archive_.get_results().get_epoch_proof(epoch);
    if (proof || has_error(proof, ErrorKind::fatal)) {
      protocol::EpochInfo info = TUVALO_TRY(proof).info;
      if (const auto supported = protocol::check_epoch_version(info); !supported) {
        return tl::unexpected(Failure(supported.error(), true));
      }
      committee_ = TUVALO_TRY(protocol::Committee::create(genesis_committee_->get_chain_id(), std::move(info)));
    } else {
      TUVALO_TRY(fetch_epoch_proofs());
    }
  }
  return committee_;
}

Follower::Attempt<> Follower::check_certificate(const protocol::ResultCertificate& certificate) {
  const protocol::CommitteePtr committee = TUVALO_TRY(get_committee(certificate.header.epoch));
  const Result<> signatures =
      checker_.check(*committee, certificate.get_statement(), certificate.signatures, protocol::Threshold::one_honest);
  if (signatures) return {};
  return make_error("the certificate of height {} is invalid: {}", certificate.header.height,
                    signatures.error().message);
}

Follower::Attempt<std::vector<VerifiedResult>> Follower::fetch_results(Height first, uint64_t count) {
  const auto check = [this](const protocol::ResultCertificate& certificate) -> Result<> {
    if (const Attempt<> checked = check_certificate(certificate); !checked)
      return make_error("{}", checked.error().message);
    return {};
  };
  Result<std::vector<api::PublishedResult>> fetched = get_upstream().get_results(first, count, true, check);
  // While the index is rebuilt, this archive may hold the only copy.
  const bool is_lacking = fetched ? fetched->empty() : get_upstream().is_height_pruned();
  std::vector<api::PublishedResult> own_results;
  while (is_lacking && first > archive_.get_progress().last_block->height && own_results.size() < count) {
    auto stored = api::read_published_result(archive_.get_results(), first + own_results.size());
    if (!stored) break;
    own_results.push_back(std::move(*stored));
  }
  if (!own_results.empty()) fetched = std::move(own_results);
  // The results of a later protocol version may not decode, but its epoch proof does.
  if (!fetched && !uses_short_timeout_ && get_upstream().get_tip().finalized_height >= first) {
    const auto next = get_committee(committee_->get_epoch() + 1);
    if (!next && next.error().is_fatal) return tl::unexpected(next.error());
  }
  if (!fetched) upstream_height_ = std::max(upstream_height_, get_upstream().get_tip().finalized_height);
  std::vector<api::PublishedResult> results = TUVALO_TRY(std::move(fetched));
  ages_.add_report(get_upstream().get_tip(), poll_time_, archive_.get_progress().last_block->height);
  upstream_height_ = get_upstream().get_tip().finalized_height;
  std::vector<VerifiedResult> verified;
  uint64_t order_count = 0;
  for (api::PublishedResult& result : results) {
    const protocol::ResultCertificate& certificate = result.certificate;
    TUVALO_TRY(check_certificate(certificate));
    crypto::MerkleTree output_tree = api::build_output_tree(result.outputs);
    TUVALO_TRY(api::check_published_result(result, output_tree));
    order_count += certificate.header.order_count;
    verified.push_back({std::move(result), std::move(output_tree)});
    if (config_.max_body_bytes > 0 && order_count >= max_orders_per_poll) break;
  }
  return verified;
}

Follower::Attempt<std::vector<VerifiedResult>> Follower::read_archived_results(Height first, uint64_t count) {
  std::vector<VerifiedResult> verified;
  if (poll_time_ < archive_retry_time_) return verified;
  const auto results = TUVALO_TRY(segment_reader_.read_results(first));
  has_archive_miss_ = results.empty();
  for (const api::PublishedResult& result : results.first(std::min<uint64_t>(count, results.size()))) {
    TUVALO_TRY(get_committee(result.certificate.header.epoch));
    verified.push_back({result, api::build_output_tree(result.outputs)});
  }
  return verified;
}

// Returns no blocks if they are pruned. An upstream that has them becomes the current one.
Follower::Attempt<std::deque<protocol::FullBlock>> Follower::fetch_bodies(Height first, const BodyQueue& queue) {
  const uint64_t count = (queue.end_height - first).value;
  auto reply = get_upstream().get_full_blocks(first, count, queue.max_block_bytes);
  // Bodies that are damaged on every upstream that answers must not stop the observer.
  if (!reply && (failure_count_ < 2 * upstreams_.size() || config_.verifies_proofs))
    return tl::unexpected(reply.error());
  if (!reply) failure_count_ = 0;
  std::vector<protocol::FullBlock> bodies = std::move(reply).value_or(std::vector<protocol::FullBlock>());
  for (size_t offset = 1; queue.may_ask_others && bodies.empty() && offset < upstreams_.size(); ++offset) {
    const size_t index = (upstream_index_ + offset) % upstreams_.size();
    auto fetched = get_upstream(index).get_full_blocks(first, count, queue.max_block_bytes);
    if (!fetched) record_failure(index, fetched.error().message);
    if (fetched) bodies = std::move(*fetched);
    if (!bodies.empty()) upstream_index_ = index;
  }
  return std::deque(std::make_move_iterator(bodies.begin()), std::make_move_iterator(bodies.end()));
}

void Follower::fetch_witnesses(std::deque<protocol::FullBlock>& bodies) {
  std::vector<api::ApiClient*> sources{&get_upstream()};
  // Each witness has other holders, so the short timeout applies until every upstream has failed.
  const bool is_short = failure_count_ < upstreams_.size();
  for (api::ApiClient& upstream : upstreams_) {
    if (&upstream != &upstreams_[upstream_index_]) sources.push_back(&apply_timeouts(upstream, is_short));
  }
  for (const protocol::ValidatorInfo& validator : committee_->get_validators()) {
    const std::string url = "http://" + validator.addresses.http;
    if (!create_client_ || !config_.verifies_proofs ||
        std::ranges::count(upstreams_, url, &api::ApiClient::get_url) > 0)
      continue;
    if (!witness_clients_.contains(url)) witness_clients_.emplace(url, create_client_(url));
    sources.push_back(&apply_timeouts(witness_clients_.at(url), is_short));
  }
  counters_.upstream_error_count += witness_collector_.complete_blocks(poll_time_, bodies, sources);
}

bool Follower::should_await_witnesses(const BodyQueue& queue) {
  const protocol::FullBlock& body = queue.bodies.front();
  if (count_missing_witnesses(body) == 0) return false;
  if (body.block->height > awaited_height_) {
    awaited_height_ = std::max(queue.end_height - 1, get_upstream().get_tip().finalized_height);
    witness_deadline_ = poll_time_ + (config_.verifies_proofs ? verifying_witness_timeout : witness_timeout);
  }
  return poll_time_ < witness_deadline_;
}

bool Follower::needs_bodies(const protocol::Block& block, const protocol::Block& parent) const {
  return config_.max_body_bytes > 0 && block.payload.lane_tips != parent.payload.lane_tips;
}

Result<> Follower::check_body(const protocol::FullBlock& body, const protocol::ResultHeader& header,
                              const protocol::Block& parent) {
  TUVALO_TRY(check_bodies(body, header, parent));
  if (!config_.verifies_proofs) return {};
  if (const uint64_t order_count = count_missing_witnesses(body); order_count > 0) {
    witness_collector_.forget_failures();
    return make_error("verify_proofs needs the witnesses of {} orders at height {}, which no node has supplied",
                      order_count, header.height);
  }
  std::vector<std::pair<crypto::ProofStatement, crypto::Proof>> accepted;
  for (const auto& [batch, verdict] : body.batches) {
    for (size_t index = 0; index < batch->body.get_order_count(); ++index) {
      if (!std::ranges::binary_search(verdict.invalid_indexes, index))
        accepted.push_back(batch->body.get_public_proof(index));
    }
  }
  std::atomic<size_t> invalid_count = 0;
  pool_.run_for_each(accepted.size(), 16, [&](size_t index) {
    const auto& [statement, proof] = accepted[index];
    if (!crypto::verify_proof(statement, proof, config_.genesis.proof_iteration_count)) ++invalid_count;
  });
  if (invalid_count > 0) {
    return make_error("validators certified {} invalid proofs at height {}", invalid_count.load(), header.height);
  }
  counters_.verified_proof_count += accepted.size();
  return {};
}

Follower::Attempt<size_t> Follower::fetch_checkpoint() {
  const std::vector<VerifiedResult> results = TUVALO_TRY(fetch_results(config_.start_height, 1));
  if (results.empty()) return make_error("it does not have start_height {}", config_.start_height);
  const Result<crypto::MerkleAccumulator> history = get_upstream().get_history(config_.start_height);
  if (!history) return make_error("start_height needs an observer as upstream: {}", history.error().message);
  if (history->get_root() != results[0].result.certificate.header.history_root) {
    return make_error("the history of height {} does not match its root", config_.start_height);
  }
  TUVALO_TRY(archive_.start_from_checkpoint(results[0], *history, pool_));
  return 1;
}

// Without a reachable upstream, or with stored results, the observer follows from height 1.
bool Follower::should_start_at_head() const {
  return segment_reader_.has_archives() && !config_.verifies_proofs && poll_time_ < checkpoint_deadline_ &&
         !archive_.get_results().get_heights(storage::ResultPart::certificate).contains(1);
}

Follower::Attempt<size_t> Follower::fetch_newest_checkpoint() {
  checkpoint_deadline_ = std::min(checkpoint_deadline_, poll_time_ + checkpoint_timeout);
  Result<crypto::MerkleAccumulator> fetched = get_upstream().get_newest_history();
  // A short chain is copied sooner than an archive gets the checkpoint's group.
  if (const Height tip = get_upstream().get_tip().finalized_height; tip > Height(0) && segments::get_group(tip) == 0) {
    checkpoint_deadline_ = poll_time_;
    return 0;
  }
  const crypto::MerkleAccumulator history = TUVALO_TRY(std::move(fetched));
  const Height height(history.get_leaf_count() + 1);
  const std::vector<VerifiedResult> results = TUVALO_TRY(fetch_results(height, 1));
  if (results.empty()) return make_error("it does not have the checkpoint's height {}", height);
  if (history.get_root() != results[0].result.certificate.header.history_root)
    return make_error("the history of height {} does not match its root", height);
  TUVALO_TRY(archive_.start_from_checkpoint(results[0], history, pool_));
  spdlog::info("following from height {}; earlier heights come from the archives", height);
  return 1;
}

Follower::Attempt<bool> Follower::has_quorum(const protocol::ResultCertificate& certificate) {
  const protocol::CommitteePtr committee = TUVALO_TRY(get_committee(certificate.header.epoch));
  protocol::Stake stake;
  for (const protocol::ValidatorSignature& signature : certificate.signatures)
    stake += committee->get_stake(signature.signer);
  return committee->is_reached(protocol::Threshold::quorum, stake);
}

Follower::Attempt<std::optional<protocol::FullBlock>> Follower::load_body(BodyQueue& queue,
                                                                          const api::PublishedResult& result,
                                                                          const protocol::Block& parent) {
  const Height height = result.block->height;
  if (queue.bodies.empty() && needs_bodies(*result.block, parent)) {
    // The index is being rebuilt, or a crash came before its commit.
    if (queue.is_deferred || archive_.get_results().get_heights(storage::ResultPart::block).contains(height.value))
      return protocol::FullBlock{};
    queue.bodies = TUVALO_TRY(fetch_bodies(height, queue));
    queue.may_ask_others &= !queue.bodies.empty();
    if (queue.bodies.empty() && config_.verifies_proofs)
      return make_error("verify_proofs needs the bodies of height {}, which no upstream has supplied", height);
    fetch_witnesses(queue.bodies);
  }
  if (queue.bodies.empty()) return protocol::FullBlock{};
  if (should_await_witnesses(queue)) return std::nullopt;
  protocol::FullBlock body = std::move(queue.bodies.front());
  queue.bodies.pop_front();
  TUVALO_TRY(check_body(body, result.certificate.header, parent));
  return body;
}

Follower::Attempt<> Follower::record_stored_result(const api::PublishedResult& result) {
  counters_.order_count += result.certificate.header.order_count;
  counters_.output_count += result.outputs.size();
  if (result.public_result.withdrawal_hashes.empty() || TUVALO_TRY(has_quorum(result.certificate))) return {};
  heights_without_quorum_.push_back(result.block->height);
  if (heights_without_quorum_.size() > max_heights_without_quorum) heights_without_quorum_.pop_front();
  return {};
}

Follower::Attempt<size_t> Follower::fetch_next_heights() {
  const protocol::BlockPtr parent = archive_.get_progress().last_block;
  const Height first = parent->height + 1;
  if (first == Height(1) && config_.start_height > first) return fetch_checkpoint();
  if (first == Height(1) && should_start_at_head()) return fetch_newest_checkpoint();
  std::vector<VerifiedResult> results;
  if (!counters_.is_caught_up || failure_count_ >= upstreams_.size())
    results = TUVALO_TRY(read_archived_results(first, max_heights_per_poll));
  is_reading_archive_ = !results.empty();
  if (results.empty()) results = TUVALO_TRY(fetch_results(first, max_heights_per_poll));
  if (results.empty()) return 0;
  BodyQueue queue{.end_height = first + results.size(), .is_deferred = is_reading_archive_ && !config_.verifies_proofs};
  const protocol::Block* previous = parent.get();
  for (const auto& [result, output_tree] : results) {
    const size_t byte_count = api::compute_max_body_bytes(result.certificate.header, *result.block,
                                                          *std::exchange(previous, result.block.get()));
    queue.max_block_bytes = std::max(queue.max_block_bytes, byte_count);
  }
  auto next_body = load_body(queue, results[0].result, *parent);
  for (size_t index = 0; index < results.size(); ++index) {
    const api::PublishedResult& result = results[index].result;
    if (result.certificate.header.history_root != archive_.get_progress().history.get_root()) {
      return make_error("the certified result of height {} does not extend the stored chain", result.block->height);
    }
    const std::optional<protocol::FullBlock> body = TUVALO_TRY(next_body);
    if (!body) return index;
    StorageResult<> appended;
    run_both(
        pool_, [&] { appended = archive_.append_result(results[index], body->batches, pool_); },
        [&] {
          if (index + 1 < results.size()) next_body = load_body(queue, results[index + 1].result, *result.block);
        });
    TUVALO_TRY(appended);
    if (needs_bodies(*result.block, index == 0 ? *parent : *results[index - 1].result.block) &&
        (body->batches.empty() || count_missing_witnesses(*body) > 0)) {
      on_incomplete_height(result.block->height);
    }
    TUVALO_TRY(record_stored_result(result));
  }
  return results.size();
}

Follower::Attempt<> Follower::repair_archive() {
  const RangeSet epochs = archive_.get_results().get_heights(storage::ResultPart::epoch_proof);
  if (epochs.find_next_absent(1) <= archive_.get_progress().last_block->epoch.value) TUVALO_TRY(fetch_epoch_proofs());
  std::optional<Height> height = archive_.find_damaged_height(repair_height_);
  if (!height) height = archive_.find_damaged_height();
  if (height) {
    // A height that no upstream has must not hold up the later ones.
    repair_height_ = *height + 1;
    const uint64_t stored_count = (archive_.get_progress().last_block->height + 1 - *height).value;
    const uint64_t count = std::min(stored_count, max_heights_per_poll);
    Attempt<std::vector<VerifiedResult>> fetched = fetch_results(*height, count);
    std::vector<VerifiedResult> results;
    if (!fetched || fetched->empty()) results = TUVALO_TRY(read_archived_results(*height, count));
    const std::string source = results.empty() ? get_upstream().get_url() : "an archive";
    if (results.empty()) results = TUVALO_TRY(std::move(fetched));
    if (results.empty()) return make_error("it lacks height {}, which is damaged here", *height);
    for (const VerifiedResult& verified : results) {
      const Height repaired_height = verified.result.block->height;
      TUVALO_TRY(archive_.get_results().verify_height(repaired_height));
      const bool has_block =
          archive_.get_results().get_heights(storage::ResultPart::block).contains(repaired_height.value);
      TUVALO_TRY(archive_.put_absent_parts(verified));
      // Only the block's record held the locations of its bodies.
      if (!has_block && config_.max_body_bytes > 0) on_incomplete_height(repaired_height);
    }
    spdlog::warn("repaired the damaged result of height {} from {}", *height, source);
    ++counters_.repaired_height_count;
  }
  if (heights_without_quorum_.empty() || is_reading_archive_) return {};
  std::ranges::rotate(heights_without_quorum_, heights_without_quorum_.begin() + 1);
  const auto results = TUVALO_TRY(fetch_results(heights_without_quorum_.back(), 1));
  if (results.empty() || !TUVALO_TRY(has_quorum(results[0].result.certificate))) return {};
  heights_without_quorum_.pop_back();
  TUVALO_TRY(archive_.get_results().put_certificate(results[0].result.certificate));
  return {};
}

uint64_t Follower::get_stall_age_ms() const {
  return std::max(min_stall_age_ms, 4 * uint64_t{config_.genesis.block_interval_ms});
}

void Follower::select_next_upstream(Instant now) {
  upstream_index_ = (upstream_index_ + 1) % upstreams_.size();
  last_progress_time_ = now;
}

void Follower::record_failure(size_t upstream_index, const std::string& message) {
  ++counters_.upstream_error_count;
  if (std::exchange(last_errors_[upstream_index], message) != message)
    spdlog::warn("upstream {} failed: {}", upstreams_[upstream_index].get_url(), message);
}

Duration Follower::replace_failed_upstream(const std::string& message) {
  record_failure(upstream_index_, message);
  // Otherwise the next poll would wait for a paused node again.
  if (uses_short_timeout_) witness_collector_.record_failure(poll_time_, get_upstream().get_url());
  select_next_upstream(poll_time_);
  if (++failure_count_ < upstreams_.size()) return uses_short_timeout_ ? 0ms : retry_interval;
  long_timeout_end_time_ = poll_time_ + long_timeout_duration;
  if (uses_short_timeout_) return retry_interval;
  // With no upstream known to be ahead, an old block means a halt.
  const Height height = archive_.get_progress().last_block->height;
  counters_.is_caught_up = height > Height(0) && upstream_height_ <= height + max_live_lag_blocks;
  return retry_interval;
}

void Follower::review_last_poll(Instant now) {
  if (!poll_delay_) return;
  const Duration duration = now - poll_time_ - *poll_delay_;
  if (!polled_height_count_) {
    if (duration >= max_request_duration_)
      max_request_duration_ =
          std::min(2 * max_request_duration_, max_request_duration_factor * config_.upstream_timeout);
    return;
  }
  // An upstream with nothing new answers quickly over any link.
  if (*polled_height_count_ > 0 && duration < max_request_duration_ / 4)
    max_request_duration_ = std::max(max_request_duration_ / 2, config_.upstream_timeout);
  // An upstream that supplies heights more slowly than the chain makes them would keep the observer behind for ever.
  const Duration chain_duration = *polled_height_count_ * config_.genesis.block_interval_ms * Duration(1ms);
  if (*polled_height_count_ > 0 && duration > chain_duration + config_.upstream_timeout / 2) select_next_upstream(now);
}

Result<Duration> Follower::poll_upstream(Instant now) {
  review_last_poll(now);
  polled_height_count_.reset();
  poll_delay_ = TUVALO_TRY(run_poll(now));
  return *poll_delay_;
}

Result<Duration> Follower::run_poll(Instant now) {
  // An archive that times out takes a fifth of the follower's time at most.
  if (std::exchange(has_archive_miss_, false))
    archive_retry_time_ = now + std::max(archive_retry_interval, 4 * (now - poll_time_));
  poll_time_ = now;
  uses_short_timeout_ =
      create_client_ && upstreams_.size() > 1 && counters_.is_caught_up && now >= long_timeout_end_time_;
  Attempt<size_t> height_count = fetch_next_heights();
  const Height upstream_height = get_upstream().get_tip().finalized_height;
  if (now - last_sync_time_ >= sync_interval && (height_count || !height_count.error().is_fatal)) {
    last_sync_time_ = now;
    if (height_count) height_count = repair_archive().map([&] { return *height_count; });
    TUVALO_TRY(archive_.sync());
  }
  if (!height_count) {
    const Failure& failure = height_count.error();
    if (failure.is_fatal) return make_error("{}", failure.message);
    counters_.is_upstream_ahead = false;
    return replace_failed_upstream(failure.message);
  }
  failure_count_ = 0;
  polled_height_count_ = *height_count;
  const Height height = archive_.get_progress().last_block->height;
  counters_.is_caught_up =
      !is_reading_archive_ && height > Height(0) && upstream_height <= height + max_live_lag_blocks;
  if (is_reading_archive_ && *height_count > 0) return 0ms;
  if (*height_count > 0) last_errors_[upstream_index_].clear();
  // The observer would repeat the age of an upstream that lags or overstates it.
  const bool is_upstream_stale = counters_.is_caught_up && get_upstream().get_tip().age_ms > get_stall_age_ms();
  counters_.is_upstream_ahead = *height_count > 0 && !is_upstream_stale && upstream_height > height;
  if (*height_count > 0 && !is_upstream_stale) {
    last_progress_time_ = now;
  } else if (now - last_progress_time_ > max_upstream_idle_time) {
    select_next_upstream(now);
  }
  return *height_count > 0 && upstream_height > height ? 0ms : poll_interval;
}

}  // namespace tuvalo::observer
