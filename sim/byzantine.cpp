#include "sim/byzantine.hpp"

#include "protocol/supported_version.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::sim {
namespace {

using namespace protocol;

// Each rewrite() changes a message in place, and returns false to drop it.
class Rewriter {
 public:
  Rewriter(Cluster& cluster, const Host& host, std::set<Misbehavior> misbehaviors)
      : host_(host),
        scheduler_(cluster.scheduler),
        checker_(cluster.checker),
        promises_(cluster.promises),
        chain_id_(cluster.genesis.compute_chain_id()),
        index_(host.validator_index),
        key_(make_consensus_key(index_)),
        misbehaviors_(std::move(misbehaviors)),
        victims_(scheduler_.draw() | scheduler_.draw()) {}

  net::SharedFrame operator()(HostId receiver, uint16_t server_port, net::SharedFrame frame) {
    if (frame->empty() || *frame == make_version_greeting()) return frame;
    is_victim_ = (victims_ >> receiver % 64 & 1) != 0;
    // A validator is both a server and a client of client ports.
    std::optional<Bytes> bytes = server_port != client_port         ? rewrite_frame<transport::PeerMessage>(*frame)
                                 : decode<ValidatorMessage>(*frame) ? rewrite_frame<ValidatorMessage>(*frame)
                                                                    : rewrite_frame<TraderMessage>(*frame);
    if (!bytes) return nullptr;
    if (has(Misbehavior::flip_bits) && scheduler_.draw_chance(10)) flip_bit(*bytes);
    return std::make_shared<const Bytes>(std::move(*bytes));
  }

 private:
  bool has(Misbehavior misbehavior) const { return misbehaviors_.contains(misbehavior); }

  void flip_bit(MutableByteView bytes) {
    if (!bytes.empty()) bytes[scheduler_.draw(bytes.size())] ^= 1U << scheduler_.draw(8);
  }

  template <class Statement>
  Signature sign(const Statement& statement) const {
    return key_.sign(compute_signing_hash(chain_id_, statement));
  }

  template <class Message>
  std::optional<Bytes> rewrite_frame(const Bytes& frame) {
    Message message = decode<Message>(frame).value();
    return rewrite(message) ? std::optional(encode(message)) : std::nullopt;
  }

  template <class... Alternatives>
  bool rewrite(std::variant<Alternatives...>& message) {
    return std::visit([this](auto& alternative) { return rewrite(alternative); }, message);
  }

  template <class Message>
  bool rewrite(Message& /*message*/) {
    return true;
  }

  bool rewrite(consensus::Proposal& proposal) {
    Block block = *proposal.block;
    if (block.proposer != index_ || block.is_epoch_tail) return true;
    const BlockPtr parent = checker_.find_block(block.epoch, block.parent.statement.round);
    if (has(Misbehavior::break_promises) && parent) {
      block.payload.lane_tips = parent->payload.lane_tips;
      block.payload.arrival_ranks = {};
    }
    if (has(Misbehavior::equivocate) && is_victim_) ++block.time_ms;
    proposal.block = std::make_shared<const Hashed<Block>>(std::move(block));
    proposal.signature = sign(ProposalStatement{consensus::get_block_ref(*proposal.block)});
    return true;
  }

  bool rewrite(consensus::Heartbeat& heartbeat) {
    if (!has(Misbehavior::lie_about_progress)) return true;
    heartbeat.report.executed_height = heartbeat.progress.finalized_height = draw_false_height();
    heartbeat.progress.epoch = heartbeat.progress.epoch + scheduler_.draw(2);
    heartbeat.report.impaired_peers = heartbeat.suspects = {0, 1, 2, 3, 4, 5, 6};
    heartbeat.report.verification_backlog_ms.reset();
    return true;
  }

  bool rewrite(lanes::BatchMessage& message) {
    if (has(Misbehavior::censor_traders) || (has(Misbehavior::withhold_batches) && is_victim_)) return false;
    if (has(Misbehavior::withhold_witnesses) && is_victim_) message.witnesses.reset();
    const bool is_forging = has(Misbehavior::forge_orders) || has(Misbehavior::alter_witnesses) ||
                            has(Misbehavior::seal_with_old_key) || has(Misbehavior::sign_rival_batches);
    // The validator repeats its real batches until they are final, so without pauses their number would only grow.
    const bool is_paused = scheduler_.get_now().time_since_epoch() / 250ms % 2 == 1;
    if (!is_forging || is_paused || message.batch->header.lane != index_) return true;
    const Hash digest = message.batch->header.hash;
    if (!forged_batches_.contains(digest)) {
      const WitnessesPtr witnesses = host_.validator ? host_.validator->find_witnesses(digest) : nullptr;
      if (!witnesses && message.batch->body.has_entries()) return true;
      BatchPtr forged = forge_batch(*message.batch, witnesses);
      forged_batches_[digest] = std::move(forged);
    }
    if (!gets_forged_lane()) return true;
    message.batch = forged_batches_[digest];
    // The forged digest has other checkers, and this validator could not answer their requests.
    message.witnesses = std::make_shared<Witnesses>(message.batch->body.orders.witnesses);
    return true;
  }

  bool rewrite(verification::WitnessReply& /*reply*/) { return !has(Misbehavior::withhold_witnesses); }

  bool gets_forged_lane() const { return !has(Misbehavior::sign_rival_batches) || !is_victim_; }

  // Forged batches link to each other, so that peers accept them as a lane.
  BatchPtr forge_batch(const Batch& batch, const WitnessesPtr& witnesses) {
    BatchBody body = batch.body;
    if (witnesses) body.orders.witnesses = witnesses->items;
    BatchHeader header = batch.header;
    if (has(Misbehavior::seal_with_old_key)) seal_with_old_key(body.orders);
    if (has(Misbehavior::forge_orders) || has(Misbehavior::sign_rival_batches)) {
      for (crypto::SealedEntry& entry : body.orders.entries.entries) entry[(header.sequence * 97) % entry.size()] ^= 1U;
    }
    if (has(Misbehavior::alter_witnesses)) {
      for (crypto::SealedWitness& witness : body.orders.witnesses) flip_bit(witness);
    }
    // The altered bytes may be padding, which the layout would restore.
    body.orders.entries.layout.reset();
    const auto previous = forged_batches_.find(header.previous_digest);
    if (previous != forged_batches_.end()) header.previous_digest = previous->second->header.hash;
    header.body = body.compute_digest();
    if (has(Misbehavior::forge_orders)) forged_digests_.push_back(compute_hash(header));
    return std::make_shared<const Batch>(Batch{Hashed(header), sign(header), std::move(body)});
  }

  bool rewrite(lanes::TipAnnouncement& announcement) {
    // Once a batch of the real lane is final, its rivals are useless, and the next forgery forks the lane again.
    const Hash final_digest = get_lane_tip(checker_.get_finalized_tips(), index_).digest;
    const auto rival = forged_batches_.find(final_digest);
    if (rival != forged_batches_.end() && rival->second->header.hash != final_digest) forged_batches_.clear();
    const auto forged = forged_batches_.find(announcement.tip.digest);
    if (forged != forged_batches_.end() && gets_forged_lane()) announcement.tip = forged->second->get_tip();
    return true;
  }

  void seal_with_old_key(crypto::SealedOrders& sealed) const {
    const uint32_t key_epoch = sealed.entries.key_epoch;
    const crypto::EpochSecret* secret = promises_.find_secret(Epoch(key_epoch));
    if (secret == nullptr || key_epoch == 1) return;
    const auto witnesses = crypto::open_witnesses(*secret, sealed.entries, sealed.witnesses);
    const crypto::OpenedBundles opened = crypto::open_bundles(*secret, sealed.entries);
    std::vector<crypto::PlainBundlePtr> bundles;
    for (const crypto::OpenedBundle& bundle : opened.bundles) {
      const auto [header, signer, salt, slots] = opened.get_view(bundle);
      const auto bundle_witnesses = std::span(witnesses).subspan(bundle.first_index, slots.size());
      crypto::ProvenBundle proven{{header, signer, bundle_witnesses[0].signature, salt, {slots.begin(), slots.end()}}};
      for (const crypto::Witness& witness : bundle_witnesses) proven.proofs.push_back(witness.proof);
      bundles.push_back(crypto::make_plain_bundle(chain_id_, std::move(proven)));
    }
    sealed = crypto::seal_bundles(*promises_.find_secret(Epoch(key_epoch - 1)), key_epoch - 1, bundles);
  }

  bool rewrite(lanes::BatchReply& /*reply*/) { return !has(Misbehavior::withhold_batches); }

  bool rewrite(verification::Message& message) {
    if (has(Misbehavior::lie_in_verdicts) && is_victim_) {
      for (verification::Report& report : message.reports) report.verdict.invalid_indexes = {0};
    }
    for (const Hash& digest : std::exchange(forged_digests_, {})) message.reports.push_back({digest});
    return true;
  }

  bool rewrite(catch_up::ResultVote& vote) {
    if (!has(Misbehavior::sign_false_results) || !is_victim_) return true;
    vote.statement.result_root[0] ^= 1U;
    vote.signature = sign(vote.statement);
    return true;
  }

  Height draw_false_height() { return Height(scheduler_.draw_chance(50) ? scheduler_.draw(1'000'000) : 0); }

  bool rewrite(catch_up::PeerStatus& status) {
    if (!has(Misbehavior::lie_about_progress)) return true;
    status.executed_height = status.stored_height = draw_false_height();
    status.snapshots.insert(status.snapshots.begin(), {status.stored_height, crypto::hash_encoded("sim/false", 0)});
    status.snapshots.resize(std::min(status.snapshots.size(), catch_up::max_snapshot_offer_count));
    return true;
  }

  bool rewrite(catch_up::ChunkReply& reply) {
    if (has(Misbehavior::corrupt_sync)) flip_bit(reply.chunk);
    return true;
  }

  bool rewrite(catch_up::HistoryReply& reply) {
    if (has(Misbehavior::corrupt_sync)) flip_bit(reply.slice);
    return true;
  }

  bool rewrite(catch_up::BlockReply& reply) {
    if (!has(Misbehavior::corrupt_sync)) return true;
    if (reply.head && !reply.head->verdicts.empty() && scheduler_.draw_chance(50)) {
      reply.head->verdicts.back().invalid_indexes = {0};
    } else if (!reply.batches.empty()) {
      reply.batches.erase(reply.batches.begin());
    }
    return true;
  }

  bool rewrite(epochs::Deal& deal) {
    if (!has(Misbehavior::deal_badly) || !is_victim_) return true;
    deal.secret = crypto::EpochSecret(crypto::hash_encoded("sim/false", scheduler_.draw()));
    // A consistent rival secret is acknowledged, and splits the acknowledgements between two keys.
    if (scheduler_.draw_chance(50)) deal.statement.keys = deal.secret.derive_public_keys();
    return scheduler_.draw_chance(75);
  }

  bool rewrite(epochs::SecretReply& reply) {
    if (has(Misbehavior::deal_badly)) reply.secret = crypto::EpochSecret(crypto::hash_encoded("sim/false", 0));
    return true;
  }

  bool rewrite(Preconfirmation& /*message*/) { return !has(Misbehavior::censor_traders); }
  bool rewrite(Refusals& /*refusals*/) { return !has(Misbehavior::censor_traders); }
  bool rewrite(ProvenUpdates& /*updates*/) { return !has(Misbehavior::lie_to_traders) || scheduler_.draw_chance(50); }

  bool rewrite(UpdatesReply& reply) {
    if (!has(Misbehavior::lie_to_traders)) return true;
    if (!reply.blocks.empty()) reply.blocks.erase(reply.blocks.begin());
    if (reply.blocks.empty()) reply.failure = ReadFailure::unavailable;
    return true;
  }

  bool rewrite(DropReply& reply) {
    if (!has(Misbehavior::lie_to_traders)) return true;
    std::ranges::fill(reply.statement.update_heights, Height());
    reply.signature = sign(reply.statement);
    return true;
  }

  const Host& host_;
  Scheduler& scheduler_;
  const Checker& checker_;
  const PromiseAuditor& promises_;
  ChainId chain_id_;
  ValidatorIndex index_;
  crypto::SigningKey key_;
  std::set<Misbehavior> misbehaviors_;
  uint64_t victims_;  // a bit per host
  bool is_victim_ = false;
  std::vector<Hash> forged_digests_;
  std::map<Hash, BatchPtr> forged_batches_;  // by the real batch's digest
};

}  // namespace

FrameFilter make_misbehavior_filter(Cluster& cluster, const Host& host, const std::set<Misbehavior>& misbehaviors) {
  return Rewriter(cluster, host, misbehaviors);
}

void set_misbehavior(Cluster& cluster, const Host& host, const std::set<Misbehavior>& misbehaviors) {
  FrameFilter& filter = cluster.fabric.edit_conditions(host.id).filter;
  filter = nullptr;
  if (misbehaviors.empty()) return;
  cluster.checker.mark_faulty(host.validator_index);
  filter = make_misbehavior_filter(cluster, host, misbehaviors);
}

void set_path_misuse(Cluster& cluster, HostId host, const std::set<PathMisuse>& misuses, uint64_t percent) {
  Scheduler& scheduler = cluster.scheduler;
  cluster.fabric.edit_conditions(host).filter =
      [&scheduler, misuses, percent](HostId, uint16_t, const net::SharedFrame& frame) -> net::SharedFrame {
    const auto draw_misuse = [&](PathMisuse misuse) {
      return misuses.contains(misuse) && scheduler.draw_chance(percent);
    };
    // An envelope ends with its proof, which is outside the ciphertext.
    const auto corrupt_proof = [&](auto& bytes) {
      bytes[bytes.size() - 1 - scheduler.draw(sizeof(crypto::Proof))] ^= 1U;
    };
    TraderMessage message = decode<TraderMessage>(*frame).value();
    if (auto* submit = std::get_if<Submit>(&message)) {
      if (draw_misuse(PathMisuse::skip_ingress)) return nullptr;
      if (draw_misuse(PathMisuse::submit_bad_witnesses)) std::ranges::for_each(submit->envelopes, corrupt_proof);
    }
    auto* request = std::get_if<PromiseRequest>(&message);
    if (request != nullptr && draw_misuse(PathMisuse::vary_witnesses)) {
      for (crypto::ProvenBundle& proven : request->bundles) corrupt_proof(proven.proofs.back());
    }
    return std::make_shared<const Bytes>(encode(message));
  };
}

}  // namespace tuvalo::sim
