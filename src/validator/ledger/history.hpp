// The stored history of heights, as it is written after execution, sent to a peer and checked on backfill. These
// functions do per-order work and touch the disk, so they run on the archive runner.
#pragma once

#include "catch_up/backfill.hpp"
#include "ledger/executor.hpp"
#include "ledger/history_votes.hpp"

namespace tuvalo::ledger {

struct HeightHistory {
  protocol::BlockPtr block;
  protocol::ResultCertificate certificate;
  storage::StoredOutputs outputs;
  TUVALO_FIELDS(block, certificate, outputs)
};

// A result root that this validator trusts.
struct TrustedRoot {
  protocol::Height height;
  protocol::Hash root{};
};

// For a block that was replayed from the store, it writes only the missing parts.
[[nodiscard]] storage::StorageResult<> store_executed_block(Context& context, const ExecutedBlock& block,
                                                            const protocol::ResultCertificate& certificate);

// Encodes a HeightHistory or the account updates of each height from the request's last height downwards, up to the
// first that is not stored.
Bytes read_history(Context& context, const catch_up::HistoryRequest& request);

// The highest height below the request's last height of which the part is stored, or zero.
protocol::Height find_lower_height(const storage::ResultStore& store, const catch_up::HistoryRequest& request);

// Checks everything but the signatures: `history` must be exactly what `expected` commits to.
[[nodiscard]] Result<> check_history(const HeightHistory& history, const TrustedRoot& expected);

// Stores a peer's history up to the first invalid height. The history must chain to a stored certificate or to
// `newest`, so the keys of former validators cannot forge it. `votes` must confirm a result that has no such link, and
// padding of protocol version 1 whose epoch key is not in `keys`.
catch_up::HistoryCheck store_fetched_history(Context& context, const catch_up::FetchedHistory& fetched,
                                             const TrustedRoot& newest, const catch_up::CommitteeChain& committees,
                                             const execution::KeyRing& keys, HistoryVotes& votes);

// Probes the next files and reads the permanent parts of `heights`, so that the store reports damage as a gap.
void scrub_history(Context& context, catch_up::HeightRange heights, const catch_up::CommitteeChain& committees);

// Reads the stored proofs of a few epochs from `first_index` on, and writes every absent or damaged one again.
// proofs[i] describes epoch i + 1. Returns the next index.
using EpochProofPtr = std::shared_ptr<const protocol::EpochProof>;
size_t scrub_epoch_proofs(Context& context, std::span<const EpochProofPtr> proofs, size_t first_index);

// The unpruned heights up to `last_height` of which a part is not stored: first those that lack only their updates,
// then those that lack results, each ascending.
std::vector<catch_up::HistoryGap> find_history_gaps(const storage::ResultStore& store, protocol::Height last_height,
                                                    protocol::Height first_update_height);

}  // namespace tuvalo::ledger
