// Runs consensus: its timers, its safety record on disk, and its requests to the lanes.
#pragma once

#include "node/leader_service.hpp"
#include "storage/safety_file.hpp"

namespace tuvalo::node {

storage::Path get_safety_path(const storage::Path& data_directory);

class ConsensusService {
 public:
  struct Handlers {
    std::function<void(const consensus::RequirePayload& request)> on_proposal;
    std::function<void(const protocol::BlockPtr& block)> on_finalized;
    std::function<void(const protocol::CommitteePtr& committee)> on_epoch_started;
    std::function<void(const protocol::Evidence& evidence)> on_evidence;
  };

  ConsensusService(ValidatorContext& context, TaskRunner& disk, LaneService& lanes, LeaderService& leader,
                   Handlers handlers)
      : context_(context), disk_(disk), lanes_(lanes), leader_(leader), handlers_(std::move(handlers)) {}

  // Reads the safety record on the calling thread. A missing or damaged one is no error: consensus then waits until
  // it has caught up with a moving chain.
  [[nodiscard]] Result<> open(const protocol::CommitteePtr& committee, const ledger::RecoveredLedger& recovered,
                              protocol::SignatureChecker& checker);

  void on_tick();
  void on_message(protocol::ValidatorIndex sender, const consensus::Message& message);
  void on_connection_lost(protocol::ValidatorIndex peer);
  void on_payload_built(const consensus::BuildPayload& request, protocol::Payload payload);
  void on_payload_synced(const protocol::BlockPtr& block);
  void on_block_executed(protocol::Height height, const std::optional<protocol::EpochInfo>& next_epoch);
  void on_certified(const protocol::ResultCertificate& certificate) { newest_certificate_ = certificate; }
  void add_committee(const protocol::CommitteePtr& committee);

  consensus::Consensus& get_consensus() { return *consensus_; }

 private:
  void run_commands();
  void run_command(consensus::Command& command);
  void persist_safety_record(Bytes record);
  void add_certificate(const protocol::Block& parent, protocol::Payload& payload) const;
  void schedule_deadline();

  ValidatorContext& context_;
  TaskRunner& disk_;
  LaneService& lanes_;
  LeaderService& leader_;
  Handlers handlers_;
  std::unique_ptr<consensus::Consensus> consensus_;
  std::optional<storage::SafetyFile> safety_file_;  // used on `disk_`
  std::optional<protocol::ResultCertificate> newest_certificate_;
  std::optional<protocol::EpochInfo> next_epoch_;
  Instant scheduled_deadline_ = Instant::max();
};

}  // namespace tuvalo::node
