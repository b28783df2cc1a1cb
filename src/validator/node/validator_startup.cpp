// Creates a validator's loops and services from what its disk holds.
#include <spdlog/spdlog.h>

#include "net/huge_pages.hpp"
#include "node/duplicate_guard.hpp"
#include "node/validator_core.hpp"
#include "node/verifier_client_identity.hpp"

namespace tuvalo::node {

using net::Priority;

// Snapshot chunks can keep a slow link busy for seconds.
constexpr Duration bulk_silence_timeout = 5s;

std::unique_ptr<Validator> create_validator(ValidatorConfig config, ValidatorEnvironment environment) {
  return std::make_unique<ValidatorCore>(std::move(config), std::move(environment));
}

ValidatorCore::ValidatorCore(ValidatorConfig config, ValidatorEnvironment environment)
    : config_(std::move(config)),
      environment_(std::move(environment)),
      clock_(environment_.runtime.get_clock()),
      core_(environment_.runtime.create_loop("core", Priority::block_critical)),
      execution_(environment_.runtime.create_loop("execution", Priority::normal)),
      compute_(environment_.runtime.create_pool("compute", config_.threads.compute, Priority::normal)),
      status_time_(clock_.get_now()) {}

std::vector<net::Loop*> ValidatorCore::create_loops(std::string_view name, size_t thread_count, Priority priority) {
  std::vector<net::Loop*> loops(thread_count);
  for (net::Loop*& loop : loops) loop = &environment_.runtime.create_loop(name, priority);
  return loops;
}

Result<> ValidatorCore::load_identities() {
  TUVALO_TRY(retained_keys_.load_keys(environment_.read_data_location()));
  if (const auto key = retained_keys_.find_consensus_key(config_.consensus_keys)) {
    spdlog::warn("consensus key {} was replaced while it was in force; signing with its retained copy until it is not",
                 to_hex(key->get_public_key()));
    config_.consensus_keys.insert(config_.consensus_keys.begin(), *key);
  }
  issuer_ = std::make_shared<net::IdentityIssuer>(clock_, environment_.random, chain_id_, config_.consensus_keys);
  if (config_.verifiers.empty()) return {};
  verifier_client_identity_ =
      TUVALO_TRY(load_verifier_client_identity(config_, environment_.file_system, environment_.random));
  return {};
}

Result<ledger::RecoveredLedger> ValidatorCore::open_ledger() {
  net::Runtime& runtime = environment_.runtime;
  ledger::LedgerOptions options{.directory = config_.data_directory, .keys = config_.consensus_keys};
  options.log.directory = config_.body_directory.empty() ? config_.data_directory / "bodies" : config_.body_directory;
  options.log.max_bytes = config_.max_body_bytes;
  options.max_update_bytes = config_.max_update_bytes;
  options.update_retention_blocks = config_.update_retention_blocks;
  options.max_served_bytes_per_second = config_.max_served_bytes_per_second;
  options.executes_speculatively = config_.executes_speculatively;
  const ledger::Runners runners{core_,
                                execution_,
                                runtime.create_loop("replica", Priority::normal),
                                runtime.create_loop("snapshot", Priority::normal),
                                runtime.create_loop("log", Priority::block_critical),
                                runtime.create_loop("archive", Priority::normal),
                                compute_};
  archive_ = &runners.archive;
  for (TaskRunner* runner : {&runners.execution, &runners.replica}) runner->post(net::enable_huge_pages);
  return ledger::Ledger::open(
      config_.genesis, std::move(options),
      {runners, clock_, environment_.file_system, {config_.storage_key, environment_.random}, checker_, *this});
}

void ValidatorCore::create_order_services(const ledger::RecoveredLedger& recovered) {
  ingress_loop_.emplace(create_loops("ingress", config_.threads.ingress, Priority::latency_critical));
  ingress_.emplace(*context_, *ingress_loop_,
                   IngressService::Handlers{
                       [this](ingress::BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest) {
                         lanes_->submit_batch(token, std::move(body), digest);
                       },
                       [this](promises::PromisedOrders promised) { leader_->on_promised(std::move(promised)); }});
  verification_.emplace(*context_, committee_,
                        VerificationService::Handlers{
                            [this](const verification::RejectEnvelopes& rejection) { lanes_->on_rejection(rejection); },
                            [this] { leader_->on_witness_progress(); },
                            [this](const protocol::BlockPtr& block) { payloads_->on_vote_permitted(block); }});
  lanes_.emplace(*context_, *ingress_, *verification_, committee_, recovered,
                 LaneService::Handlers{[this](const protocol::BatchPtr& batch) { leader_->on_batch(batch); },
                                       [this](const lanes::AcceptPayload& accepted) {
                                         payloads_->on_payload_accepted(accepted);
                                         leader_->on_payload_accepted(accepted);
                                       }});
  payloads_.emplace(*context_, *lanes_, *verification_,
                    [this](const protocol::BlockPtr& block) { consensus_->on_payload_synced(block); });
  leader_.emplace(*context_, *ingress_, *lanes_, *verification_, recovered.finalized_block->height,
                  [this](const consensus::BuildPayload& request, protocol::Payload payload) {
                    consensus_->on_payload_built(request, std::move(payload));
                  });
  flow_.emplace(*context_, *ingress_, *lanes_, *verification_);
}

void ValidatorCore::create_transports() {
  const auto on_later_epoch_suspected = std::bind_front(&ValidatorCore::add_epoch_proof_source, this);
  // The directory's lock keeps two processes from one location.
  std::optional<transport::ProcessId> process_id;
  if (const std::string location = environment_.read_data_location(); !location.empty()) {
    const crypto::Hash hash = crypto::compute_tagged_hash("tuvalo/process-id", to_bytes(location));
    process_id.emplace();
    std::copy_n(hash.begin(), process_id->location.size(), process_id->location.begin());
    process_id->start_nonce = std::bit_cast<uint64_t>(environment_.random.generate_bytes<8>());
  }
  const auto on_refused = [this, guard = std::make_shared<DuplicateGuard>()](protocol::ValidatorIndex peer) {
    guard->on_refusal(clock_.get_now(), peer, *committee_, consensus_->get_consensus().is_voting())
        .map_error(environment_.on_fatal_error);
  };
  const auto on_partial_bulk_frame = [this](protocol::ValidatorIndex peer, Duration frame_age) {
    ledger_->on_partial_frame(peer, frame_age);
  };
  const std::vector<net::Loop*> peer_loops = config_.threads.has_network_threads
                                                 ? create_loops("peer", config_.threads.peer, Priority::block_critical)
                                                 : std::vector{&core_};
  live_transport_.emplace(
      core_, peer_loops, clock_,
      transport::MeshOptions{
          .listen_address = config_.listen.peer,
          .issuer = issuer_,
          .deferral_interval = config_.deferral_interval,
          .on_connection_lost = [this](protocol::ValidatorIndex peer) { consensus_->on_connection_lost(peer); },
          .on_later_epoch_suspected = on_later_epoch_suspected,
          .process_id = process_id,
          .on_refused = on_refused},
      [this](protocol::ValidatorIndex sender, transport::PeerMessage message) {
        consensus_->get_consensus().on_peer_activity(clock_.get_now(), sender);
        on_peer_message(sender, std::move(message));
      });
  bulk_transport_.emplace(core_, std::vector{&environment_.runtime.create_loop("sync", Priority::normal)}, clock_,
                          transport::MeshOptions{.listen_address = config_.listen.sync,
                                                 .issuer = issuer_,
                                                 .address_field = &protocol::ValidatorAddresses::sync,
                                                 .silence_timeout = bulk_silence_timeout,
                                                 .on_later_epoch_suspected = on_later_epoch_suspected,
                                                 .process_id = process_id,
                                                 .on_partial_frame = on_partial_bulk_frame},
                          std::bind_front(&ValidatorCore::on_peer_message, this));
}

Result<> ValidatorCore::create_services(const ledger::RecoveredLedger& recovered) {
  net::Runtime& runtime = environment_.runtime;
  const auto submit_record = [this](Bytes record) { lanes_->submit_record(std::move(record)); };
  const crypto::SigningKey key = find_identity(*committee_, config_.consensus_keys).key;

  create_transports();
  context_.emplace(config_, runtime, clock_, environment_.file_system, environment_.random, *issuer_,
                   verifier_client_identity_, core_, compute_, *live_transport_, peers_, *ledger_, metrics_,
                   environment_.on_fatal_error);
  create_order_services(recovered);
  TaskRunner& safety = runtime.create_loop("safety", Priority::block_critical);
  consensus_.emplace(*context_, safety, *lanes_, *leader_,
                     ConsensusService::Handlers{[this](const consensus::RequirePayload& request) {
                                                  timeline_.on_proposal(request.block->height);
                                                  payloads_->require_payload(request.block, request.parent);
                                                },
                                                std::bind_front(&ValidatorCore::on_finalized, this),
                                                std::bind_front(&ValidatorCore::on_epoch_started, this),
                                                std::bind_front(&ValidatorCore::submit_evidence, this)});
  keys_.emplace(*context_, safety, KeyService::Handlers{submit_record, std::bind_front(&ValidatorCore::on_keys, this)});
  feeds_.emplace(*context_, key, submit_record);
  absences_.emplace(*context_);
  for (const protocol::CommitteePtr& committee : committees_) absences_->add_committee(committee);

  TUVALO_TRY(keys_->load_secrets());
  TUVALO_TRY(feeds_->load_deposits());
  TUVALO_TRY(consensus_->open(committee_, recovered, checker_));
  TUVALO_TRY(ingress_->start(compute_, committee_->get_validators().size()));
  TUVALO_TRY(live_transport_->start());
  return bulk_transport_->start();
}

Result<> ValidatorCore::start() {
  directory_lock_ = TUVALO_TRY(environment_.file_system.lock_directory(config_.data_directory));
  TUVALO_TRY(load_identities());
  ledger::RecoveredLedger recovered = TUVALO_TRY(open_ledger());
  ledger_ = std::move(recovered.ledger);
  committees_ = std::move(recovered.committees);
  epoch_proofs_ = std::move(recovered.epoch_proofs);
  if (!epoch_proofs_.empty()) issuer_->set_epoch_time_ms(epoch_proofs_.back().certificate.header.time_ms);
  const protocol::Block& block = *recovered.finalized_block;
  committee_ = committees_.at(block.epoch.value + (block.payload.next_epoch ? 1 : 0));
  certified_epoch_ = block.epoch;
  if (ledger_->get_result_store().get_certificate(block.height))
    highest_ledger_status_ = {
        .certified_height = block.height, .certified_time_ms = block.time_ms, .certified_epoch = block.epoch};
  if (config_.consensus_keys.size() > 1) TUVALO_TRY(retain_consensus_key());
  spdlog::info("starting at height {} in epoch {}", block.height, committee_->get_epoch());
  TUVALO_TRY(create_services(recovered));
  const api::BlockAge age = api::compute_block_age({.started_at = started_at_, .block_time_ms = block.time_ms},
                                                   started_at_, clock_.get_wall_time_ms());
  status_.stored_tip = {highest_ledger_status_.certified_height, static_cast<uint64_t>(age.duration / 1ms), true};

  // No peer is admitted and no trader is served before this task.
  core_.post([this] {
    ledger_->remember_final_block(*consensus_->get_consensus().get_finalized_block());
    for (const protocol::CommitteePtr& committee : committees_) keys_->on_committee(committee);
    for (const protocol::CommitteePtr& committee : committees_) consensus_->add_committee(committee);
    announce_epochs();
    update_peers();
    on_tick(clock_.get_now());
  });
  return {};
}

}  // namespace tuvalo::node
