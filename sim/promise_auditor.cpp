#include "sim/promise_auditor.hpp"

#include <spdlog/spdlog.h>

#include "protocol/limits.hpp"
#include "sim/cluster.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::sim {

using namespace protocol;

PromiseAuditor::PromiseAuditor(Cluster& cluster)
    : cluster_(cluster),
      checker_(cluster.checker),
      chain_id_(cluster.genesis.compute_chain_id()),
      committees_{create_genesis_committee(cluster.genesis).value()},
      last_block_(make_genesis_block(chain_id_)) {}

void PromiseAuditor::on_frame(uint16_t server_port, const Bytes& frame) {
  static const size_t preconfirmation_index = ValidatorMessage(Preconfirmation()).index();
  static const size_t key_message_index = transport::PeerMessage(epochs::Message(epochs::DealReply())).index();
  if (frame.empty() || frame[0] != (server_port == client_port ? preconfirmation_index : key_message_index)) return;
  const ByteView content = std::span(frame).subspan(1);
  if (server_port != client_port) {
    const auto message = decode<epochs::Message>(content);
    const auto* deal = message ? std::get_if<epochs::Deal>(&*message) : nullptr;
    if (deal != nullptr) dealt_secrets_.emplace(deal->statement.keys.envelope_key, deal->secret);
  } else if (const auto preconfirmation = decode<Preconfirmation>(content)) {
    const Promise& promise = preconfirmation->promise.promise;
    promises_.emplace(std::pair(promise.epoch, promise.round), preconfirmation->compute_leaves());
    for (const crypto::OrderFingerprint& order : preconfirmation->orders) {
      if (valid_leaves_.contains(compute_promise_leaf(order))) order_promises_[order.commitment].push_back(promise);
    }
  }
}

void PromiseAuditor::on_signed(const crypto::SignedBundle& bundle) {
  const auto plain = crypto::make_plain_bundle(chain_id_, crypto::prove_bundle(chain_id_, prover_, bundle));
  valid_leaves_.insert(compute_promise_leaf(plain->fingerprint));
}

const crypto::EpochSecret* PromiseAuditor::find_secret(Epoch epoch) const {
  if (epoch == Epoch(0) || epoch.value >= committees_.size()) return nullptr;
  const auto found = dealt_secrets_.find(committees_[epoch.value]->get_info().keys->envelope_key);
  return found != dealt_secrets_.end() ? &found->second : nullptr;
}

std::string PromiseAuditor::summarize() const {
  return fmt::format("kept={} void={} broken={} unjudged={}", kept_count_, void_count_, broken_count_,
                     unjudged_count_ + promises_.size());
}

void PromiseAuditor::poll() {
  while (const std::optional<FullBlock> block = read_block(last_block_->height + 1)) add_block(*block);
  const auto end = promises_.upper_bound({last_block_->epoch, last_block_->round});
  for (auto entry = promises_.begin(); entry != end; entry = promises_.erase(entry)) {
    const BlockPtr block = checker_.find_block(entry->first.first, entry->first.second);
    if (block && block->height >= first_judged_height_) {
      judge_promise(*block, entry->second);
    } else {
      ++(block ? unjudged_count_ : void_count_);
    }
  }
  open_cases_.remove_if([this](Case& open_case) { return advance_case(open_case); });
}

// Returns a block without batches if hosts have the block but none has its batches.
std::optional<FullBlock> PromiseAuditor::read_block(Height height) const {
  std::optional<FullBlock> found;
  for (const Host& host : cluster_.hosts) {
    if (!host.validator || host.validator->get_status().finalized_height < height) continue;
    const storage::ResultStore& store = host.validator->get_result_store();
    auto block = store.get_full_block(height, host.validator->get_batch_log());
    if (block && check_batches(*block, last_block_->payload.lane_tips)) return std::move(*block);
    if (const auto stored = store.get_block(height)) found = {stored->block};
  }
  return found;
}

void PromiseAuditor::add_block(const FullBlock& block) {
  const Height height = block.block->height;
  if (block.block->epoch != last_block_->epoch) epoch_first_height_ = height;
  if (block.batches.empty() && block.block->payload.lane_tips != last_block_->payload.lane_tips) skip_block(height);
  for (const VerifiedBatch& verified : block.batches) index_batch(*block.block, verified);
  window_.add_block(*committees_.back(), *block.block, cluster_.genesis.parameters.evidence_window_blocks);
  if (const auto& next = block.block->payload.next_epoch)
    committees_.push_back(Committee::create(chain_id_, *next).value());
  last_block_ = block.block;
}

void PromiseAuditor::index_batch(const Block& block, const VerifiedBatch& verified) {
  const crypto::SealedEntries& sealed = verified.batch->body.orders.entries;
  const Epoch key_epoch(sealed.key_epoch);
  const bool is_key_in_use = key_epoch == block.epoch ||
                             (key_epoch + 1 == block.epoch && block.height < epoch_first_height_ + previous_key_blocks);
  const crypto::EpochSecret* secret = find_secret(key_epoch);
  if (sealed.entries.empty() || !is_key_in_use) return;
  if (secret == nullptr) return skip_block(block.height);
  const crypto::OpenedBundles opened = crypto::open_bundles(*secret, sealed);
  for (const crypto::OpenedBundle& bundle : opened.bundles) {
    const auto is_own_slot = [&](uint16_t index) {
      return index >= bundle.first_index && index < bundle.first_index + bundle.entry.slot_count;
    };
    const Hash id = crypto::compute_commitments(chain_id_, opened.get_view(bundle)).front();
    carriages_.emplace(compute_promise_leaf({id, bundle.entry.witness_digest}),
                       Carriage{block.height, std::ranges::none_of(verified.verdict.invalid_indexes, is_own_slot)});
  }
}

void PromiseAuditor::judge_promise(const Block& block, const PromisedLeaves& promised) {
  const bool is_honest = !checker_.is_excused(block.proposer, block.height);
  for (size_t i = 0; i < promised.leaves.size(); ++i) {
    bool is_carried = false;
    bool has_valid_copy = false;
    for (auto [entry, end] = carriages_.equal_range(promised.leaves[i]); entry != end; ++entry) {
      const auto [height, is_valid] = entry->second;
      if (height > block.height || height + max_promise_ancestor_count < block.height) continue;
      is_carried = true;
      has_valid_copy |= is_valid;
    }
    if (is_honest && !is_carried) {
      return checker_.fail("P3: honest leader {} broke its promise in block {}", block.proposer, block.height);
    }
    if (is_honest && !has_valid_copy && valid_leaves_.contains(promised.leaves[i])) {
      return checker_.fail("P3: honest leader {} carried only an invalid copy of a promised order in block {}",
                           block.proposer, block.height);
    }
    if (is_carried) continue;
    spdlog::info("validator {} broke a promise in block {}", block.proposer, block.height);
    return open_cases_.push_back(
        {fmt::format("trader-{}", broken_count_++), block.proposer, block.height, promised.select_leaves(i, 1)});
  }
  ++kept_count_;
}

bool PromiseAuditor::advance_case(Case& open_case) {
  for (const Host& host : cluster_.hosts) {
    if (!host.validator || checker_.is_faulty(host.validator_index)) continue;
    const AbsenceReply reply = host.validator->poll_absence(open_case.requester, open_case.request);
    if (reply.finding == AbsenceFinding::pending) continue;
    spdlog::debug("host {} answers {} to {}", host.id, get_name(reply.finding), open_case.requester);
    if (reply.finding == AbsenceFinding::unavailable) continue;
    if (reply.finding != AbsenceFinding::broken) {
      checker_.fail("host {} calls a broken promise {}", host.id, get_name(reply.finding));
    }
    open_case.replies[host.validator_index] = reply;
  }
  const auto evidence = assemble_broken_promise(*committees_.back(), open_case.request, open_case.replies);
  if (!evidence) return false;
  if (const auto offender = window_.verify_evidence(*committees_.back(), *evidence); !offender) {
    checker_.fail("the evidence of a broken promise is refused: {}", offender.error().message);
  }
  // Removing a validator that was only given an old disk could leave the Byzantine one with a third of the stake.
  if (!checker_.is_faulty(open_case.leader) || checker_.is_slashed(open_case.leader)) return true;
  if (const Instant now = cluster_.scheduler.get_now(); now >= next_submit_time_) {
    next_submit_time_ = now + 200ms;
    cluster_.submit_record(Evidence(*evidence), make_operator_key(1));
  }
  return false;
}

}  // namespace tuvalo::sim
