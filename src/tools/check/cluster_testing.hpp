// A signed chain, the nodes that serve it and a client's history of it, all in memory, for tests to corrupt.
#pragma once

#include "check/cluster_check.hpp"
#include "check/exchange_replay.hpp"
#include "protocol/committee_testing.hpp"

namespace tuvalo::check {

struct TestNode {
  std::map<protocol::Height, api::PublishedResult> results;
  std::map<protocol::Height, protocol::FullBlock> bodies;
  std::optional<NodeStatus> status;  // By default: live, at the last result.
  bool is_down = false;
};

// Four validators, one market at 1,000 ticks and two traders. It starts after the boundary block of epoch 0.
class TestCluster {
 public:
  TestCluster();

  load::OrderRecord make_order(uint32_t trader, protocol::Side side, int64_t price, int64_t size);
  // Executes `orders` and adds their records and updates to the history. `skipped_ids` are further envelopes.
  void add_block(std::vector<load::OrderRecord> orders = {}, const std::vector<protocol::OrderId>& skipped_ids = {});
  void add_empty_blocks(size_t count);
  protocol::Height get_height() const { return protocol::Height(node.results.size()); }

  // Signs the header again with the first `signer_count` validators.
  void certify_result(protocol::ResultCertificate& certificate, size_t signer_count = 3) const;

  // Checks the history against `node` and `other_nodes`. Returns the error, or else the output.
  std::string run_check(const std::vector<TestNode>& other_nodes = {}) const;

  TestNode node;
  std::vector<load::OrderRecord> orders;
  std::vector<load::UpdateRecord> updates;
  std::vector<load::HistoryRecord> other_records;
  protocol::Height last_seen_height;
  bool is_strict = false;

 private:
  protocol::SignatureSet sign_hash(const protocol::Hash& message, size_t signer_count) const;
  protocol::FullBlock make_block(const std::vector<protocol::OrderId>& ids) const;
  void publish_block(const protocol::FullBlock& block, const protocol::PublicResult& public_result);

  protocol::TestCommittee validators_{{1, 1, 1, 1}};
  trace::TraceHeader header_;
  protocol::Genesis genesis_;
  protocol::EpochInfo first_epoch_;
  std::optional<ExchangeReplay> exchange_;
  uint64_t next_order_number_ = 1;
};

}  // namespace tuvalo::check
