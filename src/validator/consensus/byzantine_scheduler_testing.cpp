#include "consensus/adversary_testing.hpp"
#include "consensus/swarm_testing.hpp"

namespace tuvalo::consensus {
namespace {

constexpr size_t validator_count = 4;
constexpr int round_count = 24;

// The Byzantine validators are the first ones. They run no node.
class ByzantineScheduler {
 public:
  ByzantineScheduler(uint64_t seed, size_t byzantine_count)
      : swarm_({.seed = seed}), committee_(swarm_.get_committee(Epoch())), byzantine_count_(byzantine_count) {
    for (size_t i = 0; i < byzantine_count; ++i) swarm_.nodes[i].is_honest = false;
    swarm_.on_broadcast = [this](size_t from, const Message& message) { observe(from, message); };
    swarm_.filter = [this](size_t from, size_t to, const Message& message) { return intercept(from, to, message); };
  }

  std::string run() {
    restart_honest_nodes();
    // Honest validators lead only some way into a fresh chain.
    const Round first_round(swarm_.draw(2) == 0 ? 0 : 20);
    while (get_round() < first_round) end_round(get_round());
    for (int i = 0; i < round_count && swarm_.auditor.get_violation().empty(); ++i) play_round(get_round());
    return swarm_.auditor.get_violation();
  }

 private:
  bool draw_chance(uint64_t percent) { return swarm_.draw(100) < percent; }

  Round get_round() {
    Round round;
    for (size_t i = byzantine_count_; i < validator_count; ++i) {
      round = std::max(round, swarm_.nodes[i].consensus->get_current_slot().round);
    }
    return round;
  }

  void play_round(Round round) {
    if (draw_chance(old_qc_percent_)) show_quorum_certificate(swarm_.draw(3));
    const auto is_current = [&](const Proposal& proposal) { return proposal.block->round == round; };
    if (committee_->get_leader(round) >= byzantine_count_) {
      swarm_.run_until([&] { return !proposals_.empty() && is_current(proposals_.back()); }, 50ms);
    }
    if (draw_chance(early_timeout_percent_)) wait_for_timeouts(round);
    for (uint64_t count = 1 + swarm_.draw(2); count > 0; --count) forge_proposal(round);
    for (const Proposal& proposal : std::vector(proposals_)) {
      if (is_current(proposal)) show(proposal, 70);
    }
    if (draw_chance(early_timeout_percent_)) wait_for_timeouts(round);
    if (draw_chance(new_qc_percent_)) show_quorum_certificate(0);
    if (draw_chance(restart_percent_)) restart_honest_nodes();
    end_round(round);
  }

  void wait_for_timeouts(Round round) {
    const auto has_left_round = [&](const Swarm::Node& node) {
      return !node.consensus || node.consensus->get_current_slot().round > round ||
             timeouts_[round].contains(node.index);
    };
    swarm_.run_until([&] { return std::ranges::all_of(swarm_.nodes, has_left_round); }, 3s);
  }

  void end_round(Round round) {
    wait_for_timeouts(round);
    if (const auto tc = assemble_timeout_certificate(round)) {
      show(StatusResponse{.certificates = {.tc = tc}}, 100);
    } else if (const auto& certificates = swarm_.auditor.get_quorum_certificates(); !certificates.empty()) {
      show(StatusResponse{.certificates = {certificates.back()}}, 100);
    }
  }

  void restart_honest_nodes() {
    for (size_t i = byzantine_count_; i < validator_count; ++i) {
      swarm_.crash(i);
      swarm_.start(i);
    }
    swarm_.run_for(400ms);
  }

  // Lets through only what a node needs to restart and to hold blocks, and makes every peer look healthy.
  std::optional<Duration> intercept(size_t from, size_t to, const Message& message) {
    if (const auto* request = std::get_if<StatusRequest>(&message)) {
      if (swarm_.nodes[from].consensus->is_voting()) return std::nullopt;
      if (to < byzantine_count_) swarm_.deliver(to, from, StatusResponse{.nonce = request->nonce, .has_record = true});
      return Duration();
    }
    if (const auto* request = std::get_if<BlockRequest>(&message)) {
      if (BlockPtr block = swarm_.auditor.find_block(request->block_hash)) {
        swarm_.deliver(0, from, BlockResponse{{std::move(block)}});
      }
    }
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
      swarm_.deliver(to, from, Heartbeat{.progress = heartbeat->progress, .first_leader_round = Round()});
    }
    return std::holds_alternative<StatusResponse>(message) ? std::optional(Duration()) : std::nullopt;
  }

  void observe(size_t from, const Message& message) {
    if (const auto* timeout = std::get_if<Timeout>(&message)) {
      timeouts_[timeout->timeout.statement.round].try_emplace(from, timeout->timeout);
    } else if (const auto* proposal = std::get_if<Proposal>(&message)) {
      add_proposal(*proposal);
    }
  }

  void add_proposal(const Proposal& proposal) {
    proposals_.push_back(proposal);
    swarm_.auditor.add_block(proposal.block);
    const protocol::VoteStatement vote{get_block_ref(*proposal.block)};
    const protocol::CommitStatement commit_vote{vote};
    for (ValidatorIndex signer = 0; signer < byzantine_count_; ++signer) {
      swarm_.auditor.on_message(signer, false, Vote{vote, swarm_.sign(vote, signer)});
      swarm_.auditor.on_message(signer, false, CommitVote{commit_vote, swarm_.sign(commit_vote, signer)});
    }
  }

  void show(const Message& message, uint64_t to_all_percent) {
    uint64_t receivers = draw_chance(to_all_percent) ? ~uint64_t{0} : swarm_.draw(1 << validator_count);
    // A leader that is kept uninformed proposes on an old certificate.
    const bool may_exclude_leader = to_all_percent < 100 && draw_chance(uninformed_leader_percent_);
    if (may_exclude_leader) receivers &= ~(uint64_t{1} << committee_->get_leader(get_round() + 1));
    for (size_t to = byzantine_count_; to < validator_count; ++to) {
      if ((receivers >> to & 1) != 0) swarm_.deliver(0, to, message);
    }
    swarm_.run_for(10ms);
  }

  // Age 0 is the newest. Past the oldest is the certificate that starts the epoch.
  QuorumCertificate get_quorum_certificate(size_t age) const {
    const std::vector<QuorumCertificate>& certificates = swarm_.auditor.get_quorum_certificates();
    if (age < certificates.size()) return certificates[certificates.size() - 1 - age];
    return make_epoch_start_qc(Epoch(), protocol::make_genesis_block(committee_->get_chain_id())->hash);
  }

  void show_quorum_certificate(size_t age) { show(StatusResponse{.certificates = {get_quorum_certificate(age)}}, 50); }

  // Takes the honest timeouts that report the lowest certificates.
  std::optional<TimeoutCertificate> assemble_timeout_certificate(Round round) {
    std::vector<TimeoutCertificate::Entry> entries;
    for (const auto& [signer, timeout] : timeouts_[round]) {
      entries.push_back({{signer, timeout.signature}, timeout.statement.qc_round});
    }
    const size_t needed_count = validator_count - 1 - byzantine_count_;
    if (entries.size() < needed_count) return std::nullopt;
    std::ranges::stable_sort(entries, {}, &TimeoutCertificate::Entry::qc_round);
    entries.resize(needed_count);
    for (ValidatorIndex signer = 0; signer < byzantine_count_; ++signer) {
      entries.push_back({{signer, swarm_.sign(TimeoutStatement{Epoch(), round}, signer)}});
    }
    std::ranges::sort(entries, {}, [](const auto& entry) { return entry.signature.signer; });
    return TimeoutCertificate{Epoch(), round, std::move(entries)};
  }

  void forge_proposal(Round round) {
    const ValidatorIndex leader = committee_->get_leader(round);
    if (leader >= byzantine_count_) return;
    const QuorumCertificate qc = get_quorum_certificate(swarm_.draw(3));
    std::optional<TimeoutCertificate> tc;
    if (qc.statement.round + 1 != round) {
      tc = assemble_timeout_certificate(round - 1);
      if (!tc || qc.statement.round >= round) return;
    }
    const BlockPtr parent = swarm_.auditor.find_block(qc.statement.block_hash);
    const auto block = std::make_shared<const protocol::Hashed<Block>>(
        Block{Epoch(), round, parent->height + 1, false, leader,
              std::max(swarm_.get_wall_time_ms() + swarm_.draw(50), parent->time_ms + 1), qc, parent->payload,
              parent->version});
    add_proposal({block, tc, swarm_.sign(protocol::ProposalStatement{get_block_ref(*block)}, leader)});
  }

  Swarm swarm_;
  CommitteePtr committee_;
  ValidatorIndex byzantine_count_;
  std::vector<Proposal> proposals_;
  std::map<Round, std::map<ValidatorIndex, SignedTimeout>> timeouts_;
  // Each seed has its own mix, because each weakness needs a different one.
  uint64_t new_qc_percent_ = 20 + swarm_.draw(60);
  uint64_t early_timeout_percent_ = swarm_.draw(60);
  uint64_t uninformed_leader_percent_ = swarm_.draw(80);
  uint64_t old_qc_percent_ = swarm_.draw(50);
  uint64_t restart_percent_ = swarm_.draw(3) == 0 ? 15 : 0;
};

}  // namespace

std::string run_byzantine_scheduler(uint64_t seed, size_t byzantine_count) {
  return ByzantineScheduler(seed, byzantine_count).run();
}

}  // namespace tuvalo::consensus
