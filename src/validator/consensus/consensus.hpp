// Stake-weighted chained BFT consensus as a pure state machine: events in, commands out, time as an argument.
//
// While at most a third of stake is faulty, no two validators finalize different blocks at one height, whatever the
// timing. No signature is handed to the node before the safety record that covers it is synced. docs/consensus.md
// describes the protocol.
//
// After each event the node runs take_commands() until it returns none. Not thread-safe.
#pragma once

#include "consensus/commands.hpp"
#include "util/time.hpp"

namespace tuvalo::consensus {

constexpr Duration max_tick_interval = 5ms;

// The safety record of a validator that has never signed. It is written once, when the data directory is created.
Bytes make_genesis_safety_record();

struct StartState {
  // The committee of the block after `finalized_block`: the next epoch's if that is a boundary block.
  CommitteePtr committee;
  // This validator is the member of each committee whose consensus key is among these. If none is, it only follows.
  std::vector<crypto::SigningKey> keys;
  std::optional<Bytes> safety_record;      // absent if lost or damaged
  BlockPtr finalized_block;                // the last one executed, or protocol::make_genesis_block()
  std::vector<BlockPtr> recovered_blocks;  // those stored for RequirePayload, in any order
  uint64_t nonce = 0;                      // random, and fresh at every start
  Duration block_interval = 50ms;
};

struct LeaderSlot {
  Round round;
  ValidatorIndex leader = 0;
  Instant proposal_time;  // expected, on this validator's monotonic clock; in the past if the leader is late
};

struct Counters {
  uint64_t round_count = 0;
  uint64_t skipped_round_count = 0;    // ended by a timeout certificate, with the leader suspected in advance
  uint64_t timed_out_round_count = 0;  // ended by any other timeout certificate
  uint64_t invalid_message_count = 0;
};

class Replica;

class Consensus {
 public:
  // Fails if the safety record does not decode. `checker` and `peers` must outlive the result, which keeps `peers` up
  // to date.
  [[nodiscard]] static Result<std::unique_ptr<Consensus>> create(StartState state, SignatureChecker& checker,
                                                                 health::PeerHealthTable& peers, Instant now,
                                                                 uint64_t wall_time_ms);
  ~Consensus();

  // Call at get_next_deadline(), and at least every max_tick_interval.
  void on_tick(Instant now, uint64_t wall_time_ms);
  void on_message(Instant now, ValidatorIndex sender, const Message& message);
  // A message for another module has arrived from `peer`, which is therefore not silent. Yields no commands.
  void on_peer_activity(Instant now, ValidatorIndex peer);
  // The connection to `peer` was closed or reset. It counts as silent until its next message.
  void on_connection_lost(Instant now, ValidatorIndex peer);
  void on_safety_record_synced(Instant now);
  // Answers a BuildPayload. Ignored if `round` has ended, has a proposal, or no longer builds on `parent_hash`.
  void on_payload_built(Instant now, Round round, const Hash& parent_hash, protocol::Payload payload);
  void on_payload_available(Instant now, const Hash& block_hash);
  void on_block_executed(Instant now, Height height);
  // Pass every proven committee. A later epoch starts here once a peer proves that the previous one has ended, because
  // an epoch proof alone does not show that.
  void add_committee(Instant now, const CommitteePtr& committee);
  // While false, peers skip this validator's rounds. Initially true.
  void set_ready_to_lead(bool is_ready);

  bool has_commands() const;
  [[nodiscard]] std::vector<Command> take_commands();
  // Absent unless something is due within max_tick_interval.
  std::optional<Instant> get_next_deadline() const;

  // The next `count` distinct leaders that have not yet proposed and are not suspected, this validator included.
  // A leader that will be skipped takes no time: the next one proposes in its slot.
  std::vector<LeaderSlot> get_upcoming_leaders(size_t count) const;
  // The first round from `min_round` on that may still get a proposal, even if this validator suspects its leader.
  Round get_open_round(Round min_round = {}) const;
  // The round for which this validator may sign promises now: its next one, if it is among the next few live leaders.
  std::optional<Round> get_promise_round() const;
  // No block of `round`, which must not have ended, can become final above this height.
  Height compute_max_height(Round round) const;
  // Of the rounds from the current one to the one before `round`: those whose leader a quorum suspects, or abstains.
  uint64_t count_skipped_rounds(Round round) const;
  // When the current round's leader is expected to propose. Absent once it has.
  std::optional<Instant> get_next_proposal_time() const;

  // The committee's time, which blocks and oracle reports carry. See chain_clock.hpp.
  uint64_t get_chain_time_ms(Instant now) const;
  // An instant at which the block of `committee` at `height` was certainly not yet final. See finality_time_bound.hpp.
  std::optional<Instant> find_time_before_finality(const Committee& committee, Height height) const;
  std::optional<Instant> find_inherited_time(const Committee& committee, std::optional<Instant> saved_time) const;
  // This host's wall clock minus the median of the committee's.
  Duration get_host_clock_offset() const;

  const CommitteePtr& get_committee() const;
  // Absent while this validator is not a member of the current committee.
  std::optional<ValidatorIndex> get_own_index() const;
  LeaderSlot get_current_slot() const;
  // The newest block known to be final. BlockFinalized may trail it while ancestors are fetched.
  const BlockPtr& get_finalized_block() const;
  // The highest certified block and its ancestors above the finalized height, as far as they are held.
  std::vector<BlockPtr> list_certified_blocks() const;
  // True for a member that has passed the restart rule and whose execution keeps up with finality.
  bool is_voting() const;
  // Whether a safety record that no peer has contradicted is synced, so that this validator could help to end a halt.
  bool has_synced_record() const;
  const Counters& get_counters() const;

 private:
  explicit Consensus(std::unique_ptr<Replica> replica);

  std::unique_ptr<Replica> replica_;
};

}  // namespace tuvalo::consensus
