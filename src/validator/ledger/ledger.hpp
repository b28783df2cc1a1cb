// Everything between "this block is final" and "here is its certified result", and every way of catching up: replay
// from the local disk, certified blocks from peers, snapshots, and backfill of history. docs/recovery.md describes it.
//
// Except for open() and the two store getters, every function is called on the core runner and returns at once; every
// handler is called exactly once, later, on the core runner. Destroy a Ledger only after its runners have stopped.
#pragma once

#include "execution/state.hpp"
#include "ledger/history_status.hpp"
#include "ledger/host.hpp"
#include "protocol/genesis.hpp"
#include "protocol/signature_checker.hpp"
#include "storage/leaf_store.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::ledger {

// Proving a dropped order takes the account updates of this many blocks.
inline constexpr uint64_t min_update_retention_blocks = 2 * protocol::max_expiry_blocks;

struct LedgerOptions {
  storage::Path directory;       // gets the subdirectories "results" and "snapshots"
  storage::BatchLogOptions log;  // the order bodies, which may have a disk of their own
  // This validator is the member of each committee whose consensus key is among these. If none is, it only follows.
  std::vector<crypto::SigningKey> keys;
  // Account updates are pruned at whichever limit comes first, but never within min_update_retention_blocks.
  uint64_t max_update_bytes = uint64_t{128} << 30;
  uint64_t update_retention_blocks = INT64_MAX;
  uint64_t max_served_bytes_per_second = 128 << 20;  // to all peers together
  bool executes_speculatively = true;
  // Validators that differ in it offer different manifests, so it is not part of a validator's configuration.
  uint32_t snapshot_chunk_bytes = catch_up::reply_bytes;
  uint32_t heights_per_file = storage::ResultStoreOptions().heights_per_file;
};

// All of it outlives the Ledger.
struct LedgerEnvironment {
  Runners runners;
  const Clock& clock;
  storage::FileSystem& file_system;
  storage::StorageKey storage_key;
  protocol::SignatureChecker& checker;  // used on the core runner and in open()
  Host& host;
};

struct LedgerStatus {
  protocol::Height executed_height;
  protocol::Height certified_height;
  uint64_t certified_time_ms = 0;  // that block's time
  protocol::Epoch certified_epoch;
  protocol::Height finalized_height;  // the highest that is known to be final
  // False from the start until a quorum is known not to be ahead, while far behind, and after a result mismatch.
  // Reads are answered with `catching_up` while it is false.
  bool is_caught_up = false;
  HistoryStatus history;
  bool is_log_stuck = false;  // a write or sync of the batch log, which precedes each vote, has taken seconds
};

// They are published as metrics, so none may depend on the contents of orders.
struct LedgerCounters {
  uint64_t replayed_block_count = 0;  // from the local disk
  uint64_t fetched_block_count = 0;
  uint64_t backfilled_height_count = 0;
  uint64_t taken_snapshot_count = 0;
  uint64_t downloaded_snapshot_count = 0;
  uint64_t served_bytes = 0;
  uint64_t result_mismatch_count = 0;
  uint64_t confirmed_speculation_count = 0;
  uint64_t discarded_speculation_count = 0;
};

struct CertifiedUpdate {
  protocol::ResultCertificate certificate;
  protocol::ProvenUpdate update;
};

struct RecoveredLedger;
class LedgerService;

enum class UpdatesFailure : uint8_t { not_stored, busy };
using UpdatesPage = Result<std::vector<CertifiedUpdate>, UpdatesFailure>;

class Ledger {
 public:
  using BatchesHandler = std::function<void(std::vector<protocol::BatchPtr>)>;
  using UpdatesHandler = std::function<void(UpdatesPage)>;
  using UpdateHeightsHandler = std::function<void(std::vector<std::optional<protocol::Height>>)>;

  // Opens the stores on the calling thread, and posts nothing. Damage is no error: it is repaired from peers.
  [[nodiscard]] static Result<RecoveredLedger> open(const protocol::Genesis& genesis, LedgerOptions options,
                                                    const LedgerEnvironment& environment);
  ~Ledger();

  // The first call starts loading the state. Call it every few milliseconds.
  // A block is fetched later if `network_delay`, the time that messages queue on the links, may explain its absence.
  void on_tick(Duration network_delay = {});
  void on_message(protocol::ValidatorIndex sender, catch_up::Message message);
  // More bytes have arrived of a frame on the sync mesh that began `frame_age` ago.
  void on_partial_frame(protocol::ValidatorIndex sender, Duration frame_age);
  // A valid proposal with all its batches, in any order. Work on it starts early, but nothing of it is ever shown.
  void on_block_proposed(protocol::BlockPtr block, const std::vector<protocol::BatchPtr>& batches);
  // Heights may skip and repeat. A block that contradicts a final one stops the validator, also after a restart.
  void on_block_finalized(const protocol::BlockPtr& block);
  // For a final block that consensus has recovered and may never report, because it lacks an ancestor.
  void remember_final_block(const protocol::Hashed<protocol::Block>& block);
  // Consensus has no safety record that holds the final block at `height`, so the ledger syncs its hash before it
  // executes it. Call it before on_block_finalized().
  void require_record(protocol::Height height);
  // Call it for each message. While it is false the peer may be on another branch, so no proof may pass to or from it.
  bool is_peer_cleared(protocol::ValidatorIndex peer);
  // Takes untrusted, encoded HeightHistory values from `last_height` downwards, for a gap that ends there.
  void add_history(protocol::Height last_height, Bytes encoding);
  void set_archived_history(const ArchivedHistory& archived);
  // For a contradiction that consensus found. `other_block` is of `height` or of the next.
  void stop_at_fork(protocol::Height height, const protocol::Hash& own_hash,
                    const protocol::Hashed<protocol::Block>& other_block);
  // Something that Host::collect_block() lacked may have arrived. Calls are coalesced.
  void retry_collection();
  void set_key_ring(execution::KeyRing keys);
  // For a peer that claims to be in a later epoch. The result comes through Host::on_committee().
  void request_epoch_proofs(protocol::ValidatorIndex peer);

  void append_batch(protocol::BatchPtr batch);
  void append_witnesses(storage::WitnessRecord record);
  void append_block(protocol::BlockPtr block);
  // Calls `on_synced` once every earlier append is durable. Requests that overlap share one sync.
  void sync_log(Task on_synced);
  // Reads the batch with `digest`, then its predecessors above `after_sequence`, until `max_byte_count` is reached.
  // Only the batches that no stored block covers are found; BlockRequest serves the others.
  void read_pending_batches(const protocol::Hash& digest, uint64_t after_sequence, size_t max_byte_count,
                            BatchesHandler on_read);
  // The same for the witnesses of one batch. They are null if absent.
  void read_pending_witnesses(const protocol::Hash& digest, std::function<void(protocol::WitnessesPtr)> on_read);

  // Runs `read` on the REPLICA runner, between blocks, with the state of the certified height or a later certified
  // one. Its argument is null while no state is loaded.
  void read_certified_state(std::function<void(const execution::State*)> read);
  // The account's first certified updates above `after`, ascending and without gaps: at most `max_count`, and fewer if
  // they are large or slow to find. `not_stored` concerns the first of them. `busy` says nothing about what is stored,
  // and a search that ends with it has made progress for the next.
  void read_updates(const protocol::AccountId& account, protocol::Height after, size_t max_count,
                    UpdatesHandler on_read);
  // For each account: the height of its latest update up to `height`, 0 if it has none, or nothing if unknown here.
  void read_update_heights(std::vector<protocol::AccountId> accounts, protocol::Height height,
                           UpdateHeightsHandler on_read);

  // Makes every certified height durable, on the calling thread. Call it only after the runners have stopped.
  [[nodiscard]] Result<> flush_stores();

  LedgerStatus get_status() const;
  const LedgerCounters& get_counters() const;
  // The accumulator over the results up to the last snapshot height that was certified since the start. Thread-safe.
  std::optional<crypto::MerkleAccumulator> get_snapshot_history() const;
  // Thread-safe; read them on the archive runner. They hold only certified heights.
  const storage::ResultStore& get_result_store() const;
  const storage::BatchLog& get_batch_log() const;
  const storage::LeafStore& get_leaf_store() const;

 private:
  explicit Ledger(std::unique_ptr<LedgerService> service);

  std::unique_ptr<LedgerService> service_;
};

struct RecoveredLedger {
  std::unique_ptr<Ledger> ledger;
  std::vector<protocol::CommitteePtr> committees;  // committees[e] is that of epoch e
  std::vector<protocol::EpochProof> epoch_proofs;  // epoch_proofs[e] proves committees[e + 1]
  // The newest stored block, or the genesis block. `committees` includes the committee of the block after it.
  protocol::BlockPtr finalized_block;
  // Later than `finalized_block`, and durable. Rivals are included, and damage may leave gaps.
  std::vector<protocol::BlockPtr> blocks;
};

}  // namespace tuvalo::ledger
