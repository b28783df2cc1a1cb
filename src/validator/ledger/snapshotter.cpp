#include "ledger/snapshotter.hpp"

#include <spdlog/spdlog.h>

#include <atomic>

#include "protocol/heartbeat.hpp"
#include "storage/format.hpp"
#include "storage/padding.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

// As many as the store keeps.
constexpr size_t offered_snapshot_count = 2;
static_assert(offered_snapshot_count <= max_snapshot_offer_count);
// Past either backlog a snapshot is skipped, so that a slow core or disk delays snapshots and not execution.
constexpr size_t max_snapshot_backlog_block_count = 128;
constexpr size_t max_unwritten_snapshot_count = 2;
// About 6,700 resting orders.
constexpr size_t snapshot_padding_bytes = 256 << 10;
constexpr std::string_view hash_file_name = "snapshot-hashes";

Hash compute_chunk_hash(ByteView chunk) { return crypto::compute_tagged_hash("tuvalo/snapshot-chunk", chunk); }

ManifestPtr read_manifest(Context& context, Height height) {
  const std::optional<Bytes> encoding = context.check_read(context.snapshots->get_manifest(height));
  if (!encoding) return nullptr;
  ManifestPtr manifest = decode<ManifestPtr>(*encoding).value_or(nullptr);
  return manifest != nullptr && manifest->version == SnapshotManifest::current_version ? manifest : nullptr;
}

Bytes read_chunks(Context& context, const SnapshotManifest& manifest) {
  const size_t chunk_bytes = manifest.chunk_bytes;
  const size_t chunk_count = manifest.chunk_hashes.size();
  Bytes encoding(chunk_count * chunk_bytes);
  std::atomic<size_t> byte_count = 0;
  std::atomic<size_t> valid_count = 0;
  context.runners.compute.run_parallel(chunk_count, 1, [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) {
      const std::optional<Bytes> chunk = context.check_read(context.snapshots->get_chunk(manifest.height, index));
      if (!chunk || chunk->size() > chunk_bytes || compute_chunk_hash(*chunk) != manifest.chunk_hashes[index]) return;
      std::ranges::copy(*chunk, &encoding[index * chunk_bytes]);
      byte_count += chunk->size();
      ++valid_count;
    }
  });
  if (valid_count != chunk_count) {
    spdlog::warn("the snapshot of height {} has missing or damaged chunks", manifest.height);
    return {};
  }
  encoding.resize(byte_count);
  return encoding;
}

Result<std::shared_ptr<Checkpoint>> decode_checkpoint(ByteView encoding, Height height) {
  Decoder decoder(encoding);
  auto checkpoint = decoder.read<std::shared_ptr<Checkpoint>>();
  if (std::ranges::any_of(decoder.get_remaining(), std::identity())) decoder.fail("the padding is not zero");
  if (decoder.is_valid()) return checkpoint;
  return make_error("the snapshot of height {} is invalid or was written by an incompatible version: {}", height,
                    decoder.get_failure());
}

Snapshotter::Snapshotter(Context& context) : context_(context) {
  for (const Height height : context_.snapshots->get_complete_heights()) {
    if (const ManifestPtr manifest = read_manifest(context_, height)) add_offer({height, manifest->hash});
  }
  const auto saved = storage::read_framed_file(context_.file_system, storage::FrameType::snapshot_hashes,
                                               context_.options.directory / hash_file_name);
  context_.peers.set_own_snapshots(decode<std::vector<SnapshotOffer>>(saved.value_or(Bytes())).value_or(offers_));
}

void Snapshotter::load(Height height, LoadHandler on_loaded) {
  const auto load_both_copies = [this, height] {
    state_.reset();
    std::shared_ptr<Checkpoint> checkpoint = read_checkpoint(height);
    if (checkpoint != nullptr) state_ = checkpoint->state;
    return checkpoint;
  };
  context_.run_task(context_.runners.replica, load_both_copies,
                    [this, height, on_loaded = std::move(on_loaded)](std::shared_ptr<Checkpoint> checkpoint) {
                      if (checkpoint == nullptr) withdraw_offer(height);
                      on_loaded(std::move(checkpoint));
                    });
}

void Snapshotter::apply(const ExecutedBlock& block, bool is_outdated) {
  const bool is_taken = block.result->is_snapshot_height && !is_outdated &&
                        backlog_block_count_ <= max_snapshot_backlog_block_count &&
                        unwritten_snapshot_count_ < max_unwritten_snapshot_count;
  ++backlog_block_count_;
  unwritten_snapshot_count_ += is_taken;
  auto work = [this, is_taken, opened = block.opened, settler_encoding = block.settler_encoding] {
    state_->follow_block(opened);
    return is_taken ? std::make_shared<const Bytes>(encode_checkpoint(*opened->block, settler_encoding)) : nullptr;
  };
  context_.run_task(
      context_.runners.replica, std::move(work),
      [this, header = block.opened->block, removal_count = removal_count_](std::shared_ptr<const Bytes> encoding) {
        --backlog_block_count_;
        if (encoding != nullptr || (held_ && is_heartbeat_superseded(held_->block->time_ms, header->time_ms)))
          store_held_snapshot();
        if (encoding != nullptr) held_ = {header, std::move(encoding), removal_count};
      });
}

void Snapshotter::store_held_snapshot() {
  if (const std::optional<HeldSnapshot> held = std::exchange(held_, std::nullopt))
    store_snapshot(held->block, held->encoding, held->removal_count);
}

void Snapshotter::store_snapshot(BlockPtr block, std::shared_ptr<const Bytes> encoding, uint64_t removal_count) {
  auto write = [this, block = std::move(block), encoding = std::move(encoding)]() -> std::optional<SnapshotOffer> {
    // It would supersede a snapshot that loads, and allow the bodies after that one to be pruned.
    if (const auto decoded = decode_checkpoint(*encoding, block->height); !decoded) {
      spdlog::critical("keeping the older snapshots, because {}", decoded.error().message);
      return std::nullopt;
    }
    const auto written = write_snapshot(*block, *encoding);
    // The store refuses a snapshot below two others, which happens while damaged ones are being replaced.
    if (storage::has_error(written, storage::ErrorKind::missing) || !context_.check_write(written)) return std::nullopt;
    return *written;
  };
  const auto on_written = [this](const std::optional<SnapshotOffer>& offer) {
    --unwritten_snapshot_count_;
    if (!offer) return;
    add_offer(*offer);
    save_offers();
    ++context_.counters.taken_snapshot_count;
  };
  // The block is stored by the time that the archive runner reaches this empty task.
  context_.run_task(
      context_.runners.archive, [] { return true; },
      [this, removal_count, write = std::move(write), on_written](bool /*is_reached*/) mutable {
        if (context_.has_failed || removal_count != removal_count_) return on_written(std::nullopt);
        context_.run_task(context_.runners.snapshot, std::move(write), on_written);
      });
}

void Snapshotter::copy_state(std::vector<execution::OpenedBlockPtr> later_blocks, Executor::StateHandler on_copied) {
  context_.runners.replica.post([this, later_blocks = std::move(later_blocks), on_copied = std::move(on_copied)] {
    const auto copy = std::make_shared<execution::State>(*state_);
    for (const execution::OpenedBlockPtr& block : later_blocks) copy->follow_block(block);
    on_copied(copy);
  });
}

void Snapshotter::add_offer(const SnapshotOffer& offer) {
  withdraw_offer(offer.height);
  offers_.push_back(offer);
  std::ranges::sort(offers_, std::greater());
  if (offers_.size() > offered_snapshot_count) offers_.pop_back();
}

void Snapshotter::save_offers() {
  context_.peers.set_own_snapshots(offers_);
  context_.runners.snapshot.post([this, frame = make_frame(storage::FrameType::snapshot_hashes, encode(offers_))] {
    context_.check_write(context_.file_system.replace_file(context_.options.directory / hash_file_name, frame));
  });
}

void Snapshotter::withdraw_offer(Height height) {
  std::erase_if(offers_, [&](const SnapshotOffer& offer) { return offer.height == height; });
}

void Snapshotter::remove_snapshots() {
  ++removal_count_;
  offers_.clear();
  save_offers();
  const auto remove_all = [this] {
    return std::ranges::all_of(context_.snapshots->get_complete_heights(), [&](Height height) {
      return context_.check_write(context_.snapshots->remove_snapshot(height));
    });
  };
  // One that was being written is offered before this handler runs.
  context_.run_task(context_.runners.snapshot, remove_all, [this](bool /*is_removed*/) {
    offers_.clear();
    save_offers();
  });
}

std::shared_ptr<Checkpoint> Snapshotter::read_checkpoint(Height height) {
  if (height == Height(0)) {
    const ChainId chain_id = context_.genesis.compute_chain_id();
    return std::make_shared<Checkpoint>(Checkpoint{make_genesis_block(chain_id), execution::Settler(chain_id),
                                                   execution::State::create(context_.genesis).value()});
  }
  const ManifestPtr manifest = read_manifest(context_, height);
  if (manifest == nullptr) return nullptr;
  const Bytes encoding = read_chunks(context_, *manifest);
  if (encoding.empty()) return nullptr;
  const auto checkpoint = decode_checkpoint(encoding, height);
  if (!checkpoint) spdlog::error("{}", checkpoint.error().message);
  snapshot_bytes_ = encoding.size();
  return checkpoint.value_or(nullptr);
}

Bytes Snapshotter::encode_checkpoint(const Hashed<Block>& block, ByteView settler_encoding) {
  Bytes encoding;
  // Untouched pages cost nothing, while growing would copy the whole encoding.
  encoding.reserve(2 * snapshot_bytes_);
  Encoder encoder(encoding);
  encoder.write(block);
  encoder.write_bytes(settler_encoding);
  encoder.write(*state_);
  const size_t unit_bytes = std::min<size_t>(snapshot_padding_bytes, context_.options.snapshot_chunk_bytes);
  snapshot_bytes_ = storage::get_padded_size(encoding.size(), unit_bytes);
  encoding.resize(snapshot_bytes_);
  return encoding;
}

storage::StorageResult<SnapshotOffer> Snapshotter::write_snapshot(const Hashed<Block>& block, ByteView encoding) const {
  SnapshotManifest manifest{
      .height = block.height, .block_hash = block.hash, .chunk_bytes = context_.options.snapshot_chunk_bytes};
  const size_t chunk_bytes = manifest.chunk_bytes;
  for (size_t offset = 0; offset < encoding.size(); offset += chunk_bytes) {
    const ByteView chunk = encoding.subspan(offset, std::min(chunk_bytes, encoding.size() - offset));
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
