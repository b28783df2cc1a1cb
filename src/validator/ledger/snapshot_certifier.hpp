// Gathers signatures of more than a third of stake on each snapshot, and passes them to peers that are behind it. One
// holder of the state is then enough for the rest of a quorum to catch up.
#pragma once

#include "ledger/context.hpp"

namespace tuvalo::ledger {

class SnapshotCertifier {
 public:
  // Reads the saved signatures on the calling thread. `own_offers` outlives this object.
  SnapshotCertifier(Context& context, const std::vector<catch_up::SnapshotOffer>& own_offers);

  void on_tick();
  // The signatures are not verified.
  void on_votes(protocol::ValidatorIndex peer, const catch_up::SnapshotVotes& votes);

 private:
  bool is_own(const catch_up::SnapshotOffer& offer) const { return std::ranges::count(own_offers_, offer) > 0; }
  bool is_sufficient(const protocol::SignatureSet& signatures) const;
  void add_votes(const catch_up::SnapshotVotes& votes);
  void send_votes(const catch_up::SnapshotOffer& offer);
  void publish_certificates();

  Context& context_;
  const std::vector<catch_up::SnapshotOffer>& own_offers_;
  std::map<catch_up::SnapshotOffer, protocol::SignatureSet> signatures_;  // verified
  std::map<protocol::ValidatorIndex, size_t> message_counts_;             // since `send_at_` was set
  Bytes saved_encoding_;
  Instant send_at_{};
};

}  // namespace tuvalo::ledger
