#include "sim/cluster.hpp"

#include <spdlog/spdlog.h>

#include "node/run.hpp"
#include "sim/log.hpp"
#include "util/assert.hpp"

namespace tuvalo::sim {
namespace {

using protocol::ValidatorIndex;

constexpr const char* data_directory = "/data";

net::Address make_address(ValidatorIndex validator, uint16_t port) {
  return {fmt::format("validator-{}", validator), port};
}

protocol::Genesis make_genesis(const ClusterOptions& options) {
  protocol::Genesis genesis{.name = "simulation",
                            .proof_profile = crypto::ProofProfile::none,
                            .proof_iteration_count = 0,
                            .snapshot_blocks = options.snapshot_blocks,
                            .parameters = {.epoch_blocks = options.epoch_blocks,
                                           .governance_delay_blocks = 1,
                                           .jail_after_blocks = options.jail_after_blocks,
                                           .fee_payout_unit = protocol::Money(1000)},
                            .markets = {{.name = "BTCUSDC"}}};
  for (const uint64_t stake_usd : options.stakes_usd) {
    const auto index = static_cast<ValidatorIndex>(genesis.validators.size());
    genesis.validators.push_back({make_descriptor(index), make_operator_key(index).get_public_key(),
                                  protocol::Stake(stake_usd * protocol::micro_usd_per_usd)});
  }
  genesis.protocol_version = options.protocol_version;
  if (genesis.protocol_version > protocol::last_frozen_version)
    genesis.markets[0].fee_tiers = {{protocol::Money(1'000 * protocol::micro_usd_per_usd), -100, 300}};
  return genesis;
}

}  // namespace

crypto::SigningKey make_consensus_key(ValidatorIndex validator) {
  return crypto::SigningKey::from_seed(crypto::hash_encoded("sim/consensus-key", validator));
}

crypto::SigningKey make_next_consensus_key(ValidatorIndex validator) {
  return crypto::SigningKey::from_seed(crypto::hash_encoded("sim/next-consensus-key", validator));
}

crypto::SigningKey make_operator_key(ValidatorIndex validator) {
  return crypto::SigningKey::from_seed(crypto::hash_encoded("sim/operator-key", validator));
}

protocol::ValidatorDescriptor make_descriptor(ValidatorIndex validator) {
  const auto format_address = [&](uint16_t port) { return net::to_string(make_address(validator, port)); };
  return {fmt::format("validator-{}", validator),
          make_consensus_key(validator).get_public_key(),
          {},
          {format_address(peer_port), format_address(sync_port), format_address(client_port), format_address(80)}};
}

Cluster::Cluster(const ClusterOptions& options)
    : scheduler(options.seed),
      genesis(make_genesis(options)),
      fabric(scheduler, options.max_network_delay),
      checker(scheduler, genesis),
      has_network_threads_(options.has_network_threads),
      max_body_bytes_(options.max_body_bytes),
      lane_options_{.max_direct_bytes_per_second = options.max_direct_bytes_per_second,
                    .max_guard_push_orders_per_second = options.max_guard_push_orders_per_second,
                    .max_pool_bytes = options.max_pool_bytes} {
  set_log_source(&scheduler);
  for (size_t index = 0; index < genesis.validators.size(); ++index) add_host(index);
  fabric.set_observer(std::bind_front(&PromiseAuditor::on_frame, &promises));
  run_periodic_checks();
}

Cluster::~Cluster() {
  for (const auto& process : processes_) process->stop();
  for (Host& host : hosts) host.validator.reset();
  for (const auto& process : processes_) process->release_tasks();
  set_log_source(nullptr);
}

Host& Cluster::add_host(ValidatorIndex validator) {
  Host& host = hosts.emplace_back(hosts.size(), validator);
  host.disk = std::make_unique<storage::MemoryFileSystem>();
  // A validator that joins later starts on an empty disk.
  if (validator < genesis.validators.size()) TUVALO_ASSERT(node::initialize_data_directory(*host.disk, data_directory));
  return host;
}

Process& Cluster::create_process(HostId host, const MachineConditions& conditions) {
  return *processes_.emplace_back(std::make_unique<Process>(scheduler, fabric, host, conditions));
}

node::ValidatorConfig Cluster::make_config(const Host& host) const {
  const ValidatorIndex index = host.validator_index;
  return {.genesis = genesis,
          .consensus_keys = {make_consensus_key(index), make_next_consensus_key(index)},
          .storage_key = crypto::SecretKey(crypto::hash_encoded("sim/storage-key", index)),
          .data_directory = data_directory,
          .max_body_bytes = max_body_bytes_,
          .listen = {make_address(index, peer_port), make_address(index, sync_port), make_address(index, client_port)},
          .threads = {.has_network_threads = has_network_threads_},
          .lanes = lane_options_};
}

void Cluster::start(Host& host) {
  if (host.validator) return;
  spdlog::info("starting host {}", host.id);
  host.conditions.paused_until = {};
  host.process = &create_process(host.id, host.conditions);
  host.validator = node::create_validator(
      make_config(host),
      {*host.process, *host.disk, host.process->get_random(),
       [this, &host](const Error& error) { on_fatal_error(host, error); },
       [this, &host](const protocol::BlockPtr& block) { checker.on_finalized(host.id, block); },
       [this, &host](const execution::BlockResultPtr& result) { checker.on_executed(host.id, result); }});
  if (const Result<> started = host.validator->start(); !started) return on_fatal_error(host, started.error());
  host.validator->set_prices({{0, oracle_price}}, true, [](const Result<>&) {});
  if (!deposits_.empty()) host.validator->apply_deposit_request({deposits_}, [](const auto&) {});
}

void Cluster::start_all() {
  for (Host& host : hosts) start(host);
}

void Cluster::on_fatal_error(Host& host, const Error& error) {
  if (!host.has_failing_disk) checker.fail("host {} stopped: {}", host.id, error.message);
  host.process->stop();
  scheduler.run_after({}, [this, &host, process = host.process] {
    if (host.process == process) cut_power(host);
  });
}

void Cluster::kill(Host& host) {
  if (!host.validator) return;
  spdlog::info("stopping host {}", host.id);
  host.process->stop();
  host.validator.reset();
  std::exchange(host.process, nullptr)->release_tasks();
  host.disk->fail_syncs_after(std::nullopt);
  host.has_failing_disk = false;
}

void Cluster::cut_power(Host& host) {
  spdlog::info("host {} loses power", host.id);
  fabric.reset_connections(host.id, scheduler.draw(0s, 2s));
  host.disk->lose_power(scheduler.draw());
  kill(host);
}

void Cluster::tear_next_write(Host& host) {
  if (!host.validator) return;
  host.has_failing_disk = true;
  host.disk->fail_syncs_after(scheduler.draw(12));
}

void Cluster::replace_disk(Host& host, std::unique_ptr<storage::MemoryFileSystem> disk) {
  kill(host);
  host.disk = std::move(disk);
}

void Cluster::add_deposit(protocol::DepositTarget target, const protocol::AccountId& account, uint64_t amount_usd) {
  deposits_.push_back({deposits_.size(), target, account, protocol::Money(amount_usd * protocol::micro_usd_per_usd)});
  for (Host& host : hosts) {
    if (host.validator) host.validator->apply_deposit_request({{deposits_.back()}}, [](const auto&) {});
  }
}

void Cluster::submit_record(const protocol::Record& record, const crypto::SigningKey& key) {
  const Host& host = hosts[scheduler.draw(hosts.size())];
  if (!host.validator) return;
  host.validator->submit_record(protocol::sign_record(genesis.compute_chain_id(), record, key),
                                [](const Result<>& result) {
                                  if (!result) spdlog::debug("a record was refused: {}", result.error().message);
                                });
}

bool Cluster::is_member(const Host& host) const {
  return std::ranges::count(checker.get_epoch_info().validators, host.validator_index,
                            &protocol::ValidatorInfo::index) > 0;
}

bool Cluster::has_caught_up(protocol::Height height) const {
  return std::ranges::all_of(hosts, [&](const Host& host) {
    if (!host.validator || !is_member(host) || checker.is_faulty(host.validator_index)) return true;
    const node::ValidatorStatus status = host.validator->get_status();
    return status.state == protocol::ChainState::live && status.is_voting && status.finalized_height >= height;
  });
}

bool Cluster::have_lanes_advanced(const protocol::LaneTips& earlier_tips) const {
  const protocol::LaneTips tips = checker.get_finalized_tips();
  return std::ranges::all_of(hosts, [&](const Host& host) {
    if (!host.validator || !is_member(host) || checker.is_faulty(host.validator_index)) return true;
    return get_lane_tip(tips, host.validator_index).sequence >
           get_lane_tip(earlier_tips, host.validator_index).sequence;
  });
}

void Cluster::log_status() const {
  for (const Host& host : hosts) {
    if (!host.validator) continue;
    const node::ValidatorStatus status = host.validator->get_status();
    spdlog::info("host {} is {} at height {} of epoch {}, {}", host.id, get_name(status.state), status.finalized_height,
                 status.epoch, status.is_voting ? "voting" : "not voting");
  }
}

void Cluster::run_periodic_checks() {
  for (const Host& host : hosts) {
    min_clock_skew_ms_ = std::min(min_clock_skew_ms_, host.conditions.clock_skew_ms);
    max_clock_skew_ms_ = std::max(max_clock_skew_ms_, host.conditions.clock_skew_ms);
  }
  const Duration clock_error = (max_clock_skew_ms_ - min_clock_skew_ms_) * 1ms;
  for (const Host& host : hosts) {
    if (host.validator) checker.check_status(host.id, host.validator->get_status(), clock_error);
  }
  promises.poll();
  scheduler.run_after(50ms, [this] { run_periodic_checks(); });
}

}  // namespace tuvalo::sim
