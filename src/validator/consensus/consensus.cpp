#include "consensus/consensus.hpp"

#include "consensus/replica.hpp"

namespace tuvalo::consensus {

Bytes make_genesis_safety_record() { return encode_safety_record({}); }

Result<std::unique_ptr<Consensus>> Consensus::create(StartState state, SignatureChecker& checker,
                                                     health::PeerHealthTable& peers, Instant now,
                                                     uint64_t wall_time_ms) {
  const Epoch expected_epoch = get_next_block_epoch(*state.finalized_block);
  if (state.committee->get_epoch() != expected_epoch) {
    return make_error("the committee is of epoch {}, expected {}", state.committee->get_epoch(), expected_epoch);
  }
  std::optional<SafetyRecord> record;
  if (state.safety_record) record = TUVALO_TRY(decode_safety_record(*state.safety_record));
  return std::unique_ptr<Consensus>(
      new Consensus(std::make_unique<Replica>(std::move(state), std::move(record), checker, peers, now, wall_time_ms)));
}

Consensus::Consensus(std::unique_ptr<Replica> replica) : replica_(std::move(replica)) {}

Consensus::~Consensus() = default;

void Consensus::on_tick(Instant now, uint64_t wall_time_ms) {
  replica_->set_time(now);
  replica_->on_tick(wall_time_ms);
}

void Consensus::on_message(Instant now, ValidatorIndex sender, const Message& message) {
  replica_->set_time(now);
  replica_->on_message(sender, message);
}

void Consensus::on_peer_activity(Instant now, ValidatorIndex peer) {
  replica_->set_time(now);
  if (peer != get_own_index()) replica_->on_peer_activity(peer);
}

void Consensus::on_connection_lost(Instant now, ValidatorIndex peer) {
  replica_->set_time(now);
  replica_->peers_.on_connection_lost(peer);
  replica_->lease_.on_connection_lost(peer);
  replica_->check_lease();
  replica_->send_heartbeats();
  replica_->advance();
}

void Consensus::on_safety_record_synced(Instant now) {
  replica_->set_time(now);
  replica_->on_safety_record_synced();
}

void Consensus::on_payload_built(Instant now, Round round, const Hash& parent_hash, protocol::Payload payload) {
  replica_->set_time(now);
  replica_->on_payload_built(round, parent_hash, std::move(payload));
}

void Consensus::on_payload_available(Instant now, const Hash& block_hash) {
  replica_->set_time(now);
  replica_->on_payload_available(block_hash);
}

void Consensus::on_block_executed(Instant now, Height height) {
  replica_->set_time(now);
  replica_->executed_height_ = height;
  replica_->peers_.set_own_executed_height(height);
  replica_->executed_at_ = now;
  replica_->advance();
}

void Consensus::add_committee(Instant now, const CommitteePtr& committee) {
  replica_->set_time(now);
  replica_->add_committee(committee);
  replica_->advance();
}

void Consensus::set_ready_to_lead(bool is_ready) { replica_->is_ready_to_lead_ = is_ready; }

bool Consensus::has_commands() const { return !replica_->commands_.empty(); }

std::vector<Command> Consensus::take_commands() { return std::exchange(replica_->commands_, {}); }

std::optional<Instant> Consensus::get_next_deadline() const { return replica_->get_next_deadline(); }

std::vector<LeaderSlot> Consensus::get_upcoming_leaders(size_t count) const {
  return replica_->get_upcoming_leaders(count);
}

Height Consensus::compute_max_height(Round round) const { return replica_->compute_max_height(round); }

uint64_t Consensus::count_skipped_rounds(Round round) const { return replica_->count_skipped_rounds(round); }

Round Consensus::get_open_round(Round min_round) const { return replica_->get_open_round(min_round); }

std::optional<Round> Consensus::get_promise_round() const { return replica_->get_promise_round(); }

std::optional<Instant> Consensus::get_next_proposal_time() const {
  if (replica_->epoch_->proposals.contains(replica_->get_round())) return std::nullopt;
  return replica_->pacemaker_.get_proposal_time();
}

uint64_t Consensus::get_chain_time_ms(Instant now) const { return replica_->clock_.get_time_ms(now); }

std::optional<Instant> Consensus::find_inherited_time(const Committee& committee,
                                                      std::optional<Instant> saved_time) const {
  return replica_->finality_time_bound_.find_inherited_time(committee, saved_time);
}

std::optional<Instant> Consensus::find_time_before_finality(const Committee& committee, Height height) const {
  return replica_->finality_time_bound_.find_time_before_finality(committee, height);
}

Duration Consensus::get_host_clock_offset() const { return replica_->clock_.get_host_clock_offset(); }

const CommitteePtr& Consensus::get_committee() const { return replica_->epoch_->committee; }

std::optional<ValidatorIndex> Consensus::get_own_index() const { return replica_->epoch_->own_index; }

LeaderSlot Consensus::get_current_slot() const {
  const Round round = replica_->get_round();
  return {round, replica_->get_committee().get_leader(round), replica_->pacemaker_.get_proposal_time()};
}

std::vector<BlockPtr> Consensus::list_certified_blocks() const {
  std::vector<BlockPtr> blocks;
  const BlockTree& tree = replica_->tree_;
  for (BlockPtr block = tree.find(replica_->epoch_->highest.qc.statement.block_hash);
       block && block->height > get_finalized_block()->height; block = tree.find(block->get_parent_hash())) {
    blocks.push_back(block);
  }
  return blocks;
}

const BlockPtr& Consensus::get_finalized_block() const { return replica_->finalizer_.get_newest_block(); }

bool Consensus::is_voting() const { return replica_->is_voting() && replica_->now_ < replica_->write_deadline_; }

bool Consensus::has_synced_record() const {
  return replica_->has_record() && replica_->revisions_.is_synced(replica_->new_record_revision_);
}

const Counters& Consensus::get_counters() const { return replica_->counters_; }

}  // namespace tuvalo::consensus
