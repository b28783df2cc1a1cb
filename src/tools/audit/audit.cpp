#include "audit/audit.hpp"

#include <algorithm>

#include "audit/parallel.hpp"
#include "audit/privacy.hpp"
#include "audit/promise_checker.hpp"
#include "audit/read_checker.hpp"

namespace tuvalo::audit {
namespace {

constexpr Height chunk_blocks = 2;
// Requests mostly wait, so there are more of them than cores.
constexpr size_t worker_count = 24;
constexpr std::chrono::seconds progress_interval{5};
constexpr int64_t max_unreported_stall_us = 3'000'000;

struct HeightData {
  std::vector<HeightRecords> records;  // By history.
  CertifiedBlock block;
  BlockOrders orders;
};
using Chunk = std::vector<HeightData>;

struct Shard {
  Shard(const std::filesystem::path& path, Findings& findings) : history(path), orders(findings) {}

  HistoryFile history;
  OrderLedger orders;
  OrderedSection reading;
  OrderedSection following;
};

void check_client_views(const HeightRecords& records, const ResultHeader& header, Findings& findings) {
  for (const ResultRecord& result : records.results) {
    if (result.height == 0) continue;
    if (result.block_hash != header.block_hash) {
      findings.add_violation(Promise::finality, "a client verified a block at height {} that the nodes have replaced",
                             result.height);
    } else if (result.result_root != recompute_hash(header)) {
      findings.add_violation(Promise::determinism, "a client verified another result at height {}", result.height);
    }
  }
  for (const StallRecord& stall : records.stalls) {
    findings.add_count("client_stalls", 1);
    if (stall.was_reported || stall.duration_us <= max_unreported_stall_us) continue;
    findings.add_violation(Promise::safe_halt, "no block followed height {} for {} ms, and the SDK never said stalled",
                           stall.height, stall.duration_us / 1000);
  }
}

// Each worker takes the next chunk of heights through every step. A step that keeps state is an OrderedSection, so
// different steps run at once on consecutive chunks.
class Auditor {
 public:
  Auditor(const AuditOptions& options, std::deque<Shard>& shards, Findings& findings, std::ostream& progress)
      : options_(options),
        findings_(findings),
        progress_(progress),
        shards_(shards),
        saved_height_(find_saved_height()),
        cluster_(options.nodes, shards[0].history.get_summary().chain_id, saved_height_, options.catch_up_timeout,
                 findings),
        last_height_(cluster_.get_reported_height()),
        fills_(cluster_.get_genesis(), options.accounts, findings, options.make_upgrade_model) {}

  void check_run() {
    auto survey = std::async(std::launch::async, &ClusterReader::survey_nodes, &cluster_);
    run_parallel((last_height_ + chunk_blocks - 1) / chunk_blocks, worker_count, [&](size_t index) {
      try {
        if (!has_failed_) check_chunk(index);
      } catch (...) {
        cancel_sections();
        throw;
      }
    });
    const std::vector<ChainEntry>& chain = cluster_.get_chain();
    if (chain.size() <= saved_height_) {
      findings_.add_violation(Promise::finality,
                              "clients saw height {} saved, but no node that answers holds height {}", saved_height_,
                              chain.size());
    } else {
      for (Shard& shard : shards_) shard.orders.finish(shard.history.read_records(summary_frame_height), chain);
    }
    promises_.finish();
    answers_.finish();
    fills_.finish(options_.is_strict);
    survey.get();
    cluster_.compare_nodes();
    for (const std::vector<ReadRecord>& reads : {options_.reads, cluster_.get_status_reads()}) {
      for (const ReadRecord& read : reads)
        check_read(read, chain, cluster_.get_genesis().block_interval_ms, options_.clock_tolerance_ms, findings_);
    }
  }

 private:
  Height find_saved_height() const {
    Height height = 0;
    for (const Shard& shard : shards_) height = std::max(height, shard.history.get_summary().last_height);
    return height;
  }

  void cancel_sections() {
    has_failed_ = true;
    for (Shard& shard : shards_) {
      shard.reading.cancel();
      shard.following.cancel();
    }
    linking_.cancel();
    checking_promises_.cancel();
    recomputing_.cancel();
  }

  // The chunk ends before the first height that no node serves.
  Chunk read_blocks(size_t index) {
    Chunk chunk;
    for (Height height = index * chunk_blocks + 1; height <= std::min((index + 1) * chunk_blocks, last_height_);
         ++height) {
      std::optional<CertifiedBlock> block = cluster_.read_block(height);
      if (!block) break;
      chunk.push_back({std::vector<HeightRecords>(shards_.size()), std::move(*block)});
    }
    return chunk;
  }

  void link_blocks(Chunk& chunk) {
    if (!chunk.empty() && chunk[0].block.result.get_height() != cluster_.get_chain().size()) chunk.clear();
    for (HeightData& data : chunk) {
      cluster_.append_block(data.block.result);
      data.block.arrivals = sequencer_.add_block(data.block.result, data.block.bodies);
      outputs_.add_outputs(data.block.result, findings_);
    }
  }

  // Adds one history's records and executed orders to `chunk`.
  void follow_shard(size_t index, size_t shard_index, Chunk& chunk) {
    Shard& shard = shards_[shard_index];
    shard.reading.run_in_order(index, [&] {
      for (HeightData& data : chunk)
        data.records[shard_index] = shard.history.read_records(data.block.result.get_height());
    });
    shard.following.run_in_order(index, [&] {
      for (HeightData& data : chunk) shard.orders.add_block(data.block, data.records[shard_index], data.orders);
    });
  }

  void check_chunk(size_t index) {
    Chunk chunk = read_blocks(index);
    linking_.run_in_order(index, [&] { link_blocks(chunk); });
    for (size_t shard_index = 0; shard_index < shards_.size(); ++shard_index) follow_shard(index, shard_index, chunk);
    for (HeightData& data : chunk) {
      for (HeightRecords& records : data.records) {
        check_client_views(records, data.block.result.certificate.header, findings_);
        records.orders = std::vector<OrderRecord>();
      }
      check_published_data(data.block, data.records, findings_);
      data.block.bodies.reset();
      std::ranges::stable_sort(data.orders.executed, {}, &ExecutedOrder::position);
      check_block_order(data.orders.executed, findings_);
    }
    checking_promises_.run_in_order(index, [&] {
      for (const HeightData& data : chunk) promises_.add_block(data.block.result.block, data.records);
    });
    recomputing_.run_in_order(index, [&] {
      for (HeightData& data : chunk) {
        if (data.block.result.get_height() > saved_height_) break;
        answers_.add_block(data.records, data.orders);
        fills_.check_block(data.block.result, data.orders, data.records, data.block.arrivals);
        order_count_ += data.orders.executed.size();
      }
      if (!chunk.empty() && std::chrono::steady_clock::now() >= progress_time_ + progress_interval)
        print_progress(chunk.back().block.result.get_height());
    });
  }

  void print_progress(Height height) {
    progress_time_ = std::chrono::steady_clock::now();
    progress_ << fmt::format("{} s: checked {} of {} blocks, with {} executed orders\n",
                             (progress_time_ - start_time_) / std::chrono::seconds(1), height, last_height_,
                             order_count_)
              << std::flush;
  }

  const AuditOptions& options_;
  Findings& findings_;
  std::ostream& progress_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point progress_time_ = start_time_;
  std::deque<Shard>& shards_;
  Height saved_height_;
  ClusterReader cluster_;
  Height last_height_;
  FillChecker fills_;
  AnswerChecker answers_{options_.answers, findings_};
  PromiseChecker promises_{findings_};
  OutputRegistry outputs_;
  ArrivalSequencer sequencer_;
  OrderedSection linking_;
  OrderedSection checking_promises_;
  OrderedSection recomputing_;
  std::atomic<bool> has_failed_ = false;
  uint64_t order_count_ = 0;
};

}  // namespace

void run_audit(const AuditOptions& options, Findings& findings, std::ostream& progress) {
  if (options.history_paths.empty()) throw std::runtime_error("an audit needs at least one history");
  std::deque<Shard> shards;
  std::set<std::filesystem::path> paths;
  for (const std::filesystem::path& path : options.history_paths) {
    if (!paths.insert(std::filesystem::weakly_canonical(path)).second)
      throw std::runtime_error(fmt::format("the history {} is named twice", path.string()));
    if (const Shard& shard = shards.emplace_back(path, findings);
        shard.history.get_summary().chain_id != shards[0].history.get_summary().chain_id)
      throw std::runtime_error(fmt::format("{} is from another chain than the first history", path.string()));
  }
  Auditor(options, shards, findings, progress).check_run();
}

}  // namespace tuvalo::audit
