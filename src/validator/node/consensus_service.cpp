#include "node/consensus_service.hpp"

#include <spdlog/spdlog.h>

#include "util/overloaded.hpp"

namespace tuvalo::node {
namespace {

template <class Statement>
protocol::Evidence make_evidence(const consensus::EquivocationFound& found) {
  return protocol::Equivocation<Statement>{
      found.signer, {found.first}, found.first_signature, {found.second}, found.second_signature};
}

}  // namespace

storage::Path get_safety_path(const storage::Path& data_directory) { return data_directory / "safety"; }

Result<> ConsensusService::open(const protocol::CommitteePtr& committee, const ledger::RecoveredLedger& recovered,
                                protocol::SignatureChecker& checker) {
  const ValidatorConfig& config = context_.config;
  consensus::StartState state{.committee = committee,
                              .keys = config.consensus_keys,
                              .finalized_block = recovered.finalized_block,
                              .recovered_blocks = recovered.blocks,
                              .nonce = context_.random.generate_u64(),
                              .block_interval = std::chrono::milliseconds(config.genesis.block_interval_ms)};
  auto file = storage::SafetyFile::open(context_.file_system, get_safety_path(config.data_directory));
  if (storage::has_error(file, storage::ErrorKind::fatal)) return tl::unexpected(file.error());
  if (file) {
    state.safety_record = file->get_record();
    safety_file_.emplace(std::move(*file));
  } else {
    spdlog::warn("no usable safety record ({}); signing nothing until caught up", file.error().message);
  }
  consensus_ = TUVALO_TRY(consensus::Consensus::create(std::move(state), checker, context_.peers,
                                                       context_.clock.get_now(), context_.clock.get_wall_time_ms()));
  return {};
}

void ConsensusService::on_tick() {
  consensus_->on_tick(context_.clock.get_now(), context_.clock.get_wall_time_ms());
  run_commands();
}

void ConsensusService::on_message(protocol::ValidatorIndex sender, const consensus::Message& message) {
  const protocol::Round old_round = consensus_->get_current_slot().round;
  consensus_->on_message(context_.clock.get_now(), sender, message);
  // Most votes and heartbeats change nothing that cannot wait for the next tick.
  if (consensus_->has_commands() || consensus_->get_current_slot().round != old_round) run_commands();
}

void ConsensusService::on_connection_lost(protocol::ValidatorIndex peer) {
  consensus_->on_connection_lost(context_.clock.get_now(), peer);
  run_commands();
}

void ConsensusService::on_payload_synced(const protocol::BlockPtr& block) {
  consensus_->on_payload_available(context_.clock.get_now(), block->hash);
  run_commands();
}

void ConsensusService::on_block_executed(protocol::Height height,
                                         const std::optional<protocol::EpochInfo>& next_epoch) {
  if (next_epoch) next_epoch_ = next_epoch;
  consensus_->on_block_executed(context_.clock.get_now(), height);
  run_commands();
}

void ConsensusService::add_committee(const protocol::CommitteePtr& committee) {
  consensus_->add_committee(context_.clock.get_now(), committee);
  run_commands();
}

void ConsensusService::run_commands() {
  for (auto commands = consensus_->take_commands(); !commands.empty(); commands = consensus_->take_commands()) {
    for (consensus::Command& command : commands) run_command(command);
  }
  lanes_.update_leader_view(*consensus_);
  leader_.update_view(*consensus_);
  schedule_deadline();
}

void ConsensusService::run_command(consensus::Command& command) {
  using namespace consensus;
  const Overloaded visitor{
      [&](SendMessage& send) { context_.transport.send({send.peer}, std::move(send.message)); },
      [&](BroadcastMessage& broadcast) {
        context_.transport.broadcast(std::move(broadcast.message), broadcast.is_deferrable);
      },
      [&](PersistSafetyRecord& persist) { persist_safety_record(std::move(persist.record)); },
      [&](BuildPayload& request) { leader_.request_payload(consensus_->get_committee(), request); },
      [&](RequirePayload& request) { handlers_.on_proposal(request); },
      [&](BlockFinalized& finalized) {
        if (!finalized.is_recorded) context_.ledger.require_record(finalized.block->height);
        handlers_.on_finalized(finalized.block);
      },
      [&](EpochStarted& started) { handlers_.on_epoch_started(started.committee); },
      [&](EquivocationFound& found) {
        switch (found.type) {
          case EquivocationFound::Type::proposal:
            return handlers_.on_evidence(make_evidence<protocol::ProposalStatement>(found));
          case EquivocationFound::Type::vote:
            return handlers_.on_evidence(make_evidence<protocol::VoteStatement>(found));
          case EquivocationFound::Type::commit_vote:
            return handlers_.on_evidence(make_evidence<protocol::CommitStatement>(found));
        }
      },
      [&](LaterEpochSeen& seen) { context_.ledger.request_epoch_proofs(seen.peer); },
      [&](ForkDetected& fork) { context_.ledger.stop_at_fork(fork.height, fork.own_hash, *fork.other_block); },
  };
  std::visit(visitor, command);
}

void ConsensusService::persist_safety_record(Bytes record) {
  disk_.post([this, record = std::move(record), start_time = context_.clock.get_now()] {
    const auto written =
        safety_file_
            ? safety_file_->write(record)
            : storage::SafetyFile::create(context_.file_system, get_safety_path(context_.config.data_directory), record)
                  .map([this](storage::SafetyFile file) { safety_file_.emplace(std::move(file)); });
    if (!written) return context_.fail(written.error());
    context_.core.post([this, start_time] {
      const Instant now = context_.clock.get_now();
      context_.metrics.observe(Stage::safety_sync, now - start_time);
      consensus_->on_safety_record_synced(now);
      run_commands();
    });
  });
}

void ConsensusService::on_payload_built(const consensus::BuildPayload& request, protocol::Payload payload) {
  add_certificate(*request.parent, payload);
  consensus_->on_payload_built(context_.clock.get_now(), request.round, request.parent->hash, std::move(payload));
  run_commands();
}

void ConsensusService::add_certificate(const protocol::Block& parent, protocol::Payload& payload) const {
  if (!newest_certificate_) return;
  const protocol::ResultHeader& header = newest_certificate_->header;
  const auto& recorded = parent.payload.result_certificate;
  if (header.epoch != consensus_->get_committee()->get_epoch() || header.height > parent.height ||
      (recorded && recorded->header.height >= header.height)) {
    return;
  }
  if (header.next_epoch_hash) {
    if (!next_epoch_ || compute_hash(*next_epoch_) != header.next_epoch_hash) return;
    payload.next_epoch = next_epoch_;
  }
  payload.result_certificate = newest_certificate_;
}

// The core loop's regular tick covers everything else.
void ConsensusService::schedule_deadline() {
  const Instant deadline = consensus_->get_next_deadline().value_or(Instant::max());
  if (deadline >= scheduled_deadline_) return;
  scheduled_deadline_ = deadline;
  context_.core.post_after(std::max(0us, deadline - context_.clock.get_now()), [this, deadline] {
    if (deadline != scheduled_deadline_) return;
    scheduled_deadline_ = Instant::max();
    on_tick();
  });
}

}  // namespace tuvalo::node
