// The validator's composition root: it creates the loops and services, and routes events between them.
#pragma once

#include <mutex>

#include "api/block_age.hpp"
#include "api/finality_time_file.hpp"
#include "net/sharded_loop.hpp"
#include "node/absence_service.hpp"
#include "node/block_timeline.hpp"
#include "node/consensus_service.hpp"
#include "node/feed_service.hpp"
#include "node/flow_service.hpp"
#include "node/former_members.hpp"
#include "node/key_service.hpp"
#include "node/payload_service.hpp"
#include "node/retained_keys.hpp"
#include "node/validator.hpp"

namespace tuvalo::node {

class ValidatorCore final : public Validator, private ledger::Host {
 public:
  ValidatorCore(ValidatorConfig config, ValidatorEnvironment environment);

  // Defined in validator_startup.cpp.
  Result<> start() override;
  Result<> flush_stores() override { return ledger_->flush_stores(); }

  // Defined in validator_requests.cpp.
  ValidatorStatus get_status() const override;
  void format_metrics(Audience audience, std::function<void(std::string)> on_done) override;
  void read_state(std::function<void(const execution::State*)> read) override;
  std::optional<crypto::MerkleAccumulator> get_snapshot_history() const override {
    return ledger_->get_snapshot_history();
  }
  const storage::ResultStore& get_result_store() const override { return ledger_->get_result_store(); }
  const storage::BatchLog& get_batch_log() const override { return ledger_->get_batch_log(); }
  TaskRunner& get_store_runner() override { return *archive_; }
  protocol::WitnessesPtr find_witnesses(const protocol::Hash& batch_digest) const override {
    return verification_->get_witnesses().find_witnesses(batch_digest);
  }
  void set_prices(std::vector<protocol::OraclePrice> prices, bool is_held, Completion on_done) override;
  void apply_deposit_request(execution::DepositRequest request, DepositHandler on_done) override;
  void submit_record(Bytes record, Completion on_done) override;
  protocol::AbsenceReply poll_absence(const std::string& host, protocol::PromisedLeaves request) override {
    return absences_->poll_reply(host, std::move(request));
  }
  void add_epoch_proofs(std::vector<protocol::EpochProof> proofs) override;
  std::set<std::string> take_epoch_proof_sources() override;
  void add_history(protocol::Height last_height, Bytes encoding) override {
    core_.post([this, last_height, encoding = std::move(encoding)] { ledger_->add_history(last_height, encoding); });
  }
  void set_archived_history(ledger::ArchivedHistory archived) override {
    core_.post([this, archived] { ledger_->set_archived_history(archived); });
  }

 private:
  Result<> load_identities();
  Result<ledger::RecoveredLedger> open_ledger();
  Result<> create_services(const ledger::RecoveredLedger& recovered);
  std::vector<net::Loop*> create_loops(std::string_view name, size_t thread_count, net::Priority priority);
  void export_metrics();

  void send_message(protocol::ValidatorIndex peer, catch_up::Message message) override;
  void broadcast_message(catch_up::Message message) override;
  std::optional<protocol::FullBlock> collect_block(const protocol::LaneTips& parent_tips,
                                                   const protocol::BlockPtr& block, bool may_fetch) override;
  const protocol::Verdict* find_verdict(const protocol::Batch& batch) override;
  void on_state_loaded(const ledger::LoadedState& state) override;
  void on_executed(const protocol::BlockPtr& block, const execution::BlockResultPtr& result) override;
  void on_certified(const execution::BlockResultPtr& result, const execution::StateProofsPtr& state_proofs,
                    const protocol::ResultCertificate& certificate) override;
  void on_quorum_certified(const protocol::ResultCertificate& certificate) override {
    consensus_->on_certified(certificate);
  }
  void on_committee(const protocol::CommitteePtr& committee, const protocol::EpochProof& proof) override;
  void on_equivocation(const protocol::Equivocation<protocol::ResultStatement>& evidence) override {
    submit_evidence(evidence);
  }
  void on_fatal_error(const Error& error) override { environment_.on_fatal_error(error); }

  void on_peer_message(protocol::ValidatorIndex sender, transport::PeerMessage message);
  void create_transports();
  void create_order_services(const ledger::RecoveredLedger& recovered);
  void on_tick(Instant due_time);
  void on_finalized(const protocol::BlockPtr& block);
  void advance_execution(const ledger::LoadedState& state);
  void on_epoch_started(const protocol::CommitteePtr& committee);
  void announce_epochs();
  void on_keys(const execution::KeyRing& keys);
  void submit_evidence(const protocol::Evidence& evidence);
  transport::PeerTransport& get_transport(const catch_up::Message& message);
  void update_peers();
  void add_epoch_proof_source(protocol::ValidatorIndex peer);
  void load_requested_keys();
  Result<> retain_consensus_key();
  // Null if this validator is not in the newest known set.
  const protocol::ValidatorInfo* find_own_member() const;
  void update_status();
  // Whether blocks would carry its reports and attestations. In a halt they would only fill its lane.
  bool is_following_chain() const;
  ingress::ChainStatus get_chain_status() const {
    return {status_.state, status_.finalized_height, status_time_ - status_.age, is_behind_quorum_, is_quorum_lost_};
  }
  void save_finality_time(Instant time);
  api::BlockAge compute_certified_block_age(const ledger::LedgerStatus& ledger, Instant now);
  uint64_t get_chain_time_ms() { return consensus_->get_consensus().get_chain_time_ms(clock_.get_now()); }

  ValidatorConfig config_;
  ValidatorEnvironment environment_;
  protocol::ChainId chain_id_ = config_.genesis.compute_chain_id();
  const Clock& clock_;
  net::Loop& core_;
  TaskRunner& execution_;
  WorkerPool& compute_;
  TaskRunner* archive_ = nullptr;  // set when the ledger opens
  Metrics metrics_;
  BlockTimeline timeline_{clock_, metrics_};
  const Instant started_at_ = clock_.get_now();
  api::FinalityTimeFile finality_time_file_{environment_.file_system, config_.data_directory, environment_.boot_id};
  Instant finality_time_save_at_{};
  protocol::SignatureChecker checker_;
  health::PeerHealthTable peers_{clock_.get_now()};

  std::unique_ptr<storage::DirectoryLock> directory_lock_;
  RetainedKeys retained_keys_{
      environment_.file_system, config_.data_directory, {config_.storage_key, environment_.random}};
  std::shared_ptr<net::IdentityIssuer> issuer_;
  net::TlsIdentity verifier_client_identity_;  // unset without verifiers
  std::optional<transport::PeerTransport> live_transport_;
  std::optional<transport::PeerTransport> bulk_transport_;
  std::unique_ptr<ledger::Ledger> ledger_;
  std::optional<ValidatorContext> context_;
  std::optional<net::ShardedLoop> ingress_loop_;
  std::optional<IngressService> ingress_;
  std::optional<VerificationService> verification_;
  std::optional<LaneService> lanes_;
  std::optional<PayloadService> payloads_;
  std::optional<LeaderService> leader_;
  std::optional<FlowService> flow_;
  std::optional<ConsensusService> consensus_;
  std::optional<KeyService> keys_;
  std::optional<FeedService> feeds_;
  std::optional<AbsenceService> absences_;

  std::vector<protocol::CommitteePtr> committees_;  // by epoch
  std::vector<protocol::EpochProof> epoch_proofs_;  // epoch_proofs_[e] proves committees_[e + 1]
  protocol::CommitteePtr committee_;                // the one that consensus runs in
  size_t announced_epoch_count_ = 0;                // to the ingress
  protocol::Epoch certified_epoch_;
  ledger::LedgerStatus highest_ledger_status_;  // by `certified_height`, also from before a restart
  // Of a result that was certified while this validator was caught up, but could not show a low age.
  std::optional<Instant> progress_time_;
  Instant backlog_end_time_;  // of the orders that arrived during the latest stall
  std::map<protocol::PublicKey, protocol::PublicKey> requested_consensus_keys_;  // by the key in force
  FormerMembers former_members_;
  bool is_former_member_ = false;  // or not yet a member
  bool lacks_history_ = false;
  bool is_behind_quorum_ = false;
  bool is_quorum_lost_ = false;

  mutable std::mutex status_mutex_;
  ValidatorStatus status_;  // written on the core loop
  Instant status_time_;
  std::set<std::string> epoch_proof_sources_;
};

}  // namespace tuvalo::node
