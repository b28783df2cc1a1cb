// Gathers validators' signatures on this validator's own results. Signatures are verified together once they complete a
// threshold, largest stake first, so no more are verified than a certificate needs. Results become certified strictly
// in height order.
#pragma once

#include <map>

#include "catch_up/messages.hpp"
#include "protocol/evidence.hpp"
#include "protocol/signature_checker.hpp"
#include "util/time.hpp"

namespace tuvalo::ledger {

struct CertifierOutput {
  std::vector<catch_up::Message> broadcasts;
  std::vector<protocol::ResultCertificate> certified;           // more than a third of stake, consecutive heights
  std::optional<protocol::ResultCertificate> quorum_certified;  // a quorum, above every earlier one
  std::vector<protocol::ResultCertificate> upgraded;            // a quorum on a certified result that requires one
  std::vector<protocol::Equivocation<protocol::ResultStatement>> equivocations;
  // More than a third of stake signed this statement, which differs from this validator's result.
  std::optional<protocol::ResultStatement> mismatch;
  protocol::SignatureSet mismatch_signatures;
};

class ResultCertifier {
 public:
  // Votes are kept for this many heights above the executed one, and execution may lead certification by as many.
  static constexpr uint64_t window_blocks = 128;

  explicit ResultCertifier(protocol::SignatureChecker& checker) : checker_(checker) {}

  // Treats every height up to `height` as certified, and forgets this validator's results.
  void reset(protocol::Height height);

  // Call it for consecutive heights. `own_signature` is absent if this validator does not sign the height. Signatures
  // are requested again until they reach `required_threshold`.
  void on_executed(const protocol::Hashed<protocol::ResultHeader>& header, protocol::CommitteePtr committee,
                   std::optional<protocol::ValidatorSignature> own_signature, protocol::Threshold required_threshold,
                   Instant now);
  // `sender` is authenticated; the vote is not verified.
  void on_vote(protocol::ValidatorIndex sender, const catch_up::ResultVote& vote);
  // The certificate is not verified. It is ignored unless its height is executed and lacks signatures.
  void on_certificate(const protocol::ResultCertificate& certificate);
  // For a result whose votes have already gone by: asks for signatures at the next tick, not after a timeout.
  void expedite(protocol::Height height);
  void on_tick(Instant now);

  protocol::Height get_certified_height() const { return certified_height_; }
  std::optional<catch_up::ResultVote> find_own_vote(protocol::Height height) const;
  // Takes these ahead of the rest of the output.
  std::vector<catch_up::Message> take_broadcasts() { return std::exchange(output_.broadcasts, {}); }
  CertifierOutput take_output() { return std::exchange(output_, {}); }

 private:
  enum class Validity : uint8_t { unknown, valid, invalid };
  struct Vote {
    catch_up::ResultVote vote;
    Validity validity = Validity::unknown;
    std::optional<catch_up::ResultVote> rival;  // the signer's first vote on another statement
    bool is_rival_checked = false;
  };
  struct Entry {
    std::optional<protocol::Hashed<protocol::ResultHeader>> header;
    protocol::CommitteePtr committee;
    std::map<protocol::ValidatorIndex, Vote> votes;
    std::optional<catch_up::ResultVote> own_vote;
    protocol::Threshold required_threshold = protocol::Threshold::one_honest;
    std::optional<protocol::Threshold> reached_threshold;
    protocol::SignatureSet signatures;  // those that reach `reached_threshold`
    Instant retransmit_at{};
  };

  void evaluate(Entry& entry);
  void set_signatures(Entry& entry, protocol::SignatureSet signatures, protocol::Threshold threshold);
  void find_mismatch(Entry& entry, const protocol::ResultStatement& own_statement);
  void find_equivocations(Entry& entry);
  // The fewest votes on `statement` that reach the threshold if the unverified ones are valid, or none.
  static protocol::SignatureSet select_signatures(const Entry& entry, const protocol::ResultStatement& statement,
                                                  protocol::Threshold threshold);
  // Returns no signatures if the valid votes on `statement` do not reach the threshold.
  protocol::SignatureSet collect_signatures(Entry& entry, const protocol::ResultStatement& statement,
                                            protocol::Threshold threshold);
  bool verify(const Entry& entry, protocol::ValidatorIndex signer, Vote& vote);
  void advance_certified_height();

  protocol::SignatureChecker& checker_;
  std::map<protocol::Height, Entry> entries_;
  protocol::Height executed_height_;
  protocol::Height certified_height_;
  protocol::Height quorum_height_;
  CertifierOutput output_;
};

}  // namespace tuvalo::ledger
