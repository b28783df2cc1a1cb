// Runs many Consensus instances on a seeded clock, network and disk, with a minimal model of the node around each.
#pragma once

#include <functional>
#include <random>

#include "consensus/auditor_testing.hpp"
#include "consensus/consensus.hpp"
#include "protocol/committee_testing.hpp"

namespace tuvalo::consensus {

struct SwarmOptions {
  uint64_t seed = 1;
  // Epoch e has the stakes of row e, cyclically. Zero is a non-member.
  std::vector<std::vector<uint64_t>> stakes{{1, 1, 1, 1}};
  uint64_t epoch_length_blocks = UINT32_MAX;
  std::vector<ValidatorIndex> twins;  // each gets a second node with the same key
  Duration min_delay = 500us;
  Duration max_delay = 1500us;
  Duration sync_latency = 500us;
  Duration max_build_latency{};  // from BuildPayload to its answer
};

class Swarm {
 public:
  struct Disk {
    std::optional<Bytes> safety_record = make_genesis_safety_record();
    BlockPtr executed_block;
    std::vector<BlockPtr> logged_blocks;
  };

  struct Node {
    ValidatorIndex index = 0;
    Duration extra_sync_latency{};
    bool is_honest = true;
    Disk disk;
    std::unique_ptr<health::PeerHealthTable> peers;
    std::unique_ptr<Consensus> consensus;  // null while stopped
    uint64_t incarnation = 0;
    Instant paused_until;
    int64_t clock_skew_ms = 0;
    Duration execution_latency = 1ms;
    std::vector<std::pair<Instant, BlockPtr>> finalized;
    std::vector<EquivocationFound> evidence;
    std::map<std::pair<Epoch, Round>, uint64_t> promise_incarnations;
  };

  // Returns the extra delay of a message, or nothing to drop it. `from` and `to` are node indexes.
  using LinkFilter = std::function<std::optional<Duration>(size_t from, size_t to, const Message& message)>;

  explicit Swarm(SwarmOptions options);

  void start(size_t node_index);
  void start_all();
  void crash(size_t node_index);
  // Tells every other node, after the messages in transit, that its connection to this one is lost.
  void close_connections(size_t node_index);
  // Starts every node and waits until all take their turns as leaders.
  void start_and_settle();
  void run_for(Duration duration);
  // False if `timeout` passes first.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  // Waits until each running honest node has executed `count` blocks above the highest executed now.
  bool wait_for_blocks(uint64_t count, Duration timeout);
  void deliver(ValidatorIndex sender, size_t to, Message message, Duration delay = {});

  uint64_t draw(uint64_t bound) { return random_() % bound; }
  Duration draw(Duration low, Duration high) { return low + Duration(draw((high - low).count() + 1)); }
  Instant get_now() const { return now_; }
  uint64_t get_wall_time_ms() const;
  Height get_height(size_t node_index) const { return nodes[node_index].disk.executed_block->height; }
  const CommitteePtr& get_committee(Epoch epoch);

  template <class Statement>
  Signature sign(const Statement& statement, ValidatorIndex signer) {
    return checker_.sign(keys_.committee->get_chain_id(), statement, keys_.keys[signer]);
  }

  std::vector<Node> nodes;
  Auditor auditor;
  LinkFilter filter;
  std::function<void(size_t from, const Message& message)> on_broadcast;  // of signed messages

 private:
  struct Event {
    Instant time;
    uint64_t sequence = 0;
    size_t node_index = 0;
    std::optional<uint64_t> incarnation;  // absent for a message, which any incarnation receives
    std::function<void(Node&)> action;
    bool operator<(const Event& other) const { return std::tie(time, sequence) > std::tie(other.time, other.sequence); }
  };

  void schedule(size_t node_index, Duration delay, std::function<void(Node&)> action);
  void run_next_event();
  void tick(size_t node_index);
  void run_commands(size_t node_index);
  void run(size_t node_index, SendMessage command);
  void run(size_t node_index, const BroadcastMessage& command);
  void run(size_t node_index, const PersistSafetyRecord& command);
  void run(size_t node_index, const BuildPayload& command);
  void run(size_t node_index, const RequirePayload& command);
  void run(size_t node_index, const BlockFinalized& command);
  void run(size_t node_index, const EpochStarted& command);
  void run(size_t node_index, const EquivocationFound& command);
  void run(size_t node_index, const LaterEpochSeen& command);
  void run(size_t node_index, const ForkDetected& command);
  void send(size_t from, size_t to, Message message);
  void check_synced(const Node& node, const Message& message);
  void execute(size_t node_index, const BlockPtr& block);
  protocol::ResultCertificate announce_next_epoch(const Block& parent, Epoch epoch);

  SwarmOptions options_;
  std::mt19937_64 random_;
  protocol::TestCommittee keys_;
  SignatureChecker checker_;  // shared, so that a signature made here is not verified again
  std::map<Epoch, CommitteePtr> committees_;
  Instant now_{1h};
  uint64_t event_count_ = 0;
  std::vector<Event> events_;  // a heap
};

}  // namespace tuvalo::consensus
