// The parts of State, shared by the files that implement it.
#pragma once

#include "block_io/effects.hpp"
#include "execution/accounts.hpp"
#include "execution/deposit_tracker.hpp"
#include "execution/evidence_window.hpp"
#include "execution/operations.hpp"
#include "execution/oracle.hpp"
#include "execution/order_sequencer.hpp"
#include "execution/replay_window.hpp"
#include "execution/stream_table.hpp"

namespace tuvalo::execution {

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
  BridgeLedger bridge;
  TUVALO_FIELDS(chain_id, snapshot_blocks, parameters, cursor, time_ms, pending_epoch, next_epoch, operators,
                evidence_window, oracle, deposits, unpaid_fees, insurance_deposits, replay_window, accounts, exchange,
                sequencer, streams, since_format<4>, bridge)
};

inline constexpr uint32_t state_format = 4;

[[nodiscard]] Result<> load_genesis(StateData& data, const protocol::Genesis& genesis);
// Applies `effects.block`.
Effects apply_block(StateData& state, Effects effects);
// See State::check_public_record().
[[nodiscard]] Result<> check_record(const StateData& state, const protocol::SignedRecord& record);
// The encoding starts with `state_format`.
void encode_state(Encoder& encoder, const StateData& state);
// Reads what follows the number of the format, which must be the decoder's format version.
void decode_state(Decoder& decoder, StateData& state);

// The exchange's views of the account, with its keys.
protocol::AccountView make_account_summary(const StateData& state, exchange::AccountIndex index);
protocol::AccountView make_account_view(const StateData& state, exchange::AccountIndex index);

// The protocol version of an epoch with the validators `next`, if it were announced now.
protocol::ProtocolVersion choose_next_version(const StateData& state, std::span<const protocol::ValidatorInfo> next);
// The validator set that waits for its key. It is withheld, so that this node neither deals nor acknowledges a key,
// while its announcement would start a version that no present quorum supports.
std::optional<protocol::PendingEpoch> find_pending_epoch(const StateData& state);

// The steps of one block, in this order. Each reports to `effects`, whose `block` is set.

// Moves to the block's height and epoch, pays fees and enacts due proposals.
void begin_block(StateData& state, Effects& effects);
// Returns the deposits to traders' accounts that reached a quorum.
std::vector<protocol::Deposit> apply_records(StateData& state, Effects& effects);
// Applies the deposits and the orders, and ends the exchange's block.
void apply_orders(StateData& state, std::span<const protocol::Deposit> deposits, std::span<const BundleSlots> bundles,
                  Effects& effects);
// Publishes withdrawals, and fixes the next validator set when it is due.
void end_block(StateData& state, Effects& effects);

}  // namespace tuvalo::execution
