#include "observer/archive.hpp"

#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "api/range_endpoints.hpp"
#include "protocol/signature_checker.hpp"
#include "storage/format.hpp"

namespace tuvalo::observer {
namespace {

using api::HttpError;
using protocol::Height;
using storage::ErrorKind;
using storage::ResultPart;

// Counts the outputs above the requested tip too, so that no request scans a whole epoch.
constexpr size_t max_scanned_count = 4 * api::max_lookup_output_count;
constexpr size_t buckets_per_task = 64;
constexpr size_t heights_per_task = 256;
constexpr size_t heights_per_index_step = 64;
constexpr size_t heights_per_rebuild_step = 4096;
constexpr std::array permanent_parts{ResultPart::block, ResultPart::certificate, ResultPart::outputs,
                                     ResultPart::output_paths};

tl::unexpected<storage::StorageError> make_history_error() {
  return make_storage_error(ErrorKind::damaged,
                            "the history file is damaged: delete the directory \"index\" if this lasts");
}

// Runs `run_range` on ranges that cover [0, count), and concatenates the results in order.
template <class T, class RunRange>
StorageResult<std::vector<T>> collect_parallel(WorkerPool& pool, size_t count, size_t grain, RunRange run_range) {
  std::vector<StorageResult<std::vector<T>>> parts((count + grain - 1) / grain);
  pool.run_for_each(parts.size(), 1,
                    [&](size_t part) { parts[part] = run_range(part * grain, std::min(count, (part + 1) * grain)); });
  std::vector<T> all;
  for (auto& part : parts) std::ranges::move(TUVALO_TRY(part), std::back_inserter(all));
  return all;
}

// Epoch 0 has no outputs.
bool has_every_epoch(const OutputCounts& counts, const Progress& progress) {
  for (protocol::Epoch epoch = std::max(progress.first_epoch, protocol::Epoch(1)); epoch <= progress.last_block->epoch;
       ++epoch) {
    if (!counts.contains(epoch)) return false;
  }
  return true;
}

// The index names its chain too, but an operator may have deleted it.
Result<> check_stored_genesis(const ObserverConfig& config, const storage::ResultStore& results) {
  const auto proof = results.get_epoch_proof(protocol::Epoch(1));
  if (!proof) return {};
  const protocol::CommitteePtr committee = TUVALO_TRY(protocol::create_genesis_committee(config.genesis));
  protocol::SignatureChecker checker;
  if (protocol::verify_epoch_proof(*committee, *proof, checker)) return {};
  return make_error("the data directory {} holds a chain with another genesis", config.data_directory.string());
}

// `positions` are sorted.
std::vector<std::span<const OutputPosition>> group_by_height(std::span<const OutputPosition> positions) {
  std::vector<std::span<const OutputPosition>> groups;
  for (auto first = positions.begin(); first != positions.end();) {
    const auto end = std::ranges::upper_bound(first, positions.end(), first->height, {}, &OutputPosition::height);
    groups.emplace_back(std::exchange(first, end), end);
  }
  return groups;
}

}  // namespace

Result<std::unique_ptr<Archive>> Archive::open(const ObserverConfig& config, const protocol::ChainId& chain_id) {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  const storage::Path index_directory = config.data_directory / "index";
  const storage::Path body_directory =
      config.body_directory.empty() ? config.data_directory / "bodies" : config.body_directory;
  std::unique_ptr<Archive> archive(new Archive);
  archive->locks_.push_back(TUVALO_TRY(file_system.lock_directory(config.data_directory)));
  archive->locks_.push_back(TUVALO_TRY(file_system.lock_directory(body_directory)));
  TUVALO_TRY(file_system.create_directory(index_directory));
  archive->index_ = TUVALO_TRY(TagIndex::open(index_directory / "tags"));
  archive->address_index_ = TUVALO_TRY(AddressIndex::open(index_directory / "addresses"));
  archive->candle_index_ = TUVALO_TRY(CandleIndex::open(index_directory / "candles"));
  archive->history_path_ = index_directory / "history";
  TUVALO_TRY(archive->history_file_.open(archive->history_path_));
  TUVALO_TRY(archive->load_progress(chain_id, config.data_directory));
  archive->results_ = TUVALO_TRY(storage::ResultStore::open(file_system, {config.data_directory / "results"}));
  if (archive->results_->get_heights(storage::ResultPart::updates).get_last())
    return make_error("data_directory {} is a validator's; give the observer its own", config.data_directory.string());
  TUVALO_TRY(check_stored_genesis(config, *archive->results_));
  archive->log_ = TUVALO_TRY(storage::BatchLog::open(file_system, {body_directory, config.max_body_bytes},
                                                     *archive->progress_.last_block))
                      .log;
  const Height backfill_height =
      TUVALO_TRY(archive->index_->read_backfill_height()).value_or(archive->progress_.last_block->height);
  TUVALO_TRY(archive->index_->write_backfill_height(backfill_height));
  archive->backfill_height_ = backfill_height.value;
  TUVALO_TRY(archive->sync());
  return archive;
}

Result<> Archive::load_progress(const protocol::ChainId& chain_id, const storage::Path& directory) {
  const Bytes frame = TUVALO_TRY(index_->read_progress());
  const Progress initial_progress{.chain_id = chain_id, .last_block = protocol::make_genesis_block(chain_id)};
  progress_ = initial_progress;
  if (frame.empty()) return {};
  const ByteView payload =
      TUVALO_TRY(storage::open_frame(storage::FrameType::observer_progress, frame, directory / "index"));
  progress_ = TUVALO_TRY(storage::decode_stored<Progress>(payload, directory / "index"));
  if (progress_.chain_id != chain_id) {
    return make_error("the data directory {} holds the chain {}, but the genesis is that of {}", directory.string(),
                      to_hex(progress_.chain_id), to_hex(chain_id));
  }
  output_counts_ = TUVALO_TRY(index_->read_output_counts());
  early_history_ = TUVALO_TRY(index_->read_early_history());
  const std::optional<crypto::MerkleAccumulator> history =
      history_file_.read_accumulator(progress_.last_block->height.value);
  if (history && history->get_root() == progress_.history.get_root() && has_every_epoch(output_counts_, progress_) &&
      TUVALO_TRY(index_->has_all_outputs(progress_.last_block->height, output_counts_))) {
    return {};
  }
  TUVALO_TRY(index_->erase_all());
  output_counts_.clear();
  early_history_ = {};
  progress_ = initial_progress;
  return {};
}

StorageResult<> Archive::start_from_checkpoint(const VerifiedResult& checkpoint,
                                               const crypto::MerkleAccumulator& history, WorkerPool& pool) {
  const protocol::ResultHeader& header = checkpoint.result.certificate.header;
  TUVALO_TRY(history_file_.put_peaks(history));
  {
    const std::lock_guard lock(mutex_);
    progress_.first_height = header.height;
    progress_.first_epoch = header.epoch + (checkpoint.result.public_result.is_epoch_start ? 0 : 1);
    progress_.history = history;
  }
  return append_result(checkpoint, {}, pool);
}

StorageResult<> Archive::put_absent_parts(const VerifiedResult& verified,
                                          std::span<const protocol::VerifiedBatch> batches) {
  const api::PublishedResult& result = verified.result;
  const Height height = result.block->height;
  const auto is_absent = [&](ResultPart part) { return !results_->get_heights(part).contains(height.value); };
  if (!is_absent(ResultPart::certificate)) {
    const auto stored = results_->get_certificate(height);
    if (stored && stored->header.hash != result.certificate.header.hash) {
      return make_storage_error(ErrorKind::fatal,
                                "the stored result of height {} is of another chain or of a FORK: keep this data "
                                "directory, and start with an empty one",
                                height);
    }
  }
  if (is_absent(ResultPart::block)) {
    TUVALO_TRY(results_->put_block(TUVALO_TRY(storage::log_batches(*log_, result.block, batches))));
  }
  if (is_absent(ResultPart::outputs))
    TUVALO_TRY(results_->put_outputs(height, encode(result.public_result), result.outputs));
  if (is_absent(ResultPart::output_paths)) TUVALO_TRY(results_->put_output_paths(height, verified.output_tree));
  if (is_absent(ResultPart::certificate)) TUVALO_TRY(results_->put_certificate(result.certificate));
  return {};
}

StorageResult<> Archive::append_result(const VerifiedResult& verified, std::span<const protocol::VerifiedBatch> batches,
                                       WorkerPool& pool) {
  const protocol::Hashed<protocol::ResultHeader>& header = verified.result.certificate.header;
  StorageResult<> stored;
  StorageResult<> indexed;
  run_both(
      pool, [&] { stored = put_absent_parts(verified, batches); },
      [&] { indexed = index_->add_outputs(header, verified.result.outputs); });
  TUVALO_TRY(stored);
  TUVALO_TRY(indexed);
  TUVALO_TRY(index_->add_market_height(verified.result));
  crypto::MerkleAccumulator history = progress_.history;
  TUVALO_TRY(history_file_.append_leaf(history, header.hash));
  const std::lock_guard lock(mutex_);
  progress_.history = std::move(history);
  progress_.last_block = verified.result.block;
  changed_counts_[header.epoch] = output_counts_[header.epoch] += header.output_count;
  return {};
}

std::optional<Height> Archive::get_next_early_height() const {
  const std::lock_guard lock(mutex_);
  if (progress_.first_height == Height(1) || progress_.last_block->height == Height(0)) return std::nullopt;
  return Height(early_history_.get_leaf_count() + 1);
}

StorageResult<> Archive::append_early_result(const VerifiedResult& verified) {
  const protocol::Hashed<protocol::ResultHeader>& header = verified.result.certificate.header;
  crypto::MerkleAccumulator history = early_history_;
  bool is_linked = header.history_root == history.get_root();
  const bool is_last = header.height + 1 == get_progress().first_height;
  if (is_last)
    is_linked &= TUVALO_TRY(results_->get_certificate(header.height + 1)).header.previous_root == header.hash;
  if (!is_linked) {
    return make_storage_error(ErrorKind::fatal, "an archive holds a FORK: its certified height {} is of another branch",
                              header.height);
  }
  TUVALO_TRY(put_absent_parts(verified));
  TUVALO_TRY(index_->add_outputs(header, verified.result.outputs));
  TUVALO_TRY(index_->add_market_height(verified.result));
  TUVALO_TRY(history_file_.append_leaf(history, header.hash));
  if (is_last) TUVALO_TRY(address_index_->rewind());
  const std::scoped_lock lock(sync_mutex_, mutex_);
  early_history_ = std::move(history);
  changed_counts_[header.epoch] = output_counts_[header.epoch] += header.output_count;
  if (!is_last) return {};
  progress_.first_height = Height(1);
  progress_.first_epoch = {};
  return {};
}

StorageResult<> Archive::put_bodies(const protocol::FullBlock& block) {
  const std::lock_guard lock(sync_mutex_);
  // A pending record would be named again, although it may be the damaged one.
  log_->release(*block.block);
  return results_->put_block(TUVALO_TRY(storage::log_batches(*log_, block.block, block.batches)));
}

StorageResult<> Archive::sync() {
  const std::lock_guard lock(sync_mutex_);
  TUVALO_TRY(log_->sync());
  TUVALO_TRY(results_->sync());
  TUVALO_TRY(history_file_.sync());
  TUVALO_TRY(index_->commit(storage::make_frame(storage::FrameType::observer_progress, encode(progress_)),
                            std::exchange(changed_counts_, {}), early_history_));
  synced_height_ = progress_.last_block->height.value;
  log_->release(*progress_.last_block);
  return log_->prune(progress_.last_block->height);
}

StorageResult<> Archive::backfill_market_heights() {
  const Height first_height = get_progress().first_height;
  Height height(backfill_height_);
  for (size_t count = 0; count < heights_per_index_step && height >= first_height; ++count, --height.value) {
    TUVALO_TRY(index_->add_market_height(TUVALO_TRY(api::read_published_result(*results_, height))));
  }
  if (height < first_height) height = Height(0);
  TUVALO_TRY(index_->write_backfill_height(height));
  backfill_height_ = height.value;
  return {};
}

StorageResult<bool> Archive::extend_indexes() {
  // Statements need the markets, so they come first.
  if (backfill_height_ > 0) return backfill_market_heights().map([] { return true; });
  const Progress progress = get_progress();
  CandleProgress candles = TUVALO_TRY(candle_index_->read_progress());
  if (candles.first_height != progress.first_height) candles = {progress.first_height, progress.first_height - 1};
  const Height last_address_height = TUVALO_TRY(address_index_->read_last_height());
  const Height first_height = std::max(std::min(last_address_height, candles.last_height) + 1, progress.first_height);
  Height height = first_height;
  for (size_t count = 0; count < heights_per_index_step && height <= progress.last_block->height; ++count, ++height) {
    const api::PublishedResult result = TUVALO_TRY(api::read_published_result(*results_, height));
    const protocol::ResultHeader& header = result.certificate.header;
    if (height > last_address_height) TUVALO_TRY(address_index_->add_outputs(header, result.outputs));
    if (height <= candles.last_height) continue;
    candle_index_->add_prices(header, result.public_result);
    candles = {candles.first_height, height, header.time_ms};
  }
  if (height > first_height) TUVALO_TRY(candle_index_->commit(candles));
  return height <= progress.last_block->height;
}

StorageResult<> Archive::probe_files() {
  if (!(index_->has_all_files() && address_index_->has_all_files() && candle_index_->has_all_files()) &&
      !has_lost_index_files_.exchange(true))
    spdlog::error("the index has lost a file: stop the observer, and delete the directory \"index\" to rebuild it");
  const Progress progress = get_progress();
  bool is_history_intact = history_file_.is_at_path();
  const auto is_authentic = [&](const protocol::ResultCertificate& certificate) {
    const Height height = certificate.header.height;
    if (height < progress.first_height || height > progress.last_block->height) return true;
    const std::optional<crypto::Hash> root = history_file_.read_proven_leaf(height.value - 1, progress.history);
    is_history_intact &= root.has_value();
    return root.value_or(certificate.header.hash) == certificate.header.hash;
  };
  TUVALO_TRY(results_->probe_files(is_authentic));
  // A truncation removes the newest nodes, and the next appends leave zeros in their place.
  for (Height height = std::max(probed_history_height_, progress.first_height); height <= progress.last_block->height;
       height = height + 1 + (progress.last_block->height - height).value / 2) {
    is_history_intact &= history_file_.read_proven_leaf(height.value - 1, progress.history).has_value();
  }
  probed_history_height_ = progress.last_block->height;
  if (is_history_intact || is_rebuilding_history_.exchange(true)) return {};
  spdlog::warn("{} is missing or damaged; rebuilding it from the stored results", history_path_.string());
  // The peaks before a checkpoint cannot be computed, so they are copied from the old file if that is intact.
  rebuilt_history_ = history_file_.read_accumulator(progress.first_height.value - 1);
  TUVALO_TRY(history_file_.open(history_path_));
  return rebuilt_history_ ? history_file_.put_peaks(*rebuilt_history_) : StorageResult<>();
}

StorageResult<bool> Archive::rebuild_history() {
  for (size_t count = 0; rebuilt_history_ && count < heights_per_rebuild_step; ++count) {
    const Height height(rebuilt_history_->get_leaf_count() + 1);
    if (height > get_progress().last_block->height) {
      rebuilt_history_.reset();
      is_rebuilding_history_ = false;
      break;
    }
    const protocol::ResultCertificate certificate = TUVALO_TRY(results_->get_certificate(height));
    if (certificate.header.history_root != rebuilt_history_->get_root()) return make_history_error();
    TUVALO_TRY(history_file_.append_leaf(*rebuilt_history_, certificate.header.hash));
  }
  return rebuilt_history_.has_value();
}

Height Archive::get_history_start_height() const {
  const Progress progress = get_progress();
  const uint64_t last_height = progress.last_block->height.value;
  uint64_t start_height = progress.first_height.value;
  for (const ResultPart part : permanent_parts) {
    const RangeSet heights = results_->get_heights(part);
    const auto& ranges = heights.get_ranges();
    start_height =
        std::max(start_height,
                 heights.contains(last_height) ? std::prev(ranges.upper_bound(last_height))->first : last_height + 1);
  }
  return Height(start_height);
}

Progress Archive::get_progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

std::optional<Height> Archive::find_damaged_height(Height first_height) const {
  const Progress progress = get_progress();
  uint64_t absent = UINT64_MAX;
  for (const ResultPart part : permanent_parts) {
    absent = std::min(
        absent, results_->get_heights(part).find_next_absent(std::max(first_height, progress.first_height).value));
  }
  if (absent > progress.last_block->height.value) return std::nullopt;
  return Height(absent);
}

Result<protocol::Hashed<protocol::ResultHeader>, HttpError> Archive::get_header(Height height) const {
  const Progress progress = get_progress();
  if (height < progress.first_height || height > progress.last_block->height) {
    return tl::unexpected(HttpError(404, fmt::format("block {} is not final here", height)));
  }
  return TUVALO_TRY(results_->get_certificate(height)).header;
}

Result<api::IndexSummary, HttpError> Archive::get_summary(protocol::Epoch first_counted_epoch) const {
  std::unique_lock lock(mutex_);
  api::IndexSummary summary{progress_.first_height, progress_.first_epoch};
  summary.output_counts = {output_counts_.lower_bound(first_counted_epoch), output_counts_.end()};
  const Height height = progress_.last_block->height;
  lock.unlock();
  if (height == Height(0)) return tl::unexpected(HttpError(503, "this observer has no block yet"));
  summary.tip = TUVALO_TRY(results_->get_certificate(height));
  return summary;
}

StorageResult<api::ProvenHeight> Archive::prove_outputs(Height height, std::span<const OutputPosition> positions,
                                                        const protocol::Hashed<protocol::ResultHeader>& tip,
                                                        const crypto::MerkleNodeReader& read_node) const {
  api::ProvenHeight proven{TUVALO_TRY(results_->get_certificate(height)).header};
  if (height < tip.height) {
    auto path = crypto::build_accumulator_path(height.value - 1, tip.height.value - 1, read_node);
    if (!path || crypto::compute_root_from_path(proven.header.hash, *path) != tip.history_root)
      return make_history_error();
    proven.history_path = std::move(*path);
  }
  for (const OutputPosition& position : positions) {
    proven.outputs.push_back(TUVALO_TRY(results_->get_output(proven.header, position.index)));
  }
  return proven;
}

Result<api::LookupReply, HttpError> Archive::look_up_buckets(const api::LookupRequest& request,
                                                             WorkerPool& pool) const {
  if (request.buckets.size() > api::max_lookup_bucket_count ||
      !std::ranges::all_of(request.buckets, &api::TagPrefix::is_valid, &api::EpochBucket::prefix)) {
    return tl::unexpected(HttpError(400, fmt::format("a lookup takes at most {} prefixes of at most {} bits",
                                                     api::max_lookup_bucket_count, api::TagPrefix::max_bit_count)));
  }
  const protocol::Hashed<protocol::ResultHeader> tip = TUVALO_TRY(get_header(request.tip_height));
  const auto find_range = [&](size_t begin, size_t end) {
    return index_->find_outputs(std::span(request.buckets).subspan(begin, end - begin), max_scanned_count);
  };
  auto positions =
      TUVALO_TRY(collect_parallel<OutputPosition>(pool, request.buckets.size(), buckets_per_task, find_range));
  if (positions.size() <= max_scanned_count) {
    std::erase_if(positions, [&, first_height = get_progress().first_height](const OutputPosition& position) {
      return position.height < first_height || position.height > tip.height;
    });
  }
  if (positions.size() > api::max_lookup_output_count) {
    return tl::unexpected(
        HttpError(413, fmt::format("the buckets hold more than {} outputs", api::max_lookup_output_count)));
  }
  std::ranges::sort(positions);
  positions.erase(std::unique(positions.begin(), positions.end()), positions.end());

  const auto groups = group_by_height(positions);
  const auto prove_range = [&](size_t begin, size_t end) -> StorageResult<api::LookupReply> {
    // Neighboring heights share most of their paths.
    boost::unordered_flat_map<std::pair<uint8_t, uint64_t>, std::optional<crypto::Hash>> nodes;
    const crypto::MerkleNodeReader read_node = [&](uint8_t level, uint64_t index) {
      std::optional<crypto::Hash>& node = nodes[{level, index}];
      if (!node) node = history_file_.read_node(level, index);
      return node;
    };
    api::LookupReply reply;
    for (size_t group = begin; group < end; ++group)
      reply.push_back(TUVALO_TRY(prove_outputs(groups[group].front().height, groups[group], tip, read_node)));
    return reply;
  };
  return TUVALO_TRY(collect_parallel<api::ProvenHeight>(pool, groups.size(), heights_per_task, prove_range));
}

Result<crypto::MerkleAccumulator, HttpError> Archive::get_history(Height height) const {
  const protocol::Hashed<protocol::ResultHeader> header = TUVALO_TRY(get_header(height));
  std::optional<crypto::MerkleAccumulator> history = history_file_.read_accumulator(height.value - 1);
  if (!history || history->get_root() != header.history_root) return make_history_error();
  return std::move(*history);
}

Result<std::vector<api::ProvenPublicResult>, HttpError> Archive::prove_market_results(Height after,
                                                                                      Height tip_height) const {
  if (const uint64_t height = backfill_height_; height > 0) {
    return tl::unexpected(HttpError(404, fmt::format("the blocks up to {} are still being indexed", height)));
  }
  std::vector<api::ProvenPublicResult> results;
  if (after >= tip_height) return results;
  TUVALO_TRY(get_header(tip_height));
  after = std::max(after, get_progress().first_height - 1);
  for (const Height height : TUVALO_TRY(index_->find_market_heights(after, api::max_market_result_count))) {
    if (height > tip_height) break;
    results.push_back(TUVALO_TRY(prove_public_result(height, tip_height)));
  }
  return results;
}

Result<api::ProvenPublicResult, HttpError> Archive::prove_public_result(Height height, Height tip_height) const {
  if (height > tip_height)
    return tl::unexpected(HttpError(400, fmt::format("height {} is above tip {}", height, tip_height)));
  TUVALO_TRY(get_header(height));
  const protocol::Hashed<protocol::ResultHeader> tip = TUVALO_TRY(get_header(tip_height));
  const crypto::MerkleNodeReader read_node = std::bind_front(&HistoryFile::read_node, &history_file_);
  api::ProvenHeight proof = TUVALO_TRY(prove_outputs(height, {}, tip, read_node));
  api::PublishedResult published = TUVALO_TRY(api::read_published_result(*results_, height));
  return api::ProvenPublicResult{std::move(proof), std::move(published.public_result)};
}

Result<OutputPosition, HttpError> Archive::find_address(const crypto::StealthAddress& address) const {
  const Progress progress = get_progress();
  const Height indexed_height = std::min(TUVALO_TRY(address_index_->read_last_height()), progress.last_block->height);
  for (protocol::Epoch epoch = progress.last_block->epoch; epoch.value > 0; --epoch.value) {
    for (const Height height : TUVALO_TRY(address_index_->find_heights(epoch, address))) {
      if (height > progress.last_block->height) break;
      const std::vector<crypto::StealthOutput> outputs = TUVALO_TRY(results_->get_outputs(height)).outputs;
      const auto found = std::ranges::find(outputs, address, &crypto::StealthOutput::address);
      if (found != outputs.end()) return OutputPosition{height, static_cast<uint32_t>(found - outputs.begin())};
    }
  }
  if (indexed_height == Height(0)) return tl::unexpected(HttpError(404, "the blocks are still being indexed"));
  return tl::unexpected(HttpError(404, fmt::format("no output of blocks {} to {} has this stealth address",
                                                   progress.first_height, indexed_height)));
}

}  // namespace tuvalo::observer
