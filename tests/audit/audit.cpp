#include "audit/audit.hpp"

#include <algorithm>
#include <thread>

#include "audit/parallel.hpp"
#include "audit/privacy.hpp"

namespace tuvalo::audit {
namespace {

constexpr Height chunk_blocks = 64;
// Requests mostly wait, so there are more of them than cores.
constexpr size_t fetch_thread_count = 16;
// A client may miss the updates of its run's last blocks.
constexpr Height run_end_blocks = 60;
constexpr int64_t max_unreported_stall_us = 3'000'000;

struct HeightData {
  std::vector<HeightRecords> records;  // By history.
  std::optional<CertifiedBlock> block;
};
using Chunk = std::vector<HeightData>;

void check_client_views(const HeightRecords& records, const ChainEntry& entry, Findings& findings) {
  for (const ResultRecord& result : records.results) {
    if (result.height == 0) continue;
    if (result.block_hash != entry.block_hash) {
      findings.add_violation(Promise::finality, "a client verified a block at height {} that the nodes have replaced",
                             result.height);
    } else if (result.result_root != entry.result_root) {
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

// Three stages run at once on consecutive chunks of heights: reading histories, reading the chain, and checking.
class Auditor {
 public:
  Auditor(const AuditOptions& options, std::vector<HistoryFile> histories, Findings& findings)
      : options_(options),
        findings_(findings),
        histories_(std::move(histories)),
        saved_height_(get_last_heights().max),
        cluster_(options.nodes, histories_[0].get_summary().chain_id, saved_height_, options.catch_up_timeout,
                 findings),
        last_height_(cluster_.get_reported_height()),
        orders_(findings),
        fills_(cluster_.get_genesis(), options.accounts,
               get_last_heights().min - std::min(get_last_heights().min, run_end_blocks), findings) {}

  void check_run(std::ostream& progress) {
    check_blocks(progress);
    const std::vector<ChainEntry>& chain = cluster_.get_chain();
    if (chain.size() <= saved_height_) {
      findings_.add_violation(Promise::finality,
                              "clients saw height {} saved, but no node that answers holds height {}", saved_height_,
                              chain.size());
    } else {
      std::vector<HeightRecords> remaining;
      remaining.reserve(histories_.size());
      for (HistoryFile& history : histories_) remaining.push_back(history.read_records(summary_frame_height));
      orders_.finish(remaining, chain);
    }
    fills_.finish();
    cluster_.compare_nodes(options_.clock_tolerance_ms);
  }

 private:
  std::ranges::min_max_result<Height> get_last_heights() const {
    std::vector<Height> heights;
    heights.reserve(histories_.size());
    for (const HistoryFile& history : histories_) heights.push_back(history.get_summary().last_height);
    return std::ranges::minmax(heights);
  }

  Chunk read_histories(Height first_height) {
    if (first_height > last_height_) return {};
    Chunk chunk(std::min(chunk_blocks, last_height_ + 1 - first_height),
                {std::vector<HeightRecords>(histories_.size())});
    run_parallel(histories_.size(), histories_.size(), [&](size_t index) {
      for (size_t offset = 0; offset < chunk.size(); ++offset)
        chunk[offset].records[index] = histories_[index].read_records(first_height + offset);
    });
    return chunk;
  }

  Chunk read_blocks(Height first_height, Chunk chunk) {
    run_parallel(chunk.size(), fetch_thread_count, [&](size_t offset) {
      HeightData& data = chunk[offset];
      data.block = cluster_.read_block(first_height + offset);
      if (data.block) check_published_data(*data.block, data.records, findings_);
    });
    for (const HeightData& data : chunk) {
      if (data.block) outputs_.add_outputs(data.block->result, findings_);
    }
    return chunk;
  }

  void check_blocks(std::ostream& progress) {
    Chunk recorded = read_histories(1);
    Chunk complete;
    auto report_time = std::chrono::steady_clock::now();
    for (Height height = 1; !recorded.empty() || !complete.empty(); height += chunk_blocks) {
      auto next_recorded = std::async(std::launch::async, &Auditor::read_histories, this, height + chunk_blocks);
      auto next_complete = std::async(std::launch::async, &Auditor::read_blocks, this, height, std::move(recorded));
      for (const HeightData& data : complete) {
        if (!data.block) return;
        cluster_.append_block(data.block->result);
        for (const HeightRecords& records : data.records)
          check_client_views(records, cluster_.get_chain().back(), findings_);
        fills_.check_block(data.block->result, orders_.add_block(*data.block, data.records), data.records);
      }
      recorded = next_recorded.get();
      complete = next_complete.get();
      if (std::chrono::steady_clock::now() - report_time < std::chrono::seconds(10)) continue;
      report_time = std::chrono::steady_clock::now();
      progress << fmt::format("checked {} of {} blocks\n", cluster_.get_chain().size() - 1, last_height_) << std::flush;
    }
  }

  const AuditOptions& options_;
  Findings& findings_;
  std::vector<HistoryFile> histories_;
  Height saved_height_;
  ClusterReader cluster_;
  Height last_height_;
  OrderLedger orders_;
  FillChecker fills_;
  OutputRegistry outputs_;
};

}  // namespace

void run_audit(const AuditOptions& options, Findings& findings, std::ostream& progress) {
  if (options.history_paths.empty()) throw std::runtime_error("an audit needs at least one history");
  std::vector<HistoryFile> histories;
  for (const std::filesystem::path& path : options.history_paths) {
    histories.emplace_back(path);
    if (histories.back().get_summary().chain_id != histories.front().get_summary().chain_id)
      throw std::runtime_error(fmt::format("{} is from another chain than the first history", path.string()));
  }
  Auditor(options, std::move(histories), findings).check_run(progress);
}

}  // namespace tuvalo::audit
