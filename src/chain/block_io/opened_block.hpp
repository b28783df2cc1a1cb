// A finalized block with its orders decrypted and its records checked.
#pragma once

#include "block_io/key_ring.hpp"
#include "protocol/records.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::execution {

// Where the chain stands in its epoch. It follows from the blocks alone, so a caller that opens blocks ahead of
// State::apply() advances its own copy of State::get_cursor().
struct EpochCursor {
  protocol::Height height;  // of the last block
  protocol::Epoch epoch;
  protocol::Height epoch_first_height{1};
  TUVALO_FIELDS(height, epoch, epoch_first_height)

  // `block` must be the next one.
  void advance(const protocol::Block& block);
  // The keys that executing `block`, the next one, takes: none in epoch 0, then its epoch's, and the previous epoch's
  // in the first previous_key_blocks blocks.
  std::vector<protocol::Epoch> get_required_key_epochs(const protocol::Block& block) const;
  // Whether the state after the last block is a snapshot: every `snapshot_blocks`, and after the last block that takes
  // the previous key, so that a newcomer never needs that key.
  bool is_snapshot_height(uint64_t snapshot_blocks) const;
};

struct OpenedOrder {
  // False if the verdict rejects a slot of its bundle, if its key is out of use, or if no action starts in this slot.
  bool is_valid = false;
  bool is_well_formed = false;
  bool has_valid_possession_proof = false;  // for a Register
  protocol::Action action;                  // only the expiry is set unless `is_well_formed`
  protocol::PublicKey signer{};
  protocol::OrderId id{};
  // Set from protocol version 4 on. OrderSequencer encodes them separately.
  bool continues_bundle = false;  // The previous slot is of the same bundle.
  bool is_atomic = false;
  TUVALO_FIELDS(is_valid, is_well_formed, has_valid_possession_proof, action, signer, id)
};

// A record with a valid signature.
struct OpenedRecord {
  protocol::ValidatorIndex lane = 0;
  protocol::SignedRecord record;
  std::vector<protocol::Deposit> deposits;  // of a DepositAttestation
  uint64_t sequence = 0;                    // of a DepositAttestation
};

struct OpenedBlock {
  protocol::BlockPtr block;
  protocol::Hash verdict_hash{};
  EpochKeyPtr key;  // of the block's epoch; null in epoch 0
  // By batch, so that each is allocated and written by the thread that opens it.
  std::vector<std::vector<OpenedOrder>> orders;
  size_t order_count = 0;
  std::vector<OpenedRecord> records;
  // By batch: its entries, valid or not, or null unless they are under a key that is in use.
  std::vector<DecryptedBatchPtr> carried_entries;
};
using OpenedBlockPtr = std::shared_ptr<const OpenedBlock>;

}  // namespace tuvalo::execution
