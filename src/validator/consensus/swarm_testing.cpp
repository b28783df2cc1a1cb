#include "consensus/swarm_testing.hpp"

#include <spdlog/spdlog.h>

#include "consensus/safety_record.hpp"

namespace tuvalo::consensus {

constexpr uint64_t wall_clock_origin_ms = 1'800'000'000'000;
constexpr Duration max_deferral = 10ms;
constexpr size_t max_logged_block_count = 128;

Swarm::Swarm(SwarmOptions options)
    : options_(std::move(options)),
      random_(options_.seed),
      keys_(std::vector<uint64_t>(options_.stakes.front().size(), 1)) {
  spdlog::set_level(spdlog::level::off);
  const BlockPtr genesis = protocol::make_genesis_block(keys_.committee->get_chain_id());
  auditor.add_block(genesis);
  nodes.resize(keys_.keys.size() + options_.twins.size());
  for (size_t i = 0; i < nodes.size(); ++i) {
    nodes[i].index = i < keys_.keys.size() ? static_cast<ValidatorIndex>(i) : options_.twins[i - keys_.keys.size()];
    nodes[i].is_honest = std::ranges::count(options_.twins, nodes[i].index) == 0;
    nodes[i].disk.executed_block = genesis;
  }
}

const CommitteePtr& Swarm::get_committee(Epoch epoch) {
  CommitteePtr& committee = committees_[epoch];
  if (committee) return committee;
  protocol::EpochInfo info{epoch};
  const std::vector<uint64_t>& stakes = options_.stakes[epoch.value % options_.stakes.size()];
  for (protocol::ValidatorInfo validator : keys_.committee->get_validators()) {
    validator.stake = Stake(stakes[validator.index]);
    if (validator.stake != Stake()) info.validators.push_back(std::move(validator));
  }
  committee = Committee::create(keys_.committee->get_chain_id(), std::move(info)).value();
  auditor.add_committee(committee);
  return committee;
}

uint64_t Swarm::get_wall_time_ms() const { return wall_clock_origin_ms + now_.time_since_epoch() / 1ms; }

void Swarm::start(size_t node_index) {
  Node& node = nodes[node_index];
  if (node.consensus) return;
  const Disk& disk = node.disk;
  StartState state{get_committee(get_next_block_epoch(*disk.executed_block)),
                   {keys_.keys[node.index]},
                   disk.safety_record,
                   disk.executed_block,
                   disk.logged_blocks,
                   random_()};
  node.peers = std::make_unique<health::PeerHealthTable>(now_);
  node.consensus =
      Consensus::create(std::move(state), checker_, *node.peers, now_, get_wall_time_ms() + node.clock_skew_ms).value();
  node.paused_until = now_;
  schedule(node_index, {}, [this, node_index](Node&) { tick(node_index); });
}

void Swarm::start_all() {
  for (size_t i = 0; i < nodes.size(); ++i) start(i);
}

void Swarm::start_and_settle() {
  start_all();
  if (!wait_for_blocks(40, 60s)) auditor.report("the chain did not start");
}

void Swarm::crash(size_t node_index) {
  nodes[node_index].consensus.reset();
  ++nodes[node_index].incarnation;
}

void Swarm::close_connections(size_t node_index) {
  for (size_t to = 0; to < nodes.size(); ++to) {
    schedule(to, options_.max_delay,
             [this, peer = nodes[node_index].index](Node& node) { node.consensus->on_connection_lost(now_, peer); });
  }
}

void Swarm::schedule(size_t node_index, Duration delay, std::function<void(Node&)> action) {
  events_.push_back({now_ + delay, ++event_count_, node_index, nodes[node_index].incarnation, std::move(action)});
  std::push_heap(events_.begin(), events_.end());
}

void Swarm::deliver(ValidatorIndex sender, size_t to, Message message, Duration delay) {
  events_.push_back(
      {now_ + delay, ++event_count_, to, std::nullopt, [this, sender, message = std::move(message)](Node& node) {
         node.consensus->on_message(now_, sender, message);
       }});
  std::push_heap(events_.begin(), events_.end());
}

void Swarm::run_next_event() {
  std::pop_heap(events_.begin(), events_.end());
  Event event = std::move(events_.back());
  events_.pop_back();
  now_ = event.time;
  Node& node = nodes[event.node_index];
  if (!node.consensus || event.incarnation.value_or(node.incarnation) != node.incarnation) return;
  if (now_ < node.paused_until) {
    event.time = node.paused_until;
    events_.push_back(std::move(event));
    std::push_heap(events_.begin(), events_.end());
    return;
  }
  event.action(node);
  run_commands(event.node_index);
}

bool Swarm::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Instant end = now_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.front().time > end) {
      now_ = end;
      return false;
    }
    run_next_event();
  }
  return true;
}

void Swarm::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Swarm::wait_for_blocks(uint64_t count, Duration timeout) {
  Height target;
  for (size_t i = 0; i < nodes.size(); ++i) target = std::max(target, get_height(i) + count);
  const auto has_arrived = [&](const Node& node) {
    return !node.consensus || !node.is_honest || node.disk.executed_block->height >= target;
  };
  return run_until([&] { return std::ranges::all_of(nodes, has_arrived); }, timeout);
}

void Swarm::tick(size_t node_index) {
  Node& node = nodes[node_index];
  node.consensus->on_tick(now_, get_wall_time_ms() + node.clock_skew_ms);
  if (const std::optional<Round> round = node.consensus->get_promise_round()) {
    node.promise_incarnations.try_emplace({node.consensus->get_committee()->get_epoch(), *round}, node.incarnation);
    if (node.is_honest) {
      auditor.limit_height(node.consensus->get_committee()->get_epoch(), *round,
                           node.consensus->compute_max_height(*round));
    }
  }
  schedule(node_index, node.consensus->get_next_deadline().value_or(now_ + max_tick_interval) - now_,
           [this, node_index](Node&) { tick(node_index); });
}

void Swarm::run_commands(size_t node_index) {
  while (true) {
    std::vector<Command> commands = nodes[node_index].consensus->take_commands();
    if (commands.empty()) return;
    for (Command& command : commands) {
      std::visit([&](auto& alternative) { run(node_index, std::move(alternative)); }, command);
    }
  }
}

void Swarm::send(size_t from, size_t to, Message message) {
  const std::optional<Duration> extra_delay = filter ? filter(from, to, message) : Duration();
  if (!extra_delay) return;
  const Duration delay = *extra_delay + draw(options_.min_delay, options_.max_delay);
  deliver(nodes[from].index, to, std::move(message), delay);
}

void Swarm::run(size_t node_index, SendMessage command) {
  for (size_t to = keys_.keys.size(); to < nodes.size(); ++to) {
    if (nodes[to].index == command.peer) send(node_index, to, command.message);
  }
  send(node_index, command.peer, std::move(command.message));
}

void Swarm::run(size_t node_index, const BroadcastMessage& command) {
  // A deferred message is still in its sender's memory, so a crash loses it.
  if (command.is_deferrable) {
    for (size_t to = 0; to < nodes.size(); ++to) {
      if (nodes[to].index == nodes[node_index].index) continue;
      schedule(node_index, draw({}, max_deferral),
               [this, node_index, to, message = command.message](Node&) { send(node_index, to, message); });
    }
    return;
  }
  const Node& node = nodes[node_index];
  auditor.on_message(node.index, node.is_honest, command.message);
  if (node.is_honest) check_synced(node, command.message);
  if (on_broadcast && !std::holds_alternative<Heartbeat>(command.message)) on_broadcast(node_index, command.message);
  for (size_t to = 0; to < nodes.size(); ++to) {
    if (nodes[to].index != node.index) send(node_index, to, command.message);
  }
}

void Swarm::check_synced(const Node& node, const Message& message) {
  const SafetyRecord record = decode_safety_record(node.disk.safety_record.value_or(Bytes())).value_or(SafetyRecord{});
  const auto is_covered = [&](const auto& statement, Round recorded_round) {
    return std::pair(statement.epoch, statement.round) <= std::pair(record.voting.lock.get_epoch(), recorded_round);
  };
  bool is_synced = true;
  if (const auto* vote = std::get_if<Vote>(&message)) {
    is_synced = is_covered(vote->statement, record.voting.voted_round);
  } else if (const auto* timeout = std::get_if<Timeout>(&message)) {
    is_synced = is_covered(timeout->timeout.statement, record.voting.timeout_round);
  } else if (const auto* proposal = std::get_if<Proposal>(&message)) {
    const Block& block = *proposal->block;
    is_synced = is_covered(block, record.leader_round_limit);
    const auto promise = node.promise_incarnations.find({block.epoch, block.round});
    if (promise != node.promise_incarnations.end() && promise->second != node.incarnation) {
      auditor.report(fmt::format("validator {} proposed in round {} of forgotten promises", node.index, block.round));
    }
  }
  if (!is_synced)
    auditor.report(fmt::format("validator {} sent message type {} unsynced", node.index, message.index()));
}

// The write lands some time before its sync is reported, so a crash can fall on either side of it.
void Swarm::run(size_t node_index, const PersistSafetyRecord& command) {
  const Duration latency =
      draw(options_.sync_latency / 2, options_.sync_latency * 3 / 2) + nodes[node_index].extra_sync_latency;
  schedule(node_index, latency / 2, [this, node_index, latency, record = command.record](Node& node) {
    node.disk.safety_record = record;
    schedule(node_index, latency / 2, [this](Node& synced) { synced.consensus->on_safety_record_synced(now_); });
  });
}

protocol::ResultCertificate Swarm::announce_next_epoch(const Block& parent, Epoch epoch) {
  const protocol::ResultHeader header{
      .epoch = epoch, .height = parent.height, .next_epoch_hash = get_committee(epoch + 1)->get_info().hash};
  protocol::ResultCertificate certificate{protocol::Hashed(header)};
  for (const protocol::ValidatorInfo& validator : get_committee(epoch)->get_validators()) {
    certificate.signatures.push_back({validator.index, sign(certificate.get_statement(), validator.index)});
  }
  return certificate;
}

void Swarm::run(size_t node_index, const BuildPayload& command) {
  Node& node = nodes[node_index];
  protocol::Payload payload{command.parent->payload.lane_tips};
  const uint64_t sequence = protocol::get_lane_tip(payload.lane_tips, node.index).sequence + 1;
  protocol::set_lane_tip(payload.lane_tips, {node.index, sequence, crypto::hash_encoded("test/batch", random_())});
  if ((command.parent->height.value + 1) % options_.epoch_length_blocks == 0) {
    const Epoch epoch = get_next_block_epoch(*command.parent);
    payload.result_certificate = announce_next_epoch(*command.parent, epoch);
    payload.next_epoch = get_committee(epoch + 1)->get_info();
  }
  schedule(node_index, options_.max_build_latency > 0us ? draw({}, options_.max_build_latency) : 0us,
           [this, command, payload](Node& leader) {
             leader.consensus->on_payload_built(now_, command.round, command.parent->hash, payload);
           });
}

void Swarm::run(size_t node_index, const RequirePayload& command) {
  schedule(node_index, draw(options_.sync_latency, 3 * options_.sync_latency),
           [this, block = command.block](Node& node) {
             std::vector<BlockPtr>& log = node.disk.logged_blocks;
             if (log.size() > max_logged_block_count && log.front()->height < node.disk.executed_block->height) {
               log.erase(log.begin());
             }
             log.push_back(block);
             node.consensus->on_payload_available(now_, block->hash);
           });
}

void Swarm::run(size_t node_index, const BlockFinalized& command) {
  Node& node = nodes[node_index];
  const BlockPtr& block = command.block;
  auditor.on_finalized(block);
  if (command.proof && !check_finality(*get_committee(block->epoch), {block, *command.proof}, checker_)) {
    auditor.report(fmt::format("the finality proof of height {} is invalid", block->height));
  }
  node.finalized.emplace_back(now_, block);
  schedule(node_index, node.execution_latency, [this, node_index, block](Node&) { execute(node_index, block); });
}

// Like the ledger, it crosses a gap only once another node has executed the blocks in it.
void Swarm::execute(size_t node_index, const BlockPtr& block) {
  Node& node = nodes[node_index];
  if (block->height <= get_height(node_index)) return;
  const auto holds_parent = [&](const Node& peer) {
    return peer.consensus && peer.disk.executed_block->height + 1 >= block->height;
  };
  if (!std::ranges::any_of(nodes, holds_parent)) {
    schedule(node_index, 20ms, [this, node_index, block](Node&) { execute(node_index, block); });
    return;
  }
  node.disk.executed_block = block;
  node.consensus->on_block_executed(now_, block->height);
}

void Swarm::run(size_t node_index, const EpochStarted& command) {
  if (command.committee->get_info().hash != get_committee(command.committee->get_epoch())->get_info().hash) {
    auditor.report(fmt::format("node {} started an epoch with the wrong committee", node_index));
  }
}

void Swarm::run(size_t node_index, const EquivocationFound& command) {
  nodes[node_index].evidence.push_back(command);
  if (nodes[command.signer].is_honest)
    auditor.report(fmt::format("evidence names honest validator {}", command.signer));
}

void Swarm::run(size_t node_index, const LaterEpochSeen& command) {
  const Epoch proven_epoch = get_next_block_epoch(*nodes[command.peer].disk.executed_block);
  schedule(node_index, 5ms, [this, proven_epoch](Node& node) {
    for (Epoch epoch(1); epoch <= proven_epoch; ++epoch) node.consensus->add_committee(now_, get_committee(epoch));
  });
}

void Swarm::run(size_t /*node_index*/, const ForkDetected& command) {
  auditor.report(fmt::format("fork at height {}", command.height));
}

}  // namespace tuvalo::consensus
