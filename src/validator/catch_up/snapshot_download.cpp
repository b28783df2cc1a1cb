#include "catch_up/snapshot_download.hpp"

namespace tuvalo::catch_up {

using namespace protocol;

constexpr uint64_t manifest_item = UINT64_MAX;
// Bounds the chunks in memory when the disk is slower than the network.
constexpr size_t max_unstored_chunk_count = 96;

void SnapshotDownload::request_missing(Instant now, Outbox& outbox) {
  std::vector<uint64_t> items;
  if (manifest_ == nullptr) items.push_back(manifest_item);
  for (size_t index = 0; index < chunks_.size() && items.size() + checking_count_ < max_unstored_chunk_count; ++index) {
    if (chunks_[index] == ChunkState::missing) items.push_back(index);
  }
  const auto has_item = [&](ValidatorIndex peer, uint64_t) { return is_source(peer); };
  for (const auto [peer, item] : scheduler_.schedule(items, peers_.get_peers(), has_item, now, peers_.get_links())) {
    if (item == manifest_item) {
      outbox.push_back({peer, ManifestRequest{offer_.height}});
    } else {
      serving_peers_.insert(peer);
      outbox.push_back({peer, ChunkRequest{offer_.height, static_cast<uint32_t>(item)}});
    }
  }
}

bool SnapshotDownload::is_source(ValidatorIndex peer) const {
  return peers_.has_snapshot(peer, offer_) || serving_peers_.contains(peer);
}

bool SnapshotDownload::has_honest_source(const Committee& committee) const {
  Stake stake;
  for (const ValidatorIndex peer : peers_.get_peers()) {
    if (is_source(peer)) stake += committee.get_stake(peer);
  }
  return committee.is_reached(Threshold::one_honest, stake);
}

bool SnapshotDownload::on_manifest(ValidatorIndex peer, const ManifestReply& reply, Instant now) {
  const ScheduledRequest request{peer, manifest_item};
  if (reply.height != offer_.height || !scheduler_.is_awaited(request)) return false;
  if (!reply.manifest || (*reply.manifest)->hash != offer_.manifest_hash) {
    scheduler_.finish(request, reply.manifest ? RequestOutcome::failed : RequestOutcome::unavailable, now);
    return false;
  }
  scheduler_.finish(request, RequestOutcome::succeeded, now);
  return std::exchange(manifest_, *reply.manifest) == nullptr;
}

void SnapshotDownload::on_resumed(std::span<const uint32_t> stored_indexes) {
  chunks_.assign(manifest_->chunk_hashes.size(), ChunkState::missing);
  for (const uint32_t index : stored_indexes) chunks_[index] = ChunkState::stored;
  stored_count_ = stored_indexes.size();
}

bool SnapshotDownload::on_chunk(ValidatorIndex peer, const ChunkReply& reply, Instant now) {
  const ScheduledRequest request{peer, reply.request.index};
  if (reply.request.height != offer_.height) return false;
  if (reply.chunk.empty()) serving_peers_.erase(peer);
  const bool is_awaited = scheduler_.is_awaited(request);
  scheduler_.finish(request, reply.chunk.empty() ? RequestOutcome::unavailable : RequestOutcome::succeeded, now);
  if (!is_awaited || reply.chunk.empty() || chunks_[reply.request.index] != ChunkState::missing) return false;
  chunks_[reply.request.index] = ChunkState::checking;
  ++checking_count_;
  return true;
}

void SnapshotDownload::on_chunk_checked(ValidatorIndex peer, uint32_t index, bool is_valid, Instant now) {
  --checking_count_;
  chunks_[index] = is_valid ? ChunkState::stored : ChunkState::missing;
  if (is_valid) {
    ++stored_count_;
  } else {
    scheduler_.penalize(peer, now);
  }
}

}  // namespace tuvalo::catch_up
