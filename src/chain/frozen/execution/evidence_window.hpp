// What is needed to judge evidence: recent epochs' consensus keys and recent finalized blocks' hashes.
#pragma once

#include <deque>
#include <map>

#include "protocol/evidence.hpp"

namespace tuvalo::frozen {

class EvidenceWindow {
 public:
  // Records the next finalized block, and forgets blocks, and whole epochs, more than `window_blocks` before it.
  void add_block(const protocol::Committee& committee, const protocol::Hashed<protocol::Block>& block,
                 uint64_t window_blocks);
  // Returns the offender, or why the evidence proves nothing. `committee` is the current one.
  [[nodiscard]] Result<protocol::ValidatorIndex> verify_evidence(const protocol::Committee& committee,
                                                                 const protocol::Evidence& evidence) const;

  TUVALO_FIELDS(epochs_, height_, block_hashes_)

 private:
  static constexpr size_t hash_prefix_size = 20;

  struct PastEpoch {
    protocol::Height last_height;
    std::map<protocol::ValidatorIndex, protocol::PublicKey> consensus_keys;
    TUVALO_FIELDS(last_height, consensus_keys)
  };

  template <class Statement>
  Result<> check_signature(const protocol::ChainId& chain_id, protocol::ValidatorIndex signer,
                           const Statement& statement, const protocol::Signature& signature) const;
  template <class Statement>
  Result<protocol::ValidatorIndex> verify_offence(const protocol::Committee& committee,
                                                  const protocol::Equivocation<Statement>& evidence) const;
  Result<protocol::ValidatorIndex> verify_offence(const protocol::Committee& committee,
                                                  const protocol::BrokenBatchPromise& evidence) const;
  Result<protocol::ValidatorIndex> verify_offence(const protocol::Committee& committee,
                                                  const protocol::BrokenPromise& evidence) const;
  // The number of blocks after `height`, which must be in the window.
  Result<uint64_t> get_age(protocol::Height height) const;

  std::map<protocol::Epoch, PastEpoch> epochs_;
  protocol::Height height_;
  std::deque<FixedBytes<hash_prefix_size>> block_hashes_;  // up to `height_`
};

}  // namespace tuvalo::frozen
