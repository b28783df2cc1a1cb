#include "observer/witness_collector.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::observer {
namespace {

constexpr Duration min_backoff = 8s;
constexpr Duration max_backoff = 5min;
constexpr uint32_t range_batch_count = 64;

std::vector<api::BatchRange> list_lacking_batches(const std::deque<protocol::FullBlock>& blocks) {
  std::vector<api::BatchRange> ranges;
  for (const auto& [block, batches] : blocks) {
    for (uint32_t index = 0; index < batches.size(); ++index) {
      if (!lacks_witnesses(*batches[index].batch)) continue;
      if (ranges.empty() || ranges.back().height != block->height ||
          index >= ranges.back().first_index + range_batch_count)
        ranges.push_back({block->height, index});
      ranges.back().mask |= uint64_t{1} << (index - ranges.back().first_index);
    }
  }
  return ranges;
}

// Returns the bytes attached.
size_t attach_witnesses(std::deque<protocol::FullBlock>& blocks, const std::vector<protocol::Witnesses>& received) {
  std::map<protocol::Hash, const protocol::Witnesses*> by_hash;
  for (const protocol::Witnesses& witnesses : received) by_hash.emplace(witnesses.hash.value(), &witnesses);
  size_t byte_count = 0;
  for (protocol::FullBlock& block : blocks) {
    for (auto& [batch, verdict] : block.batches) {
      const auto found = lacks_witnesses(*batch) ? by_hash.find(batch->header.body.witness_hash) : by_hash.end();
      if (found == by_hash.end() || !found->second->matches_digest(batch->header.body)) continue;
      auto completed = std::make_shared<protocol::Batch>(*batch);
      completed->body.orders.witnesses = found->second->items;
      batch = std::move(completed);
      byte_count += found->second->get_byte_count();
    }
  }
  return byte_count;
}

}  // namespace

uint64_t count_missing_witnesses(const protocol::FullBlock& block) {
  uint64_t order_count = 0;
  for (const auto& [batch, verdict] : block.batches)
    order_count += lacks_witnesses(*batch) ? batch->body.get_order_count() : 0;
  return order_count;
}

Result<> fetch_lacking_witnesses(std::deque<protocol::FullBlock>& blocks, api::ApiClient& source) {
  std::vector<api::BatchRange> ranges = list_lacking_batches(blocks);
  for (size_t offset = 0; offset < ranges.size();) {
    const auto requested =
        std::span(ranges).subspan(offset, std::min(ranges.size() - offset, api::max_batch_range_count));
    offset += requested.size();
    if (attach_witnesses(blocks, TUVALO_TRY(source.get_witnesses(requested))) < api::max_range_bytes) continue;
    // The reply was cut short.
    ranges = list_lacking_batches(blocks);
    offset = 0;
  }
  return {};
}

void WitnessCollector::record_failure(Instant now, const std::string& url) {
  Backoff& backoff = backoffs_[url];
  if (now < backoff.end_time) return;
  backoff.duration = std::clamp(2 * backoff.duration, min_backoff, max_backoff);
  backoff.end_time = now + backoff.duration;
}

size_t WitnessCollector::complete_blocks(Instant now, std::deque<protocol::FullBlock>& blocks,
                                         std::span<api::ApiClient* const> sources) {
  size_t failure_count = 0;
  for (api::ApiClient* source : sources) {
    if (now < backoffs_[source->get_url()].end_time && source != sources.front()) continue;
    if (list_lacking_batches(blocks).empty()) break;
    if (const Result<> fetched = fetch_lacking_witnesses(blocks, *source); fetched) {
      backoffs_.erase(source->get_url());
    } else {
      spdlog::warn("cannot fetch witnesses from {}: {}", source->get_url(), fetched.error().message);
      record_failure(now, source->get_url());
      ++failure_count;
    }
  }
  return failure_count;
}

}  // namespace tuvalo::observer
