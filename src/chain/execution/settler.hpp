// The last of execution's three steps: stealth outputs, account updates and the result root, computed in parallel.
// The result is the same on every validator, whatever the pool.
#pragma once

#include "block_io/block_result.hpp"

namespace tuvalo::execution {

// Not thread-safe.
class Settler {
 public:
  // Before the first block. Also the target for decoding.
  explicit Settler(const protocol::ChainId& chain_id = {});

  // `effects` must be those of the next height. `state_proofs` is set from protocol version 4. It is no part of the
  // result, which validators keep for much longer.
  BlockResultPtr settle(const Effects& effects, WorkerPool& pool, StateProofsPtr* state_proofs = nullptr);

  protocol::Height get_height() const { return protocol::Height(history_.get_leaf_count()); }
  // The result root of get_height(); the chain id at height 0.
  const protocol::Hash& get_last_root() const { return last_root_; }
  const crypto::MerkleAccumulator& get_history() const { return history_; }

  // Under 3 KiB, so the live Settler can be encoded at each snapshot height without a pause.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  void derive_channels(const Effects& effects, WorkerPool& pool);

  protocol::ChainId chain_id_;
  protocol::Hash last_root_;
  crypto::MerkleAccumulator history_;

  // A cache by account index, for one epoch.
  protocol::Epoch channel_epoch_;
  StealthChannels channels_;
};

}  // namespace tuvalo::execution
