// What the ledger needs of the validator around it.
#pragma once

#include "catch_up/messages.hpp"
#include "execution/settler.hpp"
#include "protocol/evidence.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::ledger {

struct Runners {
  TaskRunner& core;
  TaskRunner& execution;  // State::apply()
  TaskRunner& replica;    // the copy of the state that is read and serialized
  TaskRunner& snapshot;   // snapshot files
  TaskRunner& log;        // appends and syncs that votes wait for
  TaskRunner& archive;    // results, reads of history, and peers' requests
  WorkerPool& compute;    // opening and settling blocks
};

// The state that execution continues from: the genesis or a snapshot.
struct LoadedState {
  protocol::BlockPtr block;
  std::optional<protocol::EpochInfo> next_epoch;
  std::optional<protocol::PendingEpoch> pending_epoch;
};

// Every function is called on the core runner, only from Ledger::on_tick(), Ledger::on_message() or a task of the
// ledger's own, and may call the ledger.
class Host {
 public:
  virtual ~Host() = default;

  // See is_bulk(). A peer has at most 32 MiB of replies outstanding.
  virtual void send_message(protocol::ValidatorIndex peer, catch_up::Message message) = 0;
  // To every peer, but not to this validator.
  virtual void broadcast_message(catch_up::Message message) = 0;

  // Returns a finalized block with its batches and verdicts in execution order. While any is missing it returns
  // nothing; with `may_fetch` it also starts to fetch or verify them, and later calls Ledger::retry_collection().
  virtual std::optional<protocol::FullBlock> collect_block(const protocol::LaneTips& parent_tips,
                                                           const protocol::BlockPtr& block, bool may_fetch) = 0;
  // Null while the batch's verdict is undecided. It starts no work.
  virtual const protocol::Verdict* find_verdict(const protocol::Batch& batch) = 0;

  // Heights ascend over these two together, and skip only at on_state_loaded(), which comes first. After a restart they
  // begin below RecoveredLedger::finalized_block. They may also pass the last block that consensus has finalized.
  virtual void on_state_loaded(const LoadedState& state) = 0;
  virtual void on_executed(const protocol::BlockPtr& block, const execution::BlockResultPtr& result) = 0;
  // More than a third of stake has signed this validator's own result. Heights ascend, and skip only at a snapshot.
  // `state_proofs` is null before protocol version 4.
  virtual void on_certified(const execution::BlockResultPtr& result, const execution::StateProofsPtr& state_proofs,
                            const protocol::ResultCertificate& certificate) = 0;
  // A quorum has signed it. Heights ascend and may skip.
  virtual void on_quorum_certified(const protocol::ResultCertificate& certificate) = 0;

  // The epoch after the newest known one, from a finalized boundary block or from a peer.
  virtual void on_committee(const protocol::CommitteePtr& committee, const protocol::EpochProof& proof) = 0;
  virtual void on_equivocation(const protocol::Equivocation<protocol::ResultStatement>& evidence) = 0;
  // A write or a sync failed. Called once. No later sync_log() completes, and the node must stop.
  virtual void on_fatal_error(const Error& error) = 0;
};

}  // namespace tuvalo::ledger
