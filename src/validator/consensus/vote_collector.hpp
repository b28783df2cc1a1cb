// Aggregates votes, commit votes and timeouts into certificates. Votes are verified in batches, and only while they can
// still complete a certificate. The caller bounds memory by limiting the rounds that it passes.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "consensus/commands.hpp"

namespace tuvalo::consensus {

// For protocol::VoteStatement and protocol::CommitStatement. Only a signer's first statement of a round counts.
template <class Statement>
class VoteCollector {
 public:
  struct Outcome {
    std::vector<ValidatorIndex> invalid_signers;   // of this vote or of earlier ones, which are discarded
    std::optional<protocol::SignatureSet> quorum;  // on the statement just added
    std::optional<EquivocationFound> equivocation;
  };

  VoteCollector(CommitteePtr committee, SignatureChecker& checker)
      : committee_(std::move(committee)), checker_(&checker) {}

  // `signer` is a member. Unless `is_needed`, the vote is only stored.
  Outcome add(ValidatorIndex signer, const Statement& statement, const Signature& signature, bool is_needed);
  // Merges the valid signatures on `statement` into `signatures`.
  void add_late_signatures(const Statement& statement, protocol::SignatureSet& signatures);
  void erase_before(Round round) { rounds_.erase(rounds_.begin(), rounds_.lower_bound(round)); }

 private:
  struct Entry {
    Statement statement;
    Signature signature{};
    bool is_verified = false;
    bool has_equivocated = false;

    bool is_for(const Statement& other) const { return statement.block_hash == other.block_hash; }
  };
  using Entries = boost::container::flat_map<ValidatorIndex, Entry>;

  Outcome add_rival(ValidatorIndex signer, Entry& first, const Entry& rival);
  // Whether the votes for `statement` would be a quorum if valid, or enough of them are unverified to fill a batch.
  bool is_verification_due(const Entries& entries, const Statement& statement) const;
  // Verifies the votes for `statement`, erases the invalid ones and returns their signers.
  std::vector<ValidatorIndex> verify_votes(Entries& entries, const Statement& statement);
  std::optional<protocol::SignatureSet> find_quorum(const Entries& entries, const Statement& statement) const;

  CommitteePtr committee_;
  SignatureChecker* checker_;
  std::map<Round, Entries> rounds_;
};

// Holds the verified timeouts of one round.
class TimeoutCollector {
 public:
  bool contains(ValidatorIndex signer) const { return entries_.contains(signer); }
  // Returns the certificate once a quorum has timed out.
  std::optional<TimeoutCertificate> add(const Committee& committee, ValidatorIndex signer,
                                        const SignedTimeout& timeout);
  // Whether some validator has timed out, and those that can still vote are less than a quorum.
  bool is_quorum_lost(const Committee& committee, const health::PeerHealthTable& peers) const;

 private:
  boost::container::flat_map<ValidatorIndex, TimeoutCertificate::Entry> entries_;
  Stake stake_;
};

}  // namespace tuvalo::consensus
