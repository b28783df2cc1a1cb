#include "consensus/vote_collector.hpp"

namespace tuvalo::consensus {

template <class Statement>
auto VoteCollector<Statement>::add(ValidatorIndex signer, const Statement& statement, const Signature& signature,
                                   bool is_needed) -> Outcome {
  Entries& entries = rounds_[statement.round];
  const Entry entry{statement, signature};
  if (const auto [first, is_new] = entries.emplace(signer, entry); !is_new) {
    return add_rival(signer, first->second, entry);
  }
  if (!is_needed || !is_verification_due(entries, statement)) return {};
  std::vector<ValidatorIndex> invalid_signers = verify_votes(entries, statement);
  return {std::move(invalid_signers), find_quorum(entries, statement)};
}

template <class Statement>
auto VoteCollector<Statement>::add_rival(ValidatorIndex signer, Entry& first, const Entry& rival) -> Outcome {
  if (first.has_equivocated || first.statement.block_hash == rival.statement.block_hash) return {};
  const auto is_valid = [&](const Entry& entry) {
    return checker_->is_valid(*committee_, entry.statement, {signer, entry.signature});
  };
  if (!is_valid(first) || !is_valid(rival)) return {.invalid_signers = {signer}};
  first.has_equivocated = true;
  const auto type = std::is_same_v<Statement, protocol::VoteStatement> ? EquivocationFound::Type::vote
                                                                       : EquivocationFound::Type::commit_vote;
  return {.equivocation =
              EquivocationFound{type, signer, first.statement, first.signature, rival.statement, rival.signature}};
}

template <class Statement>
void VoteCollector<Statement>::add_late_signatures(const Statement& statement, protocol::SignatureSet& signatures) {
  const auto round = rounds_.find(statement.round);
  if (round == rounds_.end()) return;
  verify_votes(round->second, statement);
  for (const auto& [signer, entry] : round->second) {
    const auto position = std::ranges::lower_bound(signatures, signer, {}, &protocol::ValidatorSignature::signer);
    const bool is_present = position != signatures.end() && position->signer == signer;
    if (!is_present && entry.is_for(statement)) signatures.insert(position, {signer, entry.signature});
  }
}

// Full batches do not wait for the quorum, so that the last vote leaves at most one batch to verify.
template <class Statement>
bool VoteCollector<Statement>::is_verification_due(const Entries& entries, const Statement& statement) const {
  Stake stake;
  size_t unverified_count = 0;
  for (const auto& [signer, entry] : entries) {
    if (!entry.is_for(statement)) continue;
    stake += committee_->get_stake(signer);
    unverified_count += !entry.is_verified;
  }
  return unverified_count >= crypto::signature_batch_size || committee_->is_reached(Threshold::quorum, stake);
}

template <class Statement>
std::vector<ValidatorIndex> VoteCollector<Statement>::verify_votes(Entries& entries, const Statement& statement) {
  protocol::SignatureSet unverified;
  for (const auto& [signer, entry] : entries) {
    if (entry.is_for(statement) && !entry.is_verified) unverified.push_back({signer, entry.signature});
  }
  std::vector<ValidatorIndex> invalid_signers = checker_->find_invalid_signers(*committee_, statement, unverified);
  for (const auto& [signer, signature] : unverified) entries.at(signer).is_verified = true;
  for (const ValidatorIndex signer : invalid_signers) entries.erase(signer);
  return invalid_signers;
}

template <class Statement>
std::optional<protocol::SignatureSet> VoteCollector<Statement>::find_quorum(const Entries& entries,
                                                                            const Statement& statement) const {
  Stake stake;
  protocol::SignatureSet signatures;
  for (const auto& [signer, entry] : entries) {
    if (!entry.is_verified || !entry.is_for(statement)) continue;
    stake += committee_->get_stake(signer);
    signatures.push_back({signer, entry.signature});
  }
  if (!committee_->is_reached(Threshold::quorum, stake)) return std::nullopt;
  return signatures;
}

template class VoteCollector<protocol::VoteStatement>;
template class VoteCollector<protocol::CommitStatement>;

std::optional<TimeoutCertificate> TimeoutCollector::add(const Committee& committee, ValidatorIndex signer,
                                                        const SignedTimeout& timeout) {
  const TimeoutStatement& statement = timeout.statement;
  if (entries_.emplace(signer, TimeoutCertificate::Entry{{signer, timeout.signature}, statement.qc_round}).second) {
    stake_ += committee.get_stake(signer);
  }
  if (!committee.is_reached(Threshold::quorum, stake_)) return std::nullopt;
  TimeoutCertificate certificate{statement.epoch, statement.round};
  for (const auto& [index, entry] : entries_) certificate.entries.push_back(entry);
  return certificate;
}

bool TimeoutCollector::is_quorum_lost(const Committee& committee, const health::PeerHealthTable& peers) const {
  if (entries_.empty()) return false;
  Stake remaining_stake;
  for (const protocol::ValidatorInfo& validator : committee.get_validators()) {
    if (!contains(validator.index) && peers.get_health(validator.index).can_vote()) remaining_stake += validator.stake;
  }
  return !committee.is_reached(Threshold::quorum, remaining_stake);
}

}  // namespace tuvalo::consensus
