// The state and the transition of protocol versions 1 to 3, as release 0.5.0 had them. This library only replays and
// finishes their blocks. Stored result roots depend on every rule here, faults included, so none may change.
#pragma once

#include "frozen/execution/accounts.hpp"
#include "frozen/execution/block_types.hpp"
#include "frozen/execution/deposit_tracker.hpp"
#include "frozen/execution/evidence_window.hpp"
#include "frozen/execution/operations.hpp"
#include "frozen/execution/oracle.hpp"
#include "frozen/execution/order_sequencer.hpp"
#include "frozen/execution/replay_window.hpp"
#include "frozen/execution/stream_table.hpp"

namespace tuvalo::frozen {

struct StateData {
  protocol::ChainId chain_id{};
  uint64_t snapshot_blocks = 1;
  protocol::ChainParameters parameters;
  EpochCursor cursor;
  uint64_t time_ms = 0;

  protocol::CommitteePtr committee;  // encoded as its EpochInfo
  std::optional<protocol::PendingEpoch> pending_epoch;
  std::optional<protocol::EpochInfo> next_epoch;
  OperatorState operators;
  EvidenceWindow evidence_window;
  Oracle oracle;
  DepositTracker deposits;
  protocol::Money unpaid_fees;         // taken from the exchange, and less than a payout unit after each payout
  protocol::Money insurance_deposits;  // on their way into the exchange's fund

  ReplayWindow replay_window;
  AccountTable accounts;
  exchange::Exchange exchange;
  OrderSequencer sequencer;
  StreamTable streams;
  protocol::Height last_padded_height;  // of the last block that can hold an outcome of an order carried so far
  TUVALO_FIELDS(chain_id, snapshot_blocks, parameters, cursor, time_ms, pending_epoch, next_epoch, operators,
                evidence_window, oracle, deposits, unpaid_fees, insurance_deposits, replay_window, accounts, exchange,
                since_format<2>, sequencer, streams, last_padded_height)
};

inline constexpr uint32_t last_format = 3;

[[nodiscard]] Result<> load_genesis(StateData& data, const protocol::Genesis& genesis);
// Applies `effects.block`.
Effects apply_block(StateData& state, Effects effects);
// See State::check_public_record().
[[nodiscard]] Result<> check_record(const StateData& state, const protocol::SignedRecord& record);
// In the format that the release of the state's protocol version wrote, starting with the number of that format.
void encode_state(Encoder& encoder, const StateData& state);
// The input of the migration: `state` as it would enter protocol version 3, in `last_format`.
Bytes encode_last_format(StateData state);
// Reads what follows the number of the format, which must be the decoder's format version.
void decode_state(Decoder& decoder, StateData& state);

// The validator set that waits for its key. An epoch that has fixed none is followed by its own validators, so
// it ends as soon as a quorum runs a release that deals them a key.
std::optional<protocol::PendingEpoch> find_pending_epoch(const StateData& state);

// The orders that one block executes, in that order. In version 1: one for each of its envelopes.
using OrderSequence = std::span<const OpenedOrder* const>;

// The steps of one block, in this order. Each reports to `effects`, whose `block` is set.

// Moves to the block's height and epoch, pays fees and enacts due proposals.
void begin_block(StateData& state, Effects& effects);
// Returns the deposits to traders' accounts that reached a quorum.
std::vector<protocol::Deposit> apply_records(StateData& state, Effects& effects);
// Applies the deposits and the orders, and ends the exchange's block.
void apply_orders(StateData& state, std::span<const protocol::Deposit> deposits, OrderSequence orders,
                  Effects& effects);
// Publishes withdrawals, and fixes the next validator set when it is due.
void end_block(StateData& state, Effects& effects);

}  // namespace tuvalo::frozen
