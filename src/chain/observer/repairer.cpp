#include "observer/repairer.hpp"

#include <spdlog/spdlog.h>

#include "observer/follower.hpp"

namespace tuvalo::observer {
namespace {

using protocol::FullBlock;
using protocol::Height;
using storage::ErrorKind;

constexpr Duration scrub_interval = 1s;
constexpr Duration repair_interval = 250ms;
constexpr Duration min_body_pass_interval = 10s;
// Per scrub.
constexpr uint64_t max_scrubbed_height_count = 256;
constexpr uint64_t max_scrubbed_item_count = 50'000;  // outputs, and again orders
// Per repair_next().
constexpr size_t max_repaired_height_count = 64;
constexpr size_t max_unrepaired_height_count = 16;

bool has_bodies(const FullBlock& block, const protocol::ResultHeader& header) {
  return block.compute_verdict_hash() == header.verdict_hash;
}

// The block with its readable witnesses, or without batches if one of those is unreadable.
StorageResult<FullBlock> read_bodies(const Archive& archive, const storage::StoredBlock& stored) {
  FullBlock block{stored.block};
  const auto encodings = storage::read_encoded_batches(stored, archive.get_log());
  if (has_error(encodings, ErrorKind::fatal)) return tl::unexpected(encodings.error());
  for (uint32_t index = 0; encodings && index < encodings->size(); ++index) {
    Result<protocol::Batch> batch = decode<protocol::Batch>((*encodings)[index]);
    if (!batch) return FullBlock{stored.block};
    if (const auto location = stored.witness_locations.find(index); location != stored.witness_locations.end()) {
      const auto witnesses = archive.get_log().read_witnesses(location->second);
      if (witnesses && (*witnesses)->matches_digest(batch->header.body))
        batch->body.orders.witnesses = (*witnesses)->items;
    }
    block.batches.push_back({std::make_shared<const protocol::Batch>(std::move(*batch)), stored.verdicts[index]});
  }
  return block;
}

// A missing segment was pruned if the log is near its cap, and lost otherwise.
bool is_pruned(const storage::StoredBlock& stored, const storage::BatchLog& log, uint64_t max_body_bytes) {
  return log.get_size_bytes() >= max_body_bytes / 4 * 3 &&
         std::ranges::any_of(stored.locations, [&](const auto& location) {
           return has_error(log.read_encoded_batch(location), ErrorKind::missing);
         });
}

}  // namespace

Repairer::Repairer(const ObserverConfig& config, std::vector<api::ApiClient> upstreams, Archive& archive,
                   FollowerCounters& counters)
    : config_(config), archive_(archive), counters_(counters) {
  for (api::ApiClient& client : upstreams) sources_.push_back({std::move(client)});
}

void Repairer::add_incomplete_height(Height height) {
  const std::lock_guard lock(mutex_);
  added_heights_.push_back(height);
}

StorageResult<Duration> Repairer::repair_next(Instant now) {
  {
    const std::lock_guard lock(mutex_);
    for (const Height height : std::exchange(added_heights_, {})) {
      for (RangeSet* heights : {&due_heights_, &incomplete_heights_, &uncounted_heights_})
        heights->insert(height.value);
    }
  }
  if (now >= scrub_at_) {
    scrub_at_ = now + scrub_interval;
    TUVALO_TRY(scrub_results());
    if (config_.max_body_bytes > 0) TUVALO_TRY(scrub_bodies(now));
  }
  // It waits for the follower to repair a result that it cannot read.
  const StorageResult<bool> is_rebuilding = archive_.rebuild_history();
  if (has_error(is_rebuilding, ErrorKind::fatal)) return tl::unexpected(is_rebuilding.error());
  probe_sources();
  size_t repaired_count = 0;
  size_t unrepaired_count = 0;
  while (repaired_count < max_repaired_height_count && unrepaired_count < max_unrepaired_height_count) {
    // Validators prune old bodies, so the newest are the likeliest to be found.
    const std::optional<uint64_t> height = due_heights_.get_last();
    if (!height) break;
    due_heights_.erase(*height, *height);
    incomplete_heights_.erase(*height, *height);
    const StorageResult<bool> is_repaired = repair_height(Height(*height));
    if (has_error(is_repaired, ErrorKind::fatal)) return tl::unexpected(is_repaired.error());
    ++(is_repaired.value_or(false) ? repaired_count : unrepaired_count);
  }
  uint64_t height_count = 0;
  for (const auto& [first, last] : incomplete_heights_.get_ranges()) height_count += last - first + 1;
  incomplete_height_count_ = height_count;
  return repaired_count == max_repaired_height_count || is_rebuilding.value_or(false) ? 0ms : repair_interval;
}

// The follower fetches what this finds.
StorageResult<> Repairer::scrub_results() {
  const storage::ResultStore& results = archive_.get_results();
  TUVALO_TRY(archive_.probe_files());
  const Progress progress = archive_.get_progress();
  scrub_epoch_ = scrub_epoch_ < progress.last_block->epoch ? scrub_epoch_ + 1 : protocol::Epoch(1);
  std::ignore = results.get_epoch_proof(scrub_epoch_);
  if (result_scrub_height_ < progress.first_height) result_scrub_height_ = progress.last_block->height;
  uint64_t output_count = 0;
  for (uint64_t count = 0; count < max_scrubbed_height_count && output_count < max_scrubbed_item_count &&
                           result_scrub_height_ >= progress.first_height;
       ++count, --result_scrub_height_.value) {
    if (const auto certificate = results.get_certificate(result_scrub_height_))
      output_count += certificate->header.output_count;
    TUVALO_TRY(results.verify_height(result_scrub_height_));
  }
  return {};
}

StorageResult<> Repairer::scrub_bodies(Instant now) {
  const Progress progress = archive_.get_progress();
  if (body_scrub_height_ < progress.first_height) {
    // Otherwise the next pass would put newer heights ahead of the oldest ones for ever.
    if (now < body_pass_at_ || due_heights_.get_first().value_or(UINT64_MAX) <= body_pass_height_.value) return {};
    body_pass_at_ = now + min_body_pass_interval;
    body_pass_height_ = body_scrub_height_ = progress.last_block->height;
  }
  uint64_t order_count = 0;
  for (uint64_t count = 0; count < max_scrubbed_height_count && order_count < max_scrubbed_item_count &&
                           body_scrub_height_ >= progress.first_height;
       ++count, --body_scrub_height_.value) {
    const auto stored = archive_.get_results().get_block(body_scrub_height_);
    const auto certificate = archive_.get_results().get_certificate(body_scrub_height_);
    if (!stored || !certificate) continue;
    const FullBlock block = TUVALO_TRY(read_bodies(archive_, *stored));
    order_count += certificate->header.order_count;
    if (!block.batches.empty()) lowest_body_height_ = std::min(lowest_body_height_, body_scrub_height_);
    if (has_bodies(block, certificate->header) && count_missing_witnesses(block) == 0) continue;
    if (is_pruned(*stored, archive_.get_log(), config_.max_body_bytes)) {
      lowest_body_height_ = std::exchange(body_scrub_height_, {});
      break;
    }
    for (RangeSet* heights : {&due_heights_, &incomplete_heights_}) heights->insert(body_scrub_height_.value);
  }
  return {};
}

void Repairer::probe_sources() {
  for (Source& source : sources_) {
    if (!source.unanswered_heights.get_first()) continue;
    const auto reply = source.client.get_results(archive_.get_progress().last_block->height, 1, false);
    if (!reply) {
      record_failure(source, reply.error());
      continue;
    }
    source.is_failing = false;
    const uint64_t tip_height = source.client.get_tip().finalized_height.value;
    for (const auto& [first, last] : source.unanswered_heights.get_ranges()) {
      for (uint64_t height = first; height <= std::min(last, tip_height); ++height) due_heights_.insert(height);
    }
    source.unanswered_heights.erase(0, tip_height);
  }
}

void Repairer::record_failure(Source& source, const Error& error) {
  if (std::exchange(source.is_failing, true)) return;
  ++counters_.upstream_error_count;
  spdlog::warn("upstream {} failed: {}", source.client.get_url(), error.message);
}

Result<> Repairer::fetch_lacking(Source& source, FullBlock& block, const protocol::ResultHeader& header,
                                 const protocol::Block& parent) {
  if (!has_bodies(block, header)) {
    std::vector<FullBlock> fetched = TUVALO_TRY(
        source.client.get_full_blocks(header.height, 1, api::compute_max_body_bytes(header, *block.block, parent)));
    if (fetched.empty()) return {};
    TUVALO_TRY(check_bodies(fetched.front(), header, parent));
    block = std::move(fetched.front());
  }
  std::deque blocks{block};
  Result<> fetched = fetch_lacking_witnesses(blocks, source.client);
  block = std::move(blocks.front());
  return fetched;
}

bool Repairer::complete_from(Source& source, FullBlock& block, const protocol::ResultHeader& header,
                             const protocol::Block& parent) {
  if (source.is_failing) return false;
  const Result<> fetched = fetch_lacking(source, block, header, parent);
  if (!fetched) {
    record_failure(source, fetched.error());
    // If only its copy of this height is bad, asking again at once would hold up every lower height.
    source.is_failing = !source.client.get_results(archive_.get_progress().last_block->height, 1, false);
  }
  return !source.is_failing && source.client.get_tip().finalized_height >= header.height;
}

StorageResult<bool> Repairer::repair_height(Height height) {
  const storage::ResultStore& results = archive_.get_results();
  const storage::StoredBlock stored = TUVALO_TRY(results.get_block(height));
  const protocol::ResultHeader header = TUVALO_TRY(results.get_certificate(height)).header;
  const protocol::BlockPtr parent = height == Height(1) ? protocol::make_genesis_block(archive_.get_progress().chain_id)
                                                        : TUVALO_TRY(results.get_block(height - 1)).block;
  if (is_pruned(stored, archive_.get_log(), config_.max_body_bytes)) return false;
  // The log prunes in the order of writing, from half of its cap on, so older bodies than it holds would evict newer
  // ones.
  const bool is_older =
      stored.locations.empty() && height < lowest_body_height_ && !uncounted_heights_.contains(height.value);
  if (is_older && archive_.get_log().get_size_bytes() >= config_.max_body_bytes / 8 * 3) return false;
  FullBlock block = TUVALO_TRY(read_bodies(archive_, stored));
  const auto count_lacking = [&] { return has_bodies(block, header) ? count_missing_witnesses(block) : UINT64_MAX; };
  const uint64_t old_count = count_lacking();
  std::vector<Source*> silent_sources;
  for (Source& source : sources_) {
    if (count_lacking() > 0 && !complete_from(source, block, header, *parent)) silent_sources.push_back(&source);
  }
  if (count_lacking() > 0 && !silent_sources.empty()) {
    incomplete_heights_.insert(height.value);
    for (Source* source : silent_sources) source->unanswered_heights.insert(height.value);
  } else if (uncounted_heights_.contains(height.value)) {
    uncounted_heights_.erase(height.value, height.value);
    counters_.missing_body_count += !has_bodies(block, header);
    counters_.missing_witness_count += count_missing_witnesses(block);
  }
  if (count_lacking() == old_count) return false;
  TUVALO_TRY(archive_.put_bodies(block));
  return true;
}

}  // namespace tuvalo::observer
