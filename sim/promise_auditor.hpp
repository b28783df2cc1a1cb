// Judges every promise that any validator sends, against the final blocks and without the production search.
//
// An honest leader's block or one of its ancestors must carry each promised order, and a valid order must be carried
// with a valid verdict. For each promise that another leader breaks, the auditor does what a trader would: it gathers
// the honest validators' signatures, and submits the evidence until the leader is slashed.
#pragma once

#include <list>

#include "execution/evidence_window.hpp"
#include "sim/checker.hpp"

namespace tuvalo::sim {

class Cluster;
struct Host;

class PromiseAuditor {
 public:
  explicit PromiseAuditor(Cluster& cluster);

  void on_frame(uint16_t server_port, const Bytes& frame);
  void on_signed(const crypto::SignedBundle& bundle);
  void poll();

  // Null until a final block has announced the epoch, and if its dealer alone was a quorum.
  const crypto::EpochSecret* find_secret(protocol::Epoch epoch) const;
  // Every promise that a validator has sent for the order, whether or not its client got or reported it.
  const std::vector<protocol::Promise>& list_promises(const protocol::OrderId& id) { return order_promises_[id]; }
  // Whether each promise found broken has valid evidence, and its leader, if Byzantine, is slashed.
  bool is_settled() const { return open_cases_.empty(); }
  // Counts pre-confirmations by their fate.
  std::string summarize() const;
  size_t get_kept_count() const { return kept_count_; }
  size_t get_broken_count() const { return broken_count_; }

 private:
  struct Carriage {
    protocol::Height height;
    bool is_valid = false;
  };
  struct Case {
    std::string requester;
    protocol::ValidatorIndex leader = 0;
    protocol::Height height;
    protocol::PromisedLeaves request;
    protocol::AbsenceReplies replies{};
  };

  std::optional<protocol::FullBlock> read_block(protocol::Height height) const;
  void add_block(const protocol::FullBlock& block);
  // No promise that the block might keep is judged, because its orders cannot be read.
  void skip_block(protocol::Height height) { first_judged_height_ = height + protocol::max_promise_ancestor_count + 1; }
  void index_batch(const protocol::Block& block, const protocol::VerifiedBatch& verified);
  void judge_promise(const protocol::Block& block, const protocol::PromisedLeaves& promised);
  // Returns whether the case is closed.
  bool advance_case(Case& open_case);

  Cluster& cluster_;
  Checker& checker_;
  protocol::ChainId chain_id_;
  crypto::Prover prover_{0};
  std::map<FixedBytes<32>, crypto::EpochSecret> dealt_secrets_;  // by envelope key
  std::vector<protocol::CommitteePtr> committees_;
  protocol::BlockPtr last_block_;
  protocol::Height epoch_first_height_;
  protocol::Height first_judged_height_;
  execution::EvidenceWindow window_;
  std::multimap<protocol::Hash, Carriage> carriages_;  // by leaf
  std::set<protocol::Hash> valid_leaves_;
  std::multimap<std::pair<protocol::Epoch, protocol::Round>, protocol::PromisedLeaves> promises_;
  std::map<protocol::OrderId, std::vector<protocol::Promise>> order_promises_;
  std::list<Case> open_cases_;
  Instant next_submit_time_;
  size_t kept_count_ = 0;
  size_t void_count_ = 0;
  size_t broken_count_ = 0;
  size_t unjudged_count_ = 0;
};

}  // namespace tuvalo::sim
