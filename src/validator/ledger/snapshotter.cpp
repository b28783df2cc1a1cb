#include "ledger/snapshotter.hpp"

#include <spdlog/spdlog.h>

#include <atomic>

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

// As many as the store keeps.
constexpr size_t offered_snapshot_count = 2;
static_assert(offered_snapshot_count <= max_snapshot_offer_count);
// With a longer backlog a snapshot is skipped, so that a slow disk delays snapshots and not execution.
constexpr size_t max_snapshot_backlog_block_count = 128;

Hash compute_chunk_hash(ByteView chunk) { return crypto::compute_tagged_hash("tuvalo/snapshot-chunk", chunk); }

ManifestPtr read_manifest(Context& context, Height height) {
  const std::optional<Bytes> encoding = context.check_read(context.snapshots->get_manifest(height));
  if (!encoding) return nullptr;
  ManifestPtr manifest = decode<ManifestPtr>(*encoding).value_or(nullptr);
  return manifest != nullptr && manifest->version == SnapshotManifest::current_version ? manifest : nullptr;
}

Snapshotter::Snapshotter(Context& context) : context_(context) {
  for (const Height height : context_.snapshots->get_complete_heights()) {
    if (const ManifestPtr manifest = read_manifest(context_, height)) add_offer({height, manifest->hash});
  }
}

void Snapshotter::load(Height height, Origin origin, LoadHandler on_loaded) {
  const auto load_both_copies = [this, height, origin] {
    state_.reset();
    std::shared_ptr<Checkpoint> checkpoint = read_checkpoint(height, origin);
    if (checkpoint != nullptr) state_ = checkpoint->state;
    return std::pair(std::move(checkpoint), snapshot_bytes_);
  };
  context_.run_task(context_.runners.snapshot, load_both_copies,
                    [this, height, on_loaded = std::move(on_loaded)](auto result) {
                      if (result.first == nullptr) withdraw_offer(height);
                      context_.counters.snapshot_bytes = result.second;
                      on_loaded(std::move(result.first));
                    });
}

void Snapshotter::apply(const ExecutedBlock& block, bool is_outdated) {
  const bool is_taken =
      block.result->is_snapshot_height && !is_outdated && backlog_block_count_ <= max_snapshot_backlog_block_count;
  ++backlog_block_count_;
  auto work = [this, is_taken, opened = block.opened, settler_encoding = block.settler_encoding] {
    state_->apply(opened);
    std::optional<SnapshotOffer> offer;
    if (is_taken) {
      const auto written = write_snapshot(*opened->block, settler_encoding);
      // The store refuses a snapshot below two others, which happens while damaged ones are being replaced.
      if (!storage::has_error(written, storage::ErrorKind::missing) && context_.check_write(written)) offer = *written;
    }
    return std::pair(offer, snapshot_bytes_);
  };
  context_.run_task(context_.runners.snapshot, std::move(work), [this](const auto& result) {
    --backlog_block_count_;
    if (!result.first) return;
    add_offer(*result.first);
    ++context_.counters.taken_snapshot_count;
    context_.counters.snapshot_bytes = result.second;
  });
}

void Snapshotter::copy_state(std::function<void(SpeculativeState::StatePtr)> on_copied) {
  context_.run_task(
      context_.runners.snapshot, [this] { return std::make_shared<execution::State>(*state_); }, std::move(on_copied));
}

void Snapshotter::add_offer(const SnapshotOffer& offer) {
  withdraw_offer(offer.height);
  offers_.push_back(offer);
  std::ranges::sort(offers_, std::greater());
  if (offers_.size() > offered_snapshot_count) offers_.pop_back();
}

void Snapshotter::withdraw_offer(Height height) {
  std::erase_if(offers_, [&](const SnapshotOffer& offer) { return offer.height == height; });
}

void Snapshotter::remove_snapshots() {
  offers_.clear();
  const auto remove_all = [this] {
    return std::ranges::all_of(context_.snapshots->get_complete_heights(), [&](Height height) {
      return context_.check_write(context_.snapshots->remove_snapshot(height));
    });
  };
  // One that was being written is offered before this handler runs.
  context_.run_task(context_.runners.snapshot, remove_all, [this](bool /*is_removed*/) { offers_.clear(); });
}

std::shared_ptr<Checkpoint> Snapshotter::read_checkpoint(Height height, Origin origin) {
  if (height == Height(0)) {
    const ChainId chain_id = context_.genesis.compute_chain_id();
    return std::make_shared<Checkpoint>(Checkpoint{make_genesis_block(chain_id), execution::Settler(chain_id),
                                                   execution::State::create(context_.genesis).value()});
  }
  const ManifestPtr manifest = read_manifest(context_, height);
  if (manifest == nullptr) return nullptr;

  const size_t chunk_bytes = manifest->chunk_bytes;
  const size_t chunk_count = manifest->chunk_hashes.size();
  const auto encoding = std::make_unique_for_overwrite<uint8_t[]>(chunk_count * chunk_bytes);
  std::atomic<size_t> byte_count = 0;
  std::atomic<size_t> valid_count = 0;
  context_.runners.compute.run_parallel(chunk_count, 1, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      const std::optional<Bytes> chunk = context_.check_read(context_.snapshots->get_chunk(height, index));
      if (!chunk || chunk->size() > chunk_bytes || compute_chunk_hash(*chunk) != manifest->chunk_hashes[index]) return;
      std::ranges::copy(*chunk, &encoding[index * chunk_bytes]);
      byte_count += chunk->size();
      ++valid_count;
    }
  });
  if (valid_count != chunk_count) {
    spdlog::warn("the snapshot of height {} has missing or damaged chunks", height);
    return nullptr;
  }
  auto checkpoint = decode<std::shared_ptr<Checkpoint>>({encoding.get(), byte_count.load()});
  if (!checkpoint) {
    const Error error{fmt::format("the snapshot of height {} was written by an incompatible version: {}", height,
                                  checkpoint.error().message)};
    // Downloading it again would change nothing.
    if (origin == Origin::peers) context_.report_fatal_error(error);
    spdlog::error("{}", error.message);
    return nullptr;
  }
  snapshot_bytes_ = byte_count;
  return *checkpoint;
}

storage::StorageResult<SnapshotOffer> Snapshotter::write_snapshot(const Hashed<Block>& block,
                                                                  ByteView settler_encoding) {
  Bytes encoding;
  encoding.reserve(snapshot_bytes_ + snapshot_bytes_ / 8);
  // The encoding of a Checkpoint.
  Encoder encoder(encoding);
  encoder.write(block);
  encoder.write_bytes(settler_encoding);
  encoder.write(*state_);
  snapshot_bytes_ = encoding.size();

  SnapshotManifest manifest{
      .height = block.height, .block_hash = block.hash, .chunk_bytes = context_.options.snapshot_chunk_bytes};
  const size_t chunk_bytes = manifest.chunk_bytes;
  for (size_t offset = 0; offset < encoding.size(); offset += chunk_bytes) {
    const ByteView chunk = ByteView(encoding).subspan(offset, std::min(chunk_bytes, encoding.size() - offset));
    TUVALO_TRY(context_.snapshots->put_chunk(block.height, manifest.chunk_hashes.size(), chunk));
    manifest.chunk_hashes.push_back(compute_chunk_hash(chunk));
  }
  // No height below a snapshot is executed again, so its history must be durable first. Otherwise a power loss on all
  // validators would leave a gap that nobody can fill.
  TUVALO_TRY(context_.log->sync());
  TUVALO_TRY(context_.results->sync());
  TUVALO_TRY(context_.snapshots->commit(block.height, manifest.chunk_hashes.size(), encode(manifest)));
  spdlog::debug("took the snapshot of height {}: {} bytes", block.height, encoding.size());
  return SnapshotOffer{block.height, compute_hash(manifest)};
}

}  // namespace tuvalo::ledger
