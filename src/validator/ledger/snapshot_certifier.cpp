#include "ledger/snapshot_certifier.hpp"

#include "storage/format.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

constexpr Duration send_interval = 500ms;
// Per peer and interval. It bounds the signature checks that a faulty peer can cause.
constexpr size_t max_message_count = 4;
constexpr std::string_view vote_file_name = "snapshot-votes";

SnapshotCertifier::SnapshotCertifier(Context& context, const std::vector<SnapshotOffer>& own_offers)
    : context_(context),
      own_offers_(own_offers),
      saved_encoding_(storage::read_framed_file(context.file_system, storage::FrameType::snapshot_votes,
                                                context.options.directory / vote_file_name)
                          .value_or(Bytes())) {
  for (const SnapshotVotes& votes :
       decode<std::vector<SnapshotVotes>>(saved_encoding_).value_or(std::vector<SnapshotVotes>()))
    add_votes(votes);
}

void SnapshotCertifier::on_tick() {
  const Instant now = context_.clock.get_now();
  if (now < send_at_) return;
  send_at_ = now + send_interval;
  message_counts_.clear();
  std::erase_if(signatures_, [&](const auto& entry) {
    const auto is_holder = [&](ValidatorIndex peer) { return context_.peers.has_snapshot(peer, entry.first); };
    return !is_own(entry.first) && std::ranges::none_of(context_.peers.get_peers(), is_holder);
  });
  for (const SnapshotOffer& offer : own_offers_) send_votes(offer);
  publish_certificates();
}

void SnapshotCertifier::on_votes(ValidatorIndex peer, const SnapshotVotes& votes) {
  if (++message_counts_[peer] > max_message_count || votes.signatures.size() > max_validator_count) return;
  add_votes(votes);
  if (is_own(votes.offer) && is_sufficient(signatures_[votes.offer]) && !is_sufficient(votes.signatures))
    context_.host.send_message(peer, SnapshotVotes{votes.offer, signatures_[votes.offer]});
}

bool SnapshotCertifier::is_sufficient(const SignatureSet& signatures) const {
  const Committee& committee = context_.committees.get_newest();
  Stake stake;
  for (const ValidatorSignature& signature : signatures) stake += committee.get_stake(signature.signer);
  return committee.is_reached(Threshold::one_honest, stake);
}

void SnapshotCertifier::add_votes(const SnapshotVotes& votes) {
  SignatureSet& signatures = signatures_[votes.offer];
  for (const ValidatorSignature& signature : votes.signatures) {
    if (std::ranges::count(signatures, signature.signer, &ValidatorSignature::signer) > 0) continue;
    if (is_sufficient(signatures) ||
        !context_.checker.is_valid(context_.committees.get_newest(), votes.offer, signature))
      return;
    signatures.push_back(signature);
  }
}

void SnapshotCertifier::send_votes(const SnapshotOffer& offer) {
  const Committee& committee = context_.committees.get_newest();
  const SignatureSet& signatures = signatures_[offer];
  if (const std::optional<Member> self = context_.find_member(committee); self && !is_sufficient(signatures))
    add_votes({offer, {{self->index, context_.checker.sign(committee.get_chain_id(), offer, *self->key)}}});
  const bool is_certified = is_sufficient(signatures);
  for (const ValidatorIndex peer : context_.peers.get_peers()) {
    const bool is_recipient = !is_certified || context_.peers.find_status(peer)->executed_height < offer.height;
    if (is_recipient && committee.find_validator(peer) != nullptr)
      context_.host.send_message(peer, SnapshotVotes{offer, signatures});
  }
}

void SnapshotCertifier::publish_certificates() {
  std::vector<SnapshotOffer> offers;
  std::vector<SnapshotVotes> own_votes;
  for (const auto& [offer, signatures] : signatures_) {
    if (!is_sufficient(signatures)) continue;
    offers.push_back(offer);
    if (is_own(offer)) own_votes.push_back({offer, signatures});
  }
  context_.peers.set_certified_snapshots(std::move(offers));
  if (own_votes.empty() || encode(own_votes) == saved_encoding_) return;
  saved_encoding_ = encode(own_votes);
  context_.runners.snapshot.post([this, frame = make_frame(storage::FrameType::snapshot_votes, saved_encoding_)] {
    context_.check_write(context_.file_system.replace_file(context_.options.directory / vote_file_name, frame));
  });
}

}  // namespace tuvalo::ledger
