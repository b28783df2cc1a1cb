#include "ledger/snapshot_fetcher.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

void SnapshotFetcher::start(const SnapshotOffer& offer) {
  spdlog::info("downloading the snapshot of height {}", offer.height);
  download_ = std::make_shared<SnapshotDownload>(offer, context_.peers);
  advance();
}

void SnapshotFetcher::on_tick(std::optional<Height> executed_height) {
  if (!is_active() || is_committing_) return;
  const SnapshotOffer offer = download_->get_offer();
  const bool is_needed = offer.height > executed_height;
  const Committee& committee = context_.committees.get_newest();
  const bool is_served = download_->has_honest_source(committee) ||
                         std::ranges::count(context_.peers.get_trusted_snapshots(committee), offer) > 0;
  if (is_needed && is_served) return advance();
  spdlog::info("abandoning the snapshot of height {}: {}", offer.height,
               is_needed ? "too few peers still serve it" : "execution has reached it");
  download_ = nullptr;
}

void SnapshotFetcher::on_manifest(ValidatorIndex peer, const ManifestReply& reply) {
  if (!is_active() || !download_->on_manifest(peer, reply, context_.clock.get_now())) return;
  context_.run_task(
      context_.runners.snapshot, [this, manifest = download_->get_manifest()] { return prepare_store(*manifest); },
      [this, download = download_](const std::vector<uint32_t>& indexes) {
        download->on_resumed(indexes);
        advance();
      });
}

void SnapshotFetcher::on_chunk(ValidatorIndex peer, ChunkReply reply) {
  if (!is_active()) return;
  if (download_->on_chunk(peer, reply, context_.clock.get_now())) {
    const uint32_t index = reply.request.index;
    auto store_chunk = [this, index, manifest = download_->get_manifest(), chunk = std::move(reply.chunk)] {
      return compute_chunk_hash(chunk) == manifest->chunk_hashes[index] &&
             context_.check_write(context_.snapshots->put_chunk(manifest->height, index, chunk));
    };
    context_.run_task(context_.runners.snapshot, std::move(store_chunk),
                      [=, this, download = download_](bool is_stored) {
                        if (!is_stored)
                          spdlog::warn("snapshot chunk {} from validator {} is invalid or was not stored", index, peer);
                        download->on_chunk_checked(peer, index, is_stored, context_.clock.get_now());
                        advance();
                      });
  }
  advance();
}

std::vector<uint32_t> SnapshotFetcher::prepare_store(const SnapshotManifest& manifest) const {
  // A higher one can only be damaged, and it would supersede this one.
  for (const Height height : context_.snapshots->get_complete_heights()) {
    if (height > manifest.height) context_.check_write(context_.snapshots->remove_snapshot(height));
  }
  std::vector<uint32_t> indexes = context_.snapshots->get_chunk_indexes(manifest.height);
  std::erase_if(indexes, [&](uint32_t index) {
    if (index >= manifest.chunk_hashes.size()) return true;
    const std::optional<Bytes> chunk = context_.check_read(context_.snapshots->get_chunk(manifest.height, index));
    return !chunk || compute_chunk_hash(*chunk) != manifest.chunk_hashes[index];
  });
  return indexes;
}

void SnapshotFetcher::advance() {
  if (!is_active() || is_committing_) return;
  if (!download_->is_complete()) {
    Outbox outbox;
    download_->request_missing(context_.clock.get_now(), outbox);
    return context_.send_messages(std::move(outbox));
  }
  is_committing_ = true;
  const auto commit = [this, manifest = download_->get_manifest()] {
    const Bytes encoding = read_chunks(context_, *manifest);
    if (encoding.empty()) return false;
    // It must not supersede a snapshot that loads, and downloading it again would change nothing.
    if (const auto decoded = decode_checkpoint(encoding, manifest->height); !decoded) {
      context_.report_fatal_error(decoded.error());
      return false;
    }
    const auto committed =
        context_.snapshots->commit(manifest->height, manifest->chunk_hashes.size(), encode(manifest));
    return !storage::has_error(committed, storage::ErrorKind::missing) && context_.check_write(committed);
  };
  context_.run_task(context_.runners.snapshot, commit, [this](bool is_committed) {
    is_committing_ = false;
    const SnapshotOffer offer = std::exchange(download_, nullptr)->get_offer();
    if (!is_committed) return;
    spdlog::info("downloaded the snapshot of height {}", offer.height);
    ++context_.counters.downloaded_snapshot_count;
    on_stored_(offer);
  });
}

}  // namespace tuvalo::ledger
