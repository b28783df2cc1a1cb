#include "ledger/result_certifier.hpp"

#include <boost/container/small_vector.hpp>

#include "util/assert.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

namespace {

// Certified heights stay in memory for this long, to detect conflicting votes and to answer retransmissions.
constexpr uint64_t retained_blocks = 64;
constexpr Duration retransmit_interval = 200ms;
constexpr size_t max_retransmitted_heights = 16;

ResultStatement make_statement(const Hashed<ResultHeader>& header) {
  return ResultCertificate{header, {}}.get_statement();
}

}  // namespace

void ResultCertifier::reset(Height height) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.first <= height || entry.second.header; });
  executed_height_ = certified_height_ = height;
  output_ = {};
}

void ResultCertifier::on_executed(const Hashed<ResultHeader>& header, CommitteePtr committee,
                                  std::optional<ValidatorSignature> own_signature, Threshold required_threshold,
                                  Instant now) {
  TUVALO_ASSERT(header.height == executed_height_ + 1);
  executed_height_ = header.height;
  Entry& entry = entries_[header.height];
  entry.header = header;
  entry.committee = std::move(committee);
  entry.retransmit_at = now + retransmit_interval;
  entry.required_threshold = required_threshold;
  if (own_signature) {
    entry.own_vote = ResultVote{make_statement(header), own_signature->signature};
    entry.votes[own_signature->signer] = {*entry.own_vote, Validity::valid};
    output_.broadcasts.emplace_back(*entry.own_vote);
  }
  evaluate(entry);
  advance_certified_height();
}

void ResultCertifier::on_vote(ValidatorIndex sender, const ResultVote& vote) {
  const Height height = vote.statement.height;
  if (height > executed_height_ + window_blocks) return;
  if (height <= executed_height_ && !entries_.contains(height)) return;
  Entry& entry = entries_[height];
  const auto [position, is_new] = entry.votes.try_emplace(sender, Vote{vote});
  if (!is_new) {
    Vote& first = position->second;
    if (first.rival || first.vote.statement == vote.statement) return;
    first.rival = vote;
  }
  if (!entry.header) return;
  evaluate(entry);
  advance_certified_height();
}

void ResultCertifier::on_certificate(const ResultCertificate& certificate) {
  const auto found = entries_.find(certificate.header.height);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  if (!entry.header || entry.reached_threshold >= entry.required_threshold) return;
  const auto is_reached = [&](Threshold threshold) {
    return checker_.check(*entry.committee, certificate.get_statement(), certificate.signatures, threshold).has_value();
  };
  if (!is_reached(Threshold::one_honest)) return;
  if (certificate.header.hash != entry.header->hash) {
    output_.mismatch = certificate.get_statement();
    output_.mismatch_signatures = certificate.signatures;
    return;
  }
  set_signatures(entry, certificate.signatures,
                 is_reached(Threshold::quorum) ? Threshold::quorum : Threshold::one_honest);
  advance_certified_height();
}

void ResultCertifier::expedite(Height height) { entries_.at(height).retransmit_at = {}; }

void ResultCertifier::on_tick(Instant now) {
  size_t height_count = 0;
  for (auto& [height, entry] : entries_) {
    if (!entry.header || entry.reached_threshold >= entry.required_threshold) continue;
    if (height > certified_height_ && ++height_count > max_retransmitted_heights) break;
    if (now < entry.retransmit_at) continue;
    entry.retransmit_at = now + retransmit_interval;
    if (entry.own_vote) output_.broadcasts.emplace_back(*entry.own_vote);
    output_.broadcasts.emplace_back(CertificateRequest{height});
  }
}

std::optional<ResultVote> ResultCertifier::find_own_vote(Height height) const {
  const auto found = entries_.find(height);
  return found == entries_.end() ? std::nullopt : found->second.own_vote;
}

void ResultCertifier::evaluate(Entry& entry) {
  const ResultStatement statement = make_statement(*entry.header);
  find_equivocations(entry);
  const bool is_quorum_useful = statement.height > quorum_height_ || entry.required_threshold == Threshold::quorum;
  for (const Threshold threshold : {Threshold::one_honest, Threshold::quorum}) {
    if (entry.reached_threshold >= threshold || (threshold == Threshold::quorum && !is_quorum_useful)) continue;
    SignatureSet signatures = collect_signatures(entry, statement, threshold);
    if (!signatures.empty()) set_signatures(entry, std::move(signatures), threshold);
  }
  if (!entry.reached_threshold) find_mismatch(entry, statement);
}

void ResultCertifier::set_signatures(Entry& entry, SignatureSet signatures, Threshold threshold) {
  entry.signatures = std::move(signatures);
  entry.reached_threshold = threshold;
  if (threshold != Threshold::quorum) return;
  const ResultCertificate certificate{*entry.header, entry.signatures};
  const Height height = entry.header->height;
  if (height <= certified_height_ && entry.required_threshold == threshold) output_.upgraded.push_back(certificate);
  if (height > quorum_height_) {
    quorum_height_ = height;
    output_.quorum_certified = certificate;
  }
}

void ResultCertifier::find_mismatch(Entry& entry, const ResultStatement& own_statement) {
  for (const auto& [signer, vote] : entry.votes) {
    const ResultStatement& statement = vote.vote.statement;
    if (statement == own_statement || statement.epoch != own_statement.epoch) continue;
    SignatureSet signatures = collect_signatures(entry, statement, Threshold::one_honest);
    if (signatures.empty()) continue;
    output_.mismatch_signatures = std::move(signatures);
    output_.mismatch = statement;
    return;
  }
}

void ResultCertifier::find_equivocations(Entry& entry) {
  for (auto& [signer, vote] : entry.votes) {
    if (!vote.rival || std::exchange(vote.is_rival_checked, true)) continue;
    Vote rival{*vote.rival};
    if (verify(entry, signer, vote) && verify(entry, signer, rival)) {
      output_.equivocations.push_back(
          {signer, vote.vote.statement, vote.vote.signature, rival.vote.statement, rival.vote.signature});
    }
  }
}

SignatureSet ResultCertifier::select_signatures(const Entry& entry, const ResultStatement& statement,
                                                Threshold threshold) {
  const Committee& committee = *entry.committee;
  struct Candidate {
    ValidatorIndex signer;
    Stake stake;
    const Vote* vote;
  };
  boost::container::small_vector<Candidate, 32> candidates;
  Stake possible_stake;
  for (const auto& [signer, vote] : entry.votes) {
    if (vote.validity == Validity::invalid || vote.vote.statement != statement) continue;
    candidates.push_back({signer, committee.get_stake(signer), &vote});
    possible_stake += candidates.back().stake;
  }
  if (!committee.is_reached(threshold, possible_stake)) return {};

  std::ranges::stable_sort(candidates, std::greater(), [](const Candidate& candidate) {
    return std::pair(candidate.vote->validity == Validity::valid, candidate.stake);
  });
  SignatureSet signatures;
  Stake selected_stake;
  for (const auto& [signer, stake, vote] : candidates) {
    if (committee.is_reached(threshold, selected_stake)) break;
    signatures.push_back({signer, vote->vote.signature});
    selected_stake += stake;
  }
  std::ranges::sort(signatures, {}, &ValidatorSignature::signer);
  return signatures;
}

SignatureSet ResultCertifier::collect_signatures(Entry& entry, const ResultStatement& statement, Threshold threshold) {
  if (statement.epoch != entry.committee->get_epoch()) return {};
  while (true) {
    SignatureSet signatures = select_signatures(entry, statement, threshold);
    if (signatures.empty()) return {};
    const std::vector<ValidatorIndex> invalid_signers =
        checker_.find_invalid_signers(*entry.committee, statement, signatures);
    for (const auto& [signer, signature] : signatures) entry.votes.at(signer).validity = Validity::valid;
    for (const ValidatorIndex signer : invalid_signers) entry.votes.at(signer).validity = Validity::invalid;
    if (invalid_signers.empty()) return signatures;
  }
}

bool ResultCertifier::verify(const Entry& entry, ValidatorIndex signer, Vote& vote) {
  if (vote.validity == Validity::unknown) {
    const ResultStatement& statement = vote.vote.statement;
    const bool is_valid = statement.epoch == entry.committee->get_epoch() &&
                          checker_.is_valid(*entry.committee, statement, {signer, vote.vote.signature});
    vote.validity = is_valid ? Validity::valid : Validity::invalid;
  }
  return vote.validity == Validity::valid;
}

void ResultCertifier::advance_certified_height() {
  while (certified_height_ < executed_height_) {
    const Entry& entry = entries_.at(certified_height_ + 1);
    if (!entry.reached_threshold) break;
    output_.certified.push_back({*entry.header, entry.signatures});
    ++certified_height_;
  }
  while (!entries_.empty() && entries_.begin()->first + retained_blocks <= certified_height_) {
    entries_.erase(entries_.begin());
  }
}

}  // namespace tuvalo::ledger
