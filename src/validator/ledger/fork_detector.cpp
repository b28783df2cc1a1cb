#include "ledger/fork_detector.hpp"

#include <set>

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

constexpr Duration poll_interval = 250ms;
constexpr Duration retry_interval = 200ms;
constexpr Duration query_lifetime = 60s;
// A peer that lacks the height counts as agreeing after this delay, in which the peers that hold it can contradict.
// Otherwise history that only this validator holds would keep it from ever catching up.
constexpr Duration not_stored_delay = 2s;
// Per snapshot and peer. It is far below the length of a peer's queue of requests.
constexpr size_t max_pending_query_count = 8;
constexpr Duration contact_retry_interval = 40ms;
// A validator whose chain has advanced lets a returning peer compare first, so that a fork stops only that peer.
constexpr Duration contact_delay = 300ms;

ForkDetector::ForkDetector(Context& context, std::span<const BlockLink> fetched_blocks) : context_(context) {
  certified_height_ = Height(context.results->get_heights(storage::ResultPart::certificate).get_last().value_or(0));
  if (const auto stored = context.results->get_certificate(certified_height_)) {
    std::ignore = chain_.add_result(stored->get_statement());
  }
  initial_height_ = certified_height_;
  for (const ResultCertificate& certificate : context.results->find_unsynced_certificates()) {
    std::ignore = chain_.add_result(certificate.get_statement());
    initial_height_ = certificate.header.height;
  }
  for (const BlockLink& block : fetched_blocks) {
    std::ignore = chain_.add_block(block);
    initial_height_ = std::max(initial_height_, block.height);
  }
}

bool ForkDetector::is_peer_cleared(ValidatorIndex peer) {
  const Instant now = context_.clock.get_now();
  const Contact contact{certified_height_ > initial_height_ ? now + contact_delay : now,
                        initial_height_ == Height(0) ? Answer::not_stored : Answer::none};
  return contacts_.try_emplace(peer, contact).first->second.is_cleared();
}

void ForkDetector::query_new_peers(Instant now) {
  for (auto& [peer, contact] : contacts_) {
    const PeerStatus* status = context_.peers.find_status(peer);
    if (contact.is_cleared() || now < contact.query_at || status == nullptr) continue;
    contact.query_at = now + contact_retry_interval;
    // Blocks whose results were not synced are known before they are certified again.
    const std::vector<Height> known_heights =
        chain_.get_check_heights(std::min(initial_height_, status->stored_height));
    const Height height = std::max(std::min(certified_height_, status->stored_height),
                                   known_heights.empty() ? Height(0) : known_heights.back());
    if (height > Height(0)) {
      send_query(peer, height);
    } else if (!has_gap_above(height)) {
      contact.answer = Answer::not_stored;
    }
  }
}

bool ForkDetector::add_block(const Hashed<Block>& block) {
  const std::optional<Conflict> conflict = chain_.add_block(make_block_link(block));
  if (conflict) context_.stop_at_fork({*conflict, "final block", encode(block)});
  return !conflict;
}

bool ForkDetector::add_recovered_block(const Hashed<Block>& block) {
  initial_height_ = std::max(initial_height_, block.height);
  return add_block(block);
}

bool ForkDetector::add_certified_result(const ResultStatement& result) {
  if (const std::optional<Conflict> conflict = chain_.add_result(result)) {
    context_.stop_at_fork({*conflict, "result", encode(result)});
    return false;
  }
  chain_.set_certified_height(result.height);
  certified_height_ = std::max(certified_height_, result.height);
  return true;
}

bool ForkDetector::check_result(const ResultStatement& result, const SignatureSet& signatures) {
  const std::optional<Conflict> conflict = chain_.find_conflict(result);
  if (conflict) context_.stop_at_fork({*conflict, "signed result", encode(result, signatures)});
  return !conflict;
}

void ForkDetector::check_known_epoch(const EpochProof& proof) {
  const Committee& own = context_.committees.get_newest();
  // The signers of an earlier epoch may have no stake left to lose.
  if (proof.info.epoch != own.get_epoch() || own.get_epoch() == Epoch(0)) return;
  const Conflict conflict{proof.certificate.header.height, compute_hash(own.get_info()), compute_hash(proof.info)};
  const ResultStatement result = proof.certificate.get_statement();
  if (conflict.own_hash == conflict.other_hash && !chain_.find_conflict(result)) return;
  if (!verify_epoch_proof(*context_.committees.find_committee(own.get_epoch() - 1), proof, context_.checker)) return;
  if (check_result(result, proof.certificate.signatures))
    context_.stop_at_fork({conflict, "epoch proof", encode(proof)});
}

bool ForkDetector::try_confirm_snapshot(const SnapshotOffer& offer) {
  const std::vector<Height> heights =
      offer.height <= certified_height_ ? std::vector{offer.height} : chain_.get_check_heights(offer.height);
  const Committee& committee = context_.committees.get_newest();
  Stake offered_stake;
  Stake confirmed_stake;
  for (const ValidatorIndex peer : context_.peers.get_peers()) {
    size_t pending_count = 0;
    for (const Height height : heights) {
      if (!try_confirm_height(peer, height) && ++pending_count == max_pending_query_count) break;
    }
    if (!context_.peers.has_snapshot(peer, offer)) continue;
    if (!try_confirm_branch(peer, offer.height)) ++pending_count;
    offered_stake += committee.get_stake(peer);
    if (pending_count == 0) confirmed_stake += committee.get_stake(peer);
  }
  if (context_.peers.is_certified_snapshot(offer) && offered_stake > Stake() && confirmed_stake == offered_stake)
    return true;
  return committee.is_reached(Threshold::one_honest, confirmed_stake);
}

bool ForkDetector::try_confirm_branch(ValidatorIndex peer, Height height) {
  const Height known_height = chain_.find_next_known_height(height).value_or(height);
  // The store has the certificates up to `certified_height_`, and compares each height that is written again.
  if (known_height == height || height <= certified_height_) return true;
  if (context_.peers.find_status(peer)->stored_height >= known_height) return try_confirm_height(peer, known_height);
  // An earlier answer came from a disk that the peer no longer has.
  queries_.erase({peer, known_height});
  return false;
}

std::optional<AncestorRequest> ForkDetector::find_missing_ancestor(Height height) const {
  return chain_.find_missing_ancestor(std::max(height, certified_height_), Height(UINT64_MAX));
}

bool ForkDetector::has_gap_above(Height height) const {
  return chain_.find_missing_ancestor(std::max(height, certified_height_), initial_height_).has_value();
}

bool ForkDetector::try_confirm_height(ValidatorIndex peer, Height height) {
  const auto found = queries_.find({peer, height});
  if (found == queries_.end()) {
    send_query(peer, height);
    return false;
  }
  const Query& query = found->second;
  if (query.answer == Answer::same) return true;
  const Instant now = context_.clock.get_now();
  if (now - query.sent_at >= retry_interval) send_query(peer, height);
  return query.answer == Answer::not_stored && now - query.first_answered_at.value_or(now) >= not_stored_delay;
}

void ForkDetector::on_tick() {
  const Instant now = context_.clock.get_now();
  const std::vector<ValidatorIndex>& peers = context_.peers.get_peers();
  query_new_peers(now);
  if (now < poll_at_ || peers.empty()) return;
  poll_at_ = now + poll_interval;
  std::erase_if(queries_, [&](const auto& entry) { return now - entry.second.sent_at > query_lifetime; });
  const ValidatorIndex peer = peers[poll_count_++ % peers.size()];
  const Height height = std::min(certified_height_, context_.peers.find_status(peer)->stored_height);
  const auto contact = contacts_.find(peer);
  if (height > Height(0) && (contact == contacts_.end() || now >= contact->second.query_at)) send_query(peer, height);
}

void ForkDetector::send_query(ValidatorIndex peer, Height height) {
  Query& query = queries_[{peer, height}];
  query.sent_at = context_.clock.get_now();
  query.is_pending = true;
  context_.host.send_message(peer, ForkCheckRequest{height});
}

void ForkDetector::on_reply(ValidatorIndex peer, const ForkCheckReply& reply) {
  const auto found = queries_.find({peer, reply.height});
  if (found == queries_.end() || !std::exchange(found->second.is_pending, false)) return;
  if (!reply.certificate) return set_answer(peer, reply.height, Answer::not_stored);
  if (reply.certificate->header.height != reply.height) return;
  context_.run_task(
      context_.runners.archive,
      [this, height = reply.height] { return context_.check_read(context_.results->get_certificate(height)); },
      [this, peer, certificate = *reply.certificate](const std::optional<ResultCertificate>& stored) {
        compare_certificate(peer, certificate, stored);
      });
}

void ForkDetector::set_answer(ValidatorIndex peer, Height height, Answer answer) {
  Query& query = queries_[{peer, height}];
  query.answer = answer;
  const auto contact = contacts_.find(peer);
  if (contact != contacts_.end() && (answer == Answer::different || !has_gap_above(height)))
    contact->second.answer = answer;
  if (!query.first_answered_at) query.first_answered_at = context_.clock.get_now();
}

void ForkDetector::compare_certificate(ValidatorIndex peer, const ResultCertificate& certificate,
                                       const std::optional<ResultCertificate>& stored) {
  const Hashed<ResultHeader>& header = certificate.header;
  std::optional<Conflict> conflict = chain_.find_conflict(certificate.get_statement());
  if (!conflict && stored && stored->header.hash != header.hash)
    conflict = {header.height, stored->header.hash, header.hash};
  set_answer(peer, header.height, conflict ? Answer::different : Answer::same);
  if (!conflict) return;
  // One peer's certificate is enough only if its signers still have stake, or former keys could stop any validator.
  const Epoch newest_epoch = context_.committees.get_newest().get_epoch();
  const bool is_recent =
      header.epoch + 1 >= newest_epoch && header.epoch >= chain_.find_epoch(header.height).value_or(newest_epoch);
  if ((is_recent && context_.committees.check_certificate(certificate, context_.checker)) ||
      is_contradicted_by_honest_peer()) {
    context_.stop_at_fork({*conflict, "result certificate", encode(certificate)});
  }
}

bool ForkDetector::is_contradicted_by_honest_peer() const {
  const Committee& committee = context_.committees.get_newest();
  std::set<ValidatorIndex> peers;
  Stake stake;
  for (const auto& [key, query] : queries_) {
    if (query.answer == Answer::different && peers.insert(key.first).second) stake += committee.get_stake(key.first);
  }
  return committee.is_reached(Threshold::one_honest, stake);
}

}  // namespace tuvalo::ledger
