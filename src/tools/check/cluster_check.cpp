#include "check/cluster_check.hpp"

#include <future>

#include "check/block_reader.hpp"
#include "check/history_checker.hpp"
#include "check/registration_order.hpp"
#include "check/violation.hpp"
#include "net/system_runtime.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::check {
namespace {

using protocol::Height;
using SteadyClock = std::chrono::steady_clock;

constexpr Duration poll_interval = 200ms;
constexpr Duration progress_interval = 5s;
// Covers the skew between the clocks of this host, the node and the block's proposer.
constexpr uint64_t age_tolerance_ms = 5'000;
// The certificates of this many blocks are verified in parallel.
constexpr size_t certificate_batch_size = 512;

class ClusterCheck {
 public:
  ClusterCheck(CheckInputs inputs, protocol::CommitteePtr committee, std::ostream& output)
      : inputs_(std::move(inputs)), chain_(std::move(committee)), output_(output) {
    for (auto& reader : inputs_.nodes) nodes_.push_back({std::move(reader)});
    compared_counts_.resize(nodes_.size());
    for (const auto& history : inputs_.histories)
      saved_height_ = std::max(saved_height_, history.get_summary().last_height);
  }

  Result<> run() {
    TUVALO_TRY(wait_for_nodes());
    Result<std::vector<uint32_t>> traders;
    std::jthread history_scanner(
        [&] { traders = find_registration_order(inputs_.histories, inputs_.header.trader_count, pool_); });
    TUVALO_TRY(follow_chain());

    // No order of a history can execute later than this.
    const Height last_height = std::min(chain_.get_height(), saved_height_ + 2 * protocol::max_expiry_blocks);
    BlockReader blocks(chain_, nodes_, last_height);
    auto compared = std::async(std::launch::async, [this] {
      return run_on_each_node([this](size_t index) { return compare_node(nodes_[index], compared_counts_[index]); });
    });
    history_scanner.join();
    Result<HistorySummary> checked =
        traders.and_then([&](const auto& order) { return check_histories(blocks, last_height, order); });
    TUVALO_TRY(compared.get());
    const HistorySummary summary = TUVALO_TRY(checked);
    blocks.copy_failures(nodes_);
    if (inputs_.is_strict && !summary.fills.stop_cause.empty())
      return make_error("P2 cannot be verified: fills were not recomputed {}", summary.fills.stop_cause);
    print_summary(summary);
    return {};
  }

 private:
  Result<> run_on_each_node(const std::function<Result<>(size_t node_index)>& body) {
    std::vector<std::future<Result<>>> results;
    results.reserve(nodes_.size());
    for (size_t index = 0; index < nodes_.size(); ++index)
      results.push_back(std::async(std::launch::async, body, index));
    for (auto& result : results) TUVALO_TRY(result.get());
    return {};
  }

  Result<> wait_for_nodes() {
    for (const auto deadline = SteadyClock::now() + inputs_.catch_up_timeout;;
         std::this_thread::sleep_for(poll_interval)) {
      TUVALO_TRY(run_on_each_node([this](size_t index) {
        nodes_[index].status = nodes_[index].reader->read_status();
        return Result<>();
      }));
      const auto answer_count = std::ranges::count_if(nodes_, [](const Node& node) { return node.status.has_value(); });
      const auto ready_count =
          std::ranges::count_if(nodes_, [&](const Node& node) { return node.has_reached(saved_height_); });
      if (ready_count > 0 && ready_count == answer_count) return {};
      if (SteadyClock::now() < deadline) continue;
      if (answer_count > 0) return {};
      return make_error("no node answers, so nothing can be checked: start the devnet ({}: {})",
                        nodes_.front().reader->get_name(), nodes_.front().status.error().message);
    }
  }

  Result<> follow_chain() {
    NodeGroup group(nodes_, 0);
    for (bool is_at_end = false; !is_at_end;) {
      std::vector<Served<api::PublishedResult>> results;
      while (!is_at_end && results.size() < certificate_batch_size) {
        auto result = group.read_result(chain_.get_height() + results.size() + 1, Height(UINT64_MAX));
        is_at_end = !result;
        if (result) results.push_back(std::move(*result));
      }
      TUVALO_TRY(chain_.append_blocks(results, pool_));
      print_progress_if_due("verified certificates", chain_.get_height());
    }
    group.copy_failures(nodes_);
    if (chain_.get_height() >= saved_height_) return {};
    const auto silent = std::ranges::find_if(nodes_, [](const Node& node) { return !node.status; });
    if (silent != nodes_.end()) {
      return make_error(
          "P1 cannot be verified: clients saw height {} saved, no node that answers holds height {}, and {} does not "
          "answer: {}",
          saved_height_, chain_.get_height() + 1, silent->reader->get_name(), silent->status.error().message);
    }
    return make_violation(Promise::finality,
                          "lost saved trades: clients saw height {} saved, but no node holds height {}", saved_height_,
                          chain_.get_height() + 1);
  }

  Result<> check_status(const NodeStatus& status, std::string_view name) const {
    if (status.height > chain_.get_height()) {
      return make_violation(Promise::honest_halt,
                            "{} reports the finalized height {}, but certificates prove only height {}", name,
                            status.height, chain_.get_height());
    }
    const uint64_t block_time_ms = chain_.get_entry(status.height).time_ms;
    if (status.height.value == 0 || status.request_time_ms <= block_time_ms + age_tolerance_ms) return {};
    const uint64_t age_ms = status.request_time_ms - block_time_ms;
    if (!status.is_live && status.age_ms >= age_ms - age_tolerance_ms) return {};
    return make_violation(Promise::honest_halt,
                          "the last block of {} is {} ms old, but it reports {} with an age of {} ms", name, age_ms,
                          status.is_live ? "live" : "not live", status.age_ms);
  }

  Result<> compare_node(Node& node, uint64_t& compared_count) const {
    for (Height height(1); height <= chain_.get_height() && node.has_reached(height); ++height) {
      const auto result = node.reader->read_result(height, chain_.get_height());
      if (!result) node.status = tl::unexpected(result.error());
      if (!result || !*result) continue;
      TUVALO_TRY(chain_.compare_result(height, **result, node.reader->get_name()));
      ++compared_count;
    }
    return node.status ? check_status(*node.status, node.reader->get_name()) : Result<>();
  }

  Result<HistorySummary> check_histories(BlockReader& blocks, Height last_height, std::vector<uint32_t> traders) {
    HistoryChecker checker(chain_, std::move(inputs_.histories),
                           TUVALO_TRY(FillChecker::create(inputs_.genesis, inputs_.header, std::move(traders))));
    for (Height height(1); height <= last_height; ++height) {
      const CheckedBlock block = TUVALO_TRY(blocks.read_next_block());
      pruned_block_count_ += !block.bodies;
      TUVALO_TRY(checker.check_block(block.result, block.bodies ? &*block.bodies : nullptr));
      print_progress_if_due("checked histories", height);
    }
    return checker.finish();
  }

  void print_progress_if_due(std::string_view activity, Height height) {
    if (SteadyClock::now() < next_progress_time_) return;
    next_progress_time_ = SteadyClock::now() + progress_interval;
    output_ << fmt::format("{} up to height {}\n", activity, height) << std::flush;
  }

  void print_summary(const HistorySummary& summary) {
    size_t compared_node_count = 0;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const Node& node = nodes_[index];
      const uint64_t compared_count = compared_counts_[index];
      compared_node_count += compared_count > 0;
      if (!node.status) {
        output_ << fmt::format("note: {} does not answer: {}\n", node.reader->get_name(), node.status.error().message);
      } else if (compared_count < saved_height_.value) {
        output_ << fmt::format("note: {} holds only {} of {} blocks\n", node.reader->get_name(), compared_count,
                               chain_.get_height());
      }
    }
    if (pruned_block_count_ > 0) {
      output_ << fmt::format(
          "note: the orders of {} blocks are pruned, so their order is taken from the certified outcomes\n",
          pruned_block_count_);
    }
    if (summary.undecided_count > 0) {
      output_ << fmt::format("note: a run ended before the chain decided {} orders\n", summary.undecided_count);
    }
    if (!summary.fills.stop_cause.empty()) {
      output_ << fmt::format("warning: fills were not recomputed {}; pass the history of every run on this chain\n",
                             summary.fills.stop_cause);
    }
    output_ << fmt::format(
        "check passed{}: {} certified blocks agree on {} of {} nodes; {} orders, {} of them finalized; {} of {} "
        "account "
        "updates and {} fills recomputed\n",
        summary.fills.stop_cause.empty() ? "" : " in part", chain_.get_height(), compared_node_count, nodes_.size(),
        summary.order_count, summary.finalized_count, summary.fills.update_count, summary.update_count,
        summary.fills.fill_count);
  }

  CheckInputs inputs_;
  CertifiedChain chain_;
  std::ostream& output_;
  net::SystemRuntime runtime_;
  WorkerPool& pool_ = runtime_.create_pool("check", net::get_available_core_count(), net::Priority::normal);
  std::vector<Node> nodes_;
  std::vector<uint64_t> compared_counts_;  // By node.
  Height saved_height_;
  uint64_t pruned_block_count_ = 0;
  SteadyClock::time_point next_progress_time_ = SteadyClock::now() + progress_interval;
};

}  // namespace

Result<> check_cluster(CheckInputs inputs, std::ostream& output) {
  if (inputs.nodes.empty()) return make_error("the devnet has no node to check");
  protocol::CommitteePtr committee = TUVALO_TRY(protocol::create_genesis_committee(inputs.genesis));
  return ClusterCheck(std::move(inputs), std::move(committee), output).run();
}

}  // namespace tuvalo::check
