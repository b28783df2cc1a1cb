#include "promises/stream_gaps.hpp"

#include "protocol/limits.hpp"

namespace tuvalo::promises {

using namespace protocol;

namespace {

// Of the first action that waits for its predecessors, which a named cancel does not.
std::optional<uint64_t> find_first_ordered_sequence(const crypto::BundleView& bundle) {
  thread_local std::vector<BundledAction> actions;
  if (!decode_bundle(bundle, actions)) return std::nullopt;
  for (const BundledAction& bundled : actions) {
    const auto* body = std::get_if<AccountAction>(&bundled.action.body);
    if (body != nullptr && body->stream.sequence != 0 && !is_named_cancel(body->operation))
      return body->stream.sequence;
  }
  return std::nullopt;
}

}  // namespace

void GapTable::add_gap(const execution::StreamGap& gap, Height height) {
  Gap& highest = streams_[gap.signer][{gap.stream_id, gap.account}];
  highest = {std::max(highest.end_sequence, gap.end_sequence), height};
}

void GapTable::erase_before(Height height) {
  for (auto& [signer, streams] : streams_)
    std::erase_if(streams, [&](const auto& entry) { return entry.second.height < height; });
  erase_if(streams_, [](const auto& entry) { return entry.second.empty(); });
}

bool GapTable::contains(const crypto::SignedBundle& bundle) const {
  const auto streams = streams_.find(bundle.signer);
  if (streams == streams_.end()) return false;
  const BundleHeader header = decode_bundle_header(bundle.header);
  const auto gap = streams->second.find({header.stream_id, header.account});
  if (gap == streams->second.end() || header.first_sequence >= gap->second.end_sequence) return false;
  const std::optional<uint64_t> sequence = find_first_ordered_sequence(bundle.get_view());
  return sequence && *sequence < gap->second.end_sequence;
}

GapTablePtr find_possible_gaps(std::span<const VerifiedBatch> batches, const execution::KeyRing& keys) {
  auto gaps = std::make_shared<GapTable>();
  for (const auto& [batch, verdict] : batches) {
    const Epoch key_epoch(batch->body.orders.entries.key_epoch);
    if (batch->body.get_order_count() == 0 || !execution::uses_key(*batch, key_epoch)) continue;
    const execution::EpochKeyPtr key = keys.find_key(key_epoch);
    if (!key) return nullptr;
    const crypto::OpenedBundles opened = crypto::open_bundles(key->get_secret(), batch->body.orders.entries);
    for (const crypto::OpenedBundle& bundle : opened.bundles) {
      // A named cancel skips only what its client has given up.
      const std::optional<uint64_t> sequence = find_first_ordered_sequence(opened.get_view(bundle));
      if (!sequence) continue;
      // No gap opens inside a bundle, and a second copy of it must not count as overtaken by the first.
      const BundleHeader header = decode_bundle_header(bundle.entry.header);
      gaps->add_gap({header.account, bundle.entry.signer, header.stream_id, *sequence});
    }
  }
  return gaps;
}

void StreamGaps::add_executed_block(Height height, std::span<const execution::StreamGap> gaps) {
  if (height > executed_height_ + 1) missing_height_ = height - 1;
  add_gaps(height, gaps);
  // An action has expired max_expiry_blocks after a later one reached a block.
  if (height.value % max_expiry_blocks == 0) executed_gaps_.erase_before(height - max_expiry_blocks);
}

void StreamGaps::set_unexecuted_block(Height height, GapTablePtr gaps) {
  unexecuted_gaps_.erase(height);
  if (gaps) unexecuted_gaps_.emplace(height, std::move(gaps));
  update_covered_height();
}

void StreamGaps::load_state(Height height, std::span<const execution::StreamGap> gaps) {
  loaded_height_ = std::max(loaded_height_, height);
  add_gaps(height, gaps);
}

void StreamGaps::add_gaps(Height height, std::span<const execution::StreamGap> gaps) {
  executed_height_ = std::max(executed_height_, height);
  for (const execution::StreamGap& gap : gaps) executed_gaps_.add_gap(gap, executed_height_);
  update_covered_height();
}

void StreamGaps::update_covered_height() {
  unexecuted_gaps_.erase(unexecuted_gaps_.begin(), unexecuted_gaps_.upper_bound(executed_height_));
  covered_height_ = missing_height_ <= loaded_height_ ? executed_height_ : loaded_height_;
  while (unexecuted_gaps_.contains(covered_height_ + 1)) ++covered_height_;
}

bool StreamGaps::is_overtaken(const crypto::SignedBundle& bundle) const {
  return executed_gaps_.contains(bundle) ||
         std::ranges::any_of(unexecuted_gaps_, [&](const auto& entry) { return entry.second->contains(bundle); });
}

}  // namespace tuvalo::promises
