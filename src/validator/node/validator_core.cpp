#include "node/validator_core.hpp"

#include <spdlog/spdlog.h>

#include "util/overloaded.hpp"

namespace tuvalo::node {

using protocol::ChainState;

constexpr Duration tick_interval = 4ms;
static_assert(tick_interval <= consensus::max_tick_interval);
constexpr Duration min_stall_duration = 20ms;
constexpr Duration max_backlog_duration = 500ms;

// After a start, peers have this long to report a later height.
constexpr Duration peer_report_timeout = 2s;
constexpr uint64_t max_current_lag_blocks = 64;
// In a partial partition, blocks can be this far apart.
constexpr Duration progress_timeout = 5s;
// After a restart, it can add this much to the age of the newest block.
constexpr Duration finality_time_save_interval = 500ms;

namespace {

// Whether the message carries or requests a proof that its receiver would keep for good.
bool concerns_finality(const transport::PeerMessage& message) {
  if (const auto* inner = std::get_if<consensus::Message>(&message))
    return !std::holds_alternative<consensus::Heartbeat>(*inner);
  const auto* inner = std::get_if<catch_up::Message>(&message);
  return std::get_if<catch_up::EpochProofRequest>(inner) != nullptr ||
         std::get_if<catch_up::EpochProofReply>(inner) != nullptr;
}

// A former member may not download snapshots.
catch_up::Message remove_offers(catch_up::Message message) {
  if (auto* status = std::get_if<catch_up::PeerStatus>(&message)) status->snapshots.clear();
  return message;
}

}  // namespace

void ValidatorCore::on_peer_message(protocol::ValidatorIndex sender, transport::PeerMessage message) {
  if (former_members_.contains(sender) && !std::holds_alternative<catch_up::Message>(message)) return;
  if (!ledger_->is_peer_cleared(sender) && concerns_finality(message)) return;
  const Overloaded route{
      [&](consensus::Message& inner) { consensus_->on_message(sender, inner); },
      [&](lanes::Message& inner) { lanes_->on_message(sender, std::move(inner)); },
      [&](verification::Message& inner) { verification_->edit_scheduler().on_message(sender, inner); },
      [&](verification::WitnessMessage& inner) {
        verification_->edit_witnesses().on_message(clock_.get_now(), sender, inner);
      },
      [&](catch_up::Message& inner) {
        const bool is_member =
            committee_->find_validator(sender) != nullptr || committees_.back()->find_validator(sender) != nullptr;
        if (is_member || !catch_up::is_for_members_only(inner)) ledger_->on_message(sender, std::move(inner));
      },
      [&](epochs::Message& inner) { keys_->on_message(sender, inner); },
      [&](transport::CutoffNotice& notice) { leader_->on_cutoff_notice(consensus_->get_consensus(), sender, notice); },
  };
  std::visit(route, message);
}

void ValidatorCore::on_tick(Instant due_time) {
  const Instant now = clock_.get_now();
  metrics_.observe(Stage::core_delay, now - due_time);
  const Duration network_delay = flow_->estimate_network_delay(now);
  lanes_->edit_links() = verification_->edit_witnesses().edit_links() = live_transport_->get_links();
  ledger_->on_tick(network_delay);
  consensus_->on_tick();
  verification_->on_tick(now, consensus_->get_consensus(), network_delay);
  lanes_->on_tick(now);
  // Other hosts may have stalled too. Their backlogs then fill the links before any estimate shows a delay.
  if (const Duration stall = now - due_time; stall > min_stall_duration)
    backlog_end_time_ = now + std::min(stall, max_backlog_duration);
  leader_->on_tick(now, network_delay > 0us || now < backlog_end_time_);
  flow_->on_tick(now, *committee_);
  keys_->on_tick(now);
  const ingress::ChainStatus previous = get_chain_status();
  is_behind_quorum_ = peers_.is_behind_quorum();
  is_quorum_lost_ = peers_.get_connectivity(now) == health::Connectivity::below_quorum;
  update_status();
  if (const bool lacks_history = status_.history.missing_block_count > 0;
      std::exchange(lacks_history_, lacks_history) != lacks_history) {
    update_peers();
  }
  if (status_.state != previous.state || status_.finalized_height != previous.finalized_height ||
      is_behind_quorum_ != previous.is_behind_quorum || is_quorum_lost_ != previous.is_quorum_lost) {
    ingress_->post([status = get_chain_status()](ingress::Ingress& ingress) { ingress.set_status(status); });
  }
  // A report makes this validator present, which gives a newcomer its voting stake.
  if (is_following_chain() && consensus_->get_consensus().has_synced_record())
    feeds_->on_tick(now, get_chain_time_ms());
  core_.post_after(tick_interval, [this, due_time = clock_.get_now() + tick_interval] { on_tick(due_time); });
}

void ValidatorCore::save_finality_time(Instant time) {
  const Instant now = clock_.get_now();
  if (environment_.boot_id.empty() || now < finality_time_save_at_) return;
  finality_time_save_at_ = now + finality_time_save_interval;
  archive_->post([this, time] { finality_time_file_.save_time(time); });
}

api::BlockAge ValidatorCore::compute_certified_block_age(const ledger::LedgerStatus& ledger, Instant now) {
  api::AgeEvidence evidence{.started_at = started_at_, .block_time_ms = ledger.certified_time_ms};
  if (ledger.certified_epoch.value < committees_.size()) {
    evidence.time_before_finality = consensus_->get_consensus().find_time_before_finality(
        *committees_[ledger.certified_epoch.value], ledger.certified_height);
  }
  if (evidence.time_before_finality) {
    save_finality_time(*evidence.time_before_finality);
  } else {
    evidence.inherited_time =
        consensus_->get_consensus().find_inherited_time(*committee_, finality_time_file_.get_inherited_time());
  }
  return api::compute_block_age(evidence, now, get_chain_time_ms());
}

void ValidatorCore::update_status() {
  const ledger::LedgerStatus ledger = ledger_->get_status();
  // The process can be paused at any point, so the age and `status_time_` share one reading of the clock.
  const Instant now = clock_.get_now();
  const api::BlockAge age = compute_certified_block_age(ledger, now);
  const consensus::Consensus& consensus = consensus_->get_consensus();
  const health::Connectivity connectivity = peers_.get_connectivity(clock_.get_now());
  ValidatorStatus status{ChainState::live,
                         ledger.certified_height,
                         age.duration,
                         committee_->get_epoch(),
                         consensus.get_current_slot().leader,
                         consensus.is_voting() && !ledger.is_log_stuck && connectivity != health::Connectivity::cut_off,
                         committees_.back()->get_epoch()};
  status.history = ledger.history;
  if (const protocol::ValidatorInfo* member = find_own_member()) status.own_index = member->index;
  status.is_member = status.own_index.has_value();
  status.is_age_estimated = age.is_estimated;
  const bool is_replaying = ledger.certified_height < highest_ledger_status_.certified_height;
  if (!is_replaying) highest_ledger_status_ = ledger;
  const api::BlockAge tip_age = is_replaying ? compute_certified_block_age(highest_ledger_status_, now) : age;
  status.stored_tip = {highest_ledger_status_.certified_height, static_cast<uint64_t>(tip_age.duration / 1ms),
                       tip_age.is_estimated};
  status.is_quorum_reachable = connectivity == health::Connectivity::quorum;
  // Without a quorum, its own newest state is the best that a validator can have.
  status.is_state_current =
      ledger.is_caught_up || (!status.is_quorum_reachable && clock_.get_now() - started_at_ >= peer_report_timeout &&
                              ledger.executed_height > protocol::Height(0) && !is_replaying &&
                              ledger.executed_height + max_current_lag_blocks >= ledger.finalized_height);
  status.is_deposit_queue_lost = feeds_->is_deposit_queue_lost();
  status.clock_offset = consensus.get_host_clock_offset();
  status.protocol_version = committee_->get_version();
  status.state = ingress::get_state_at_age(status.state, status.age);
  // A validator that has left the set hears nothing more, so it must not pass its last height off as a halt.
  if (!ledger.is_caught_up || !consensus.get_own_index()) status.state = ChainState::catching_up;
  // A trader's Status cannot mark an age as estimated.
  if (age.is_estimated && ledger.certified_height > protocol::Height(0)) status.state = ChainState::catching_up;

  if (status.is_clock_synchronized() != status_.is_clock_synchronized()) {
    spdlog::log(status.is_clock_synchronized() ? spdlog::level::info : spdlog::level::warn,
                "this host's clock is {:+} ms from the median of the validators' clocks", status.clock_offset / 1ms);
  }
  if (!status.is_member && status_.is_member) {
    spdlog::warn("this node is not in the validator set of epoch {}: it is jailed, has left or is not admitted yet",
                 status.newest_known_epoch);
  }
  if (status.state != status_.state || status.is_voting != status_.is_voting) {
    spdlog::info("{} at height {}, {}", get_name(status.state), status.finalized_height,
                 status.is_voting ? "voting" : "not voting");
  }
  const std::lock_guard lock(status_mutex_);
  status_ = status;
  status_time_ = now;
}

bool ValidatorCore::is_following_chain() const {
  return status_.state == ChainState::live || (progress_time_ && clock_.get_now() - *progress_time_ < progress_timeout);
}

void ValidatorCore::update_peers() {
  // Later committees come first, so that their keys and addresses win.
  std::map<protocol::ValidatorIndex, protocol::ValidatorInfo> validators;
  for (const auto& committee : {committees_.back(), committee_, committees_[certified_epoch_.value]}) {
    for (const protocol::ValidatorInfo& validator : committee->get_validators())
      validators.try_emplace(validator.index, validator);
  }
  std::vector<protocol::ValidatorInfo> peers;
  peers.reserve(validators.size());
  for (auto& [index, validator] : validators) peers.push_back(std::move(validator));
  is_former_member_ = !find_identity(*committees_.back(), config_.consensus_keys).is_member();
  former_members_.update(committees_, peers);
  live_transport_->set_peers(peers, former_members_.get_former_addresses());
  former_members_.append_to(peers, lacks_history_);
  bulk_transport_->set_peers(peers, former_members_.get_former_addresses());
}

void ValidatorCore::add_epoch_proof_source(protocol::ValidatorIndex peer) {
  const std::lock_guard lock(status_mutex_);
  epoch_proof_sources_.insert(former_members_.get_last_info(peer).addresses.http);
}

void ValidatorCore::load_requested_keys() {
  ledger_->read_certified_state([this](const execution::State* state) {
    if (state == nullptr) return;
    core_.post([this, view = state->get_staking_view()] {
      requested_consensus_keys_.clear();
      for (const auto& [id, entry] : view.operators) {
        const protocol::ValidatorDescriptor in_force = view.get_descriptor_in_force(entry);
        if (in_force.consensus_key != entry.descriptor.consensus_key)
          requested_consensus_keys_.emplace(in_force.consensus_key, entry.descriptor.consensus_key);
      }
      retain_consensus_key().map_error(environment_.on_fatal_error);
    });
  });
}

const protocol::ValidatorInfo* ValidatorCore::find_own_member() const {
  return committees_.back()->find_validator(find_identity(*committees_.back(), config_.consensus_keys).index);
}

Result<> ValidatorCore::retain_consensus_key() {
  const Identity identity = find_identity(*committees_[certified_epoch_.value], config_.consensus_keys);
  if (!identity.is_member()) return {};
  const protocol::PublicKey& key_in_force = identity.key.get_public_key();
  std::vector<protocol::PublicKey> successor_keys;
  // `consensus_keys` is ordered from the oldest to the newest.
  for (auto key = config_.consensus_keys.rbegin(); key->get_public_key() != key_in_force; ++key)
    successor_keys.push_back(key->get_public_key());
  if (const auto requested = requested_consensus_keys_.find(key_in_force); requested != requested_consensus_keys_.end())
    successor_keys.push_back(requested->second);
  TUVALO_TRY(retained_keys_.set_consensus_key(identity.key, std::move(successor_keys)));
  return {};
}

void ValidatorCore::on_finalized(const protocol::BlockPtr& block) {
  timeline_.finish_stage(block->height, Stage::consensus);
  leader_->on_finalized(block, lanes_->on_block_finalized(*block));
  ledger_->on_block_finalized(block);
  if (environment_.on_block_finalized) environment_.on_block_finalized(block);
}

void ValidatorCore::on_epoch_started(const protocol::CommitteePtr& committee) {
  spdlog::info("epoch {} starts with {} validators", committee->get_epoch(), committee->get_validators().size());
  committee_ = committee;
  verification_->on_epoch_started(committee);
  lanes_->on_epoch_started(committee);
  const crypto::SigningKey key = find_identity(*committee, config_.consensus_keys).key;
  feeds_->set_key(key);
  announce_epochs();
  update_peers();
}

void ValidatorCore::announce_epochs() {
  const size_t epoch_count = std::min<size_t>(committee_->get_epoch().value, epoch_proofs_.size());
  for (; announced_epoch_count_ < epoch_count; ++announced_epoch_count_) {
    ingress_->post(
        [proof = epoch_proofs_[announced_epoch_count_]](ingress::Ingress& ingress) { ingress.enter_epoch(proof); });
  }
}

void ValidatorCore::on_committee(const protocol::CommitteePtr& committee, const protocol::EpochProof& proof) {
  issuer_->set_epoch_time_ms(proof.certificate.header.time_ms);
  committees_.push_back(committee);
  epoch_proofs_.push_back(proof);
  keys_->on_committee(committee);
  consensus_->add_committee(committee);
  absences_->add_committee(committee);
  announce_epochs();
  update_peers();
}

void ValidatorCore::on_keys(const execution::KeyRing& keys) {
  ledger_->set_key_ring(keys);
  verification_->set_keys(keys);
  leader_->set_keys(keys);
  absences_->set_keys(keys);
  feeds_->set_epoch_keys(keys);
  ingress_->post([keys](ingress::Ingress& ingress) { ingress.set_keys(keys); });
}

void ValidatorCore::submit_evidence(const protocol::Evidence& evidence) {
  spdlog::warn("submitting evidence that a validator signed conflicting statements");
  lanes_->submit_record(protocol::sign_record(committee_->get_chain_id(), evidence, config_.consensus_keys.front()));
}

void ValidatorCore::send_message(protocol::ValidatorIndex peer, catch_up::Message message) {
  if (former_members_.contains(peer)) return bulk_transport_->send({peer}, remove_offers(std::move(message)));
  if (is_former_member_) return bulk_transport_->send({peer}, std::move(message));
  // It may be jailed, which it learns only from a peer that has answered.
  if (!status_.is_quorum_reachable && std::holds_alternative<catch_up::ForkCheckRequest>(message))
    bulk_transport_->send({peer}, message);
  const bool is_deferrable = catch_up::is_deferrable(message);
  get_transport(message).send({peer}, std::move(message), is_deferrable);
}

void ValidatorCore::broadcast_message(catch_up::Message message) {
  if (is_former_member_ && !catch_up::is_bulk(message)) {
    bulk_transport_->broadcast(message);
  } else if (std::holds_alternative<catch_up::PeerStatus>(message) && !former_members_.get_indexes().empty()) {
    bulk_transport_->send(former_members_.get_indexes(), remove_offers(message));
  }
  const bool is_deferrable = catch_up::is_deferrable(message);
  get_transport(message).broadcast(std::move(message), is_deferrable);
}

transport::PeerTransport& ValidatorCore::get_transport(const catch_up::Message& message) {
  return catch_up::is_bulk(message) ? *bulk_transport_ : *live_transport_;
}

std::optional<protocol::FullBlock> ValidatorCore::collect_block(const protocol::LaneTips& parent_tips,
                                                                const protocol::BlockPtr& block, bool may_fetch) {
  auto full_block = payloads_->collect_block(parent_tips, block, may_fetch);
  if (full_block) timeline_.finish_stage(block->height, Stage::verdicts);
  return full_block;
}

const protocol::Verdict* ValidatorCore::find_verdict(const protocol::Batch& batch) {
  return verification_->get_scheduler().find_verdict(batch.header.hash);
}

void ValidatorCore::advance_execution(const ledger::LoadedState& state) {
  lanes_->on_block_executed(state.block->height);
  leader_->on_executed(state.block->height);
  // An acknowledgement of the next key also tells the others that this member can vote in the next set.
  const consensus::Consensus& consensus = consensus_->get_consensus();
  keys_->on_pending_epoch(consensus.has_synced_record() || !consensus.get_own_index() ? state.pending_epoch
                                                                                      : std::nullopt);
  consensus_->on_block_executed(state.block->height, state.next_epoch);
}

void ValidatorCore::on_state_loaded(const ledger::LoadedState& state) {
  spdlog::info("loaded the state of height {}", state.block->height);
  advance_execution(state);
  ingress_->load_collateral();
  ingress_->load_stream_gaps();
  load_requested_keys();
}

void ValidatorCore::on_executed(const protocol::BlockPtr& block, const execution::BlockResultPtr& result) {
  timeline_.finish_stage(block->height, Stage::execution);
  advance_execution({block, result->next_epoch, result->pending_epoch});
  ingress_->post([result](ingress::Ingress& ingress) {
    ingress.charge_block(result->header.height, result->activities);
    ingress.add_stream_gaps(result->header.height, result->stream_gaps);
  });
  if (environment_.on_block_executed) environment_.on_block_executed(result);
}

void ValidatorCore::on_certified(const execution::BlockResultPtr& result, const execution::StateProofsPtr& state_proofs,
                                 const protocol::ResultCertificate& certificate) {
  const protocol::ResultHeader& header = result->header;
  timeline_.finish_stage(header.height, Stage::certificate);
  timeline_.forget_through(header.height);
  update_status();
  // A newcomer that reaches no quorum must not report, because that would give it voting stake.
  const bool is_age_overstated = status_.state != ChainState::live && !status_.is_quorum_reachable &&
                                 status_.is_state_current && status_.is_member && find_own_member()->stake.value > 0;
  progress_time_ = is_age_overstated ? std::optional(clock_.get_now()) : std::nullopt;
  // One task sets both, so that no trader gets one block's age with another's result.
  ingress_->post([status = get_chain_status(), result, state_proofs,
                  signatures = certificate.signatures](ingress::Ingress& ingress) {
    ingress.set_status(status);
    ingress.on_result(result, state_proofs, signatures);
  });
  if (header.epoch > certified_epoch_) {
    certified_epoch_ = header.epoch;
    retain_consensus_key().map_error(environment_.on_fatal_error);
    update_peers();
  }
  if (is_following_chain()) feeds_->on_block_certified();
  if (result->public_result.is_epoch_start ||
      std::ranges::count(result->public_result.staking_events, protocol::StakingEventKind::descriptor_updated,
                         &protocol::StakingEvent::kind) > 0) {
    load_requested_keys();
  }
}

}  // namespace tuvalo::node
