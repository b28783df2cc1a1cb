// A whole validator, apart from its HTTP servers. It reaches the outside only through the interfaces that it is given,
// so the simulator runs it unchanged.
#pragma once

#include "api/messages.hpp"
#include "execution/deposit_attester.hpp"
#include "execution/settler.hpp"
#include "execution/state.hpp"
#include "ledger/history_status.hpp"
#include "node/metrics.hpp"
#include "node/validator_config.hpp"
#include "protocol/absence.hpp"
#include "protocol/client_messages.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::node {

struct ValidatorStatus {
  protocol::ChainState state = protocol::ChainState::catching_up;
  protocol::Height finalized_height;  // the newest whose result is certified here
  Duration age{};
  protocol::Epoch epoch;
  protocol::ValidatorIndex leader = 0;
  bool is_voting = false;
  protocol::Epoch newest_known_epoch;  // whose committee is proven
  ledger::HistoryStatus history;
  bool is_age_estimated = true;  // otherwise `age` is an upper bound
  bool is_quorum_reachable = false;
  Duration clock_offset{};  // this host's wall clock minus the median of the committee's

  bool is_clock_synchronized() const { return abs(clock_offset) <= 1s; }
  protocol::ProtocolVersion protocol_version = protocol::first_protocol_version;  // of `epoch`
  bool is_member = true;                                                          // of the set of `newest_known_epoch`
  bool is_state_current = false;                        // false while a later state is to be expected from peers
  bool is_deposit_queue_lost = false;                   // see DepositFile::is_lost()
  std::optional<protocol::ValidatorIndex> own_index{};  // in the set of `newest_known_epoch`
  // The newest height that was ever certified here. It exceeds `finalized_height` during a replay.
  api::ChainTip stored_tip{};
};

// The references must outlive the validator.
struct ValidatorEnvironment {
  net::Runtime& runtime;
  storage::FileSystem& file_system;
  crypto::RandomSource& random;
  // Called from any thread when a write fails or safety is broken. The owner must then stop the runtime.
  std::function<void(const Error&)> on_fatal_error;
  // Optional, and called on the core loop.
  std::function<void(const protocol::BlockPtr&)> on_block_finalized;
  std::function<void(const execution::BlockResultPtr&)> on_block_executed;
  // Equal for two processes only if their monotonic clocks have the same origin. Empty if that is unknown.
  std::string boot_id{};
  // Returns a text that no copy of the data directory shares, on any host.
  std::function<std::string()> read_data_location = [] { return std::string(); };
};

// Every function is thread-safe, and handlers run on one of the validator's threads. Stop the runtime before
// destroying the validator.
class Validator {
 public:
  using Completion = std::function<void(Result<>)>;
  using DepositHandler = std::function<void(const Result<execution::DepositQueueStatus>&)>;

  virtual ~Validator() = default;

  // Opens the data directory, binds the ports and starts to run. After a failure the runtime must be stopped too.
  [[nodiscard]] virtual Result<> start() = 0;

  // See Ledger::flush_stores(). Requires a successful start() and a stopped runtime.
  [[nodiscard]] virtual Result<> flush_stores() = 0;

  virtual ValidatorStatus get_status() const = 0;
  virtual void format_metrics(Audience audience, std::function<void(std::string)> on_done) = 0;
  // `read` gets the newest certified state, or null while no state is loaded.
  virtual void read_state(std::function<void(const execution::State*)> read) = 0;
  // See Ledger::get_snapshot_history().
  virtual std::optional<crypto::MerkleAccumulator> get_snapshot_history() const = 0;
  // They hold only certified heights.
  virtual const storage::ResultStore& get_result_store() const = 0;
  virtual const storage::BatchLog& get_batch_log() const = 0;
  // A task that is posted here finds `finalized_height` of each earlier status in the stores.
  virtual TaskRunner& get_store_runner() = 0;
  // For the simulator, which has one thread: it reads the state of the core loop. Null unless they are in memory.
  virtual protocol::WitnessesPtr find_witnesses(const protocol::Hash& batch_digest) const = 0;

  // A held price is reported until it is set again.
  virtual void set_prices(std::vector<protocol::OraclePrice> prices, bool is_held, Completion on_done) = 0;
  // An empty request only reads the status.
  virtual void apply_deposit_request(execution::DepositRequest request, DepositHandler on_done) = 0;
  // Puts a signed operator request or evidence into the lane, if the current state would accept it.
  virtual void submit_record(Bytes record, Completion on_done) = 0;
  // Whether the promise was kept. `host` names the caller, who repeats the call while the reply is pending.
  virtual protocol::AbsenceReply poll_absence(const std::string& host, protocol::PromisedLeaves request) = 0;
  // Takes untrusted proofs of consecutive epochs, at most catch_up::max_epoch_proof_count.
  virtual void add_epoch_proofs(std::vector<protocol::EpochProof> proofs) = 0;
  // The public HTTP addresses of the peers that, since the last call, seemed to be in an epoch unknown to this
  // validator.
  virtual std::set<std::string> take_epoch_proof_sources() = 0;
  // See Ledger::add_history().
  virtual void add_history(protocol::Height last_height, Bytes encoding) = 0;
  virtual void set_archived_history(ledger::ArchivedHistory archived) = 0;
};

std::unique_ptr<Validator> create_validator(ValidatorConfig config, ValidatorEnvironment environment);

}  // namespace tuvalo::node
