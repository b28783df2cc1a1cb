// Stops the validator when anything that it holds to be final contradicts its peers. That takes more than a third of
// stake to be faulty or to have lost its disks, and this validator's disk may then be the only copy of confirmed
// blocks.
//
// Blocks and results are compared as they arrive. A snapshot skips heights, so its peers are first asked for their
// certificates of this validator's own last heights. Peers are also asked in rotation, which finds a fork whose other
// branch is shorter or never sends a block.
//
// A final block above a gap cannot be compared with a branch that ends in the gap. So no block, snapshot or proof in a
// gap is taken from a peer until that peer has shown the block at the gap's top.
#pragma once

#include "ledger/context.hpp"

namespace tuvalo::ledger {

class ForkDetector {
 public:
  // Reads the newest stored certificate on the calling thread.
  ForkDetector(Context& context, std::span<const BlockLink> fetched_blocks);

  // Their arguments must be proven final. Each returns false after it has reported a fork.
  bool add_block(const protocol::Hashed<protocol::Block>& block);
  // For the final block of the safety record. Call it before is_peer_cleared().
  bool add_recovered_block(const protocol::Hashed<protocol::Block>& block);
  bool add_certified_result(const protocol::ResultStatement& result);
  bool check_result(const protocol::ResultStatement& result, const protocol::SignatureSet& signatures);
  // `proof` is not verified, and describes an epoch whose committee is known.
  void check_known_epoch(const protocol::EpochProof& proof);

  // Whether more than a third of stake offers the snapshot and has answered without a contradiction. For a certified
  // snapshot, all who offer it are enough. Asks if not.
  bool try_confirm_snapshot(const catch_up::SnapshotOffer& offer);
  // Whether the peer's block at `height` can be compared with, or leads to, the next block that is known to be final
  // here. Asks if not.
  bool try_confirm_branch(protocol::ValidatorIndex peer, protocol::Height height);
  // The block that narrows the highest gap above `height`, so that a shorter branch can be compared.
  std::optional<catch_up::AncestorRequest> find_missing_ancestor(protocol::Height height) const;
  // False from the first call for `peer` until its chain has been compared with this one.
  bool is_peer_cleared(protocol::ValidatorIndex peer);
  void on_tick();
  void on_reply(protocol::ValidatorIndex peer, const catch_up::ForkCheckReply& reply);

 private:
  enum class Answer : uint8_t { none, same, different, not_stored };
  struct Query {
    Instant sent_at;
    bool is_pending = false;
    Answer answer = Answer::none;
    std::optional<Instant> first_answered_at;
  };

  struct Contact {
    Instant query_at;
    Answer answer = Answer::none;  // the latest

    bool is_cleared() const { return answer == Answer::same || answer == Answer::not_stored; }
  };

  void query_new_peers(Instant now);
  void send_query(protocol::ValidatorIndex peer, protocol::Height height);
  bool try_confirm_height(protocol::ValidatorIndex peer, protocol::Height height);
  // Whether a chain that agrees at `height` could still end in a gap below `initial_height_`.
  bool has_gap_above(protocol::Height height) const;
  void set_answer(protocol::ValidatorIndex peer, protocol::Height height, Answer answer);
  void compare_certificate(protocol::ValidatorIndex peer, const protocol::ResultCertificate& certificate,
                           const std::optional<protocol::ResultCertificate>& stored);
  bool is_contradicted_by_honest_peer() const;

  Context& context_;
  FinalChain chain_;
  protocol::Height certified_height_;  // the highest whose certificate this validator has ever held
  std::map<std::pair<protocol::ValidatorIndex, protocol::Height>, Query> queries_;
  protocol::Height initial_height_;  // the highest that was known to be final at the start
  std::map<protocol::ValidatorIndex, Contact> contacts_;
  Instant poll_at_{};
  size_t poll_count_ = 0;
};

}  // namespace tuvalo::ledger
