// Reads the chain from all nodes, believing none of them. It holds the checks of the chain itself.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>

#include "audit/arrival_sequencer.hpp"
#include "audit/certificates.hpp"
#include "audit/findings.hpp"
#include "audit/read_log.hpp"

namespace tuvalo::audit {

struct CertifiedBlock {
  PublishedResult result;
  std::optional<FullBlock> bodies;  // Absent if the block has no order, or no node has a part of it.
  BlockArrivals arrivals{};         // Set once the parent is known.
};

struct ChainEntry {
  Hash block_hash{};
  Hash result_root{};
  uint64_t time_ms = 0;
};

class ClusterReader {
 public:
  // Waits up to `catch_up_timeout` for every node that answers to reach `saved_height`. Throws
  // std::runtime_error if no node serves the genesis of `chain_id`.
  ClusterReader(const std::vector<Node>& nodes, const Hash& chain_id, Height saved_height,
                std::chrono::seconds catch_up_timeout, Findings& findings);

  const Genesis& get_genesis() const { return genesis_; }
  // The highest height that any node reported.
  Height get_reported_height() const;

  // Reads every node's header of every height. It may run while read_block() and append_block() do.
  void survey_nodes();
  // Returns nothing if no node serves `height` with a valid certificate. Thread-safe.
  std::optional<CertifiedBlock> read_block(Height height);
  // Takes the blocks in order, and checks that each extends the one before.
  void append_block(const PublishedResult& result);
  // Indexed by height.
  const std::vector<ChainEntry>& get_chain() const { return chain_; }
  // These two come last. The first compares every node's surveyed blocks with the certified chain.
  void compare_nodes();
  std::vector<ReadRecord> get_status_reads() const;

 private:
  struct NodeView {
    Node node;
    std::optional<NodeStatus> status;
    std::vector<std::optional<ChainEntry>> entries;  // Indexed by height.
    Height first_body_height = UINT64_MAX;
    std::atomic<bool> has_failed = false;
  };

  // Runs `read` unless the node has failed, and marks the node as failed on a NodeError.
  void try_node(NodeView& view, const std::function<void()>& read);
  void wait_for_nodes(Height saved_height, std::chrono::seconds timeout);
  void read_validator_sets(const Hash& chain_id);
  void survey_node(NodeView& view);
  void find_first_body(NodeView& view);
  bool verify_result(const PublishedResult& result, Height height, const std::string& node_name);
  // Returns whether the nodes together hold all of them.
  bool read_witnesses(FullBlock& bodies, Height height);
  std::optional<FullBlock> read_bodies(const PublishedResult& result);
  std::optional<PublishedResult> read_result(Height height, std::string_view suffix,
                                             const std::function<bool(const PublishedResult&, const Node&)>& is_valid);

  Findings& findings_;
  std::deque<NodeView> views_;
  Genesis genesis_;
  std::optional<ValidatorSets> validator_sets_;
  std::vector<ChainEntry> chain_;
  bool is_at_boundary_ = true;
};

}  // namespace tuvalo::audit
