#include "consensus/vote_collector.hpp"

namespace tuvalo::consensus {

template <class Statement>
auto VoteCollector<Statement>::add(ValidatorIndex signer, const Statement& statement, const Signature& signature,
                                   bool is_needed) -> Outcome {
  Entries& entries = rounds_[statement.round];
  Entry entry{statement, signature};
  if (const auto found = entries.find(signer); found != entries.end()) {
    Entry& first = found->second;
    if (first.has_equivocated || first.statement.block_hash == statement.block_hash) return {};
    if (!verify(signer, first) || !verify(signer, entry)) return {.is_invalid = true};
    first.has_equivocated = true;
    return {.equivocation = EquivocationFound{EquivocationFound::Type::vote, signer, first.statement, first.signature,
                                              statement, signature}};
  }
  if (is_needed && !verify(signer, entry)) return {.is_invalid = true};
  entries.emplace(signer, entry);
  return {.quorum = is_needed ? find_quorum(entries, statement) : std::nullopt};
}

template <class Statement>
void VoteCollector<Statement>::add_late_signatures(const Statement& statement, protocol::SignatureSet& signatures) {
  const auto round = rounds_.find(statement.round);
  if (round == rounds_.end()) return;
  for (auto& [signer, entry] : round->second) {
    const auto position = std::ranges::lower_bound(signatures, signer, {}, &protocol::ValidatorSignature::signer);
    const bool is_present = position != signatures.end() && position->signer == signer;
    if (!is_present && entry.statement.block_hash == statement.block_hash && verify(signer, entry)) {
      signatures.insert(position, {signer, entry.signature});
    }
  }
}

template <class Statement>
bool VoteCollector<Statement>::verify(ValidatorIndex signer, Entry& entry) {
  entry.is_verified = entry.is_verified || checker_->is_valid(*committee_, entry.statement, {signer, entry.signature});
  return entry.is_verified;
}

template <class Statement>
std::optional<protocol::SignatureSet> VoteCollector<Statement>::find_quorum(const Entries& entries,
                                                                            const Statement& statement) const {
  const auto is_counted = [&](const Entry& entry) {
    return entry.is_verified && entry.statement.block_hash == statement.block_hash;
  };
  Stake stake;
  for (const auto& [signer, entry] : entries) {
    if (is_counted(entry)) stake += committee_->get_stake(signer);
  }
  if (!committee_->is_reached(Threshold::quorum, stake)) return std::nullopt;
  protocol::SignatureSet signatures;
  for (const auto& [signer, entry] : entries) {
    if (is_counted(entry)) signatures.push_back({signer, entry.signature});
  }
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

bool TimeoutCollector::is_quorum_lost(const Committee& committee, const FailureDetector& detector) const {
  if (entries_.empty()) return false;
  Stake remaining_stake;
  for (const protocol::ValidatorInfo& validator : committee.get_validators()) {
    if (!contains(validator.index) && !detector.is_silent(validator.index)) remaining_stake += validator.stake;
  }
  return !committee.is_reached(Threshold::quorum, remaining_stake);
}

}  // namespace tuvalo::consensus
