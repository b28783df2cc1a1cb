// What a trader knows of a chain, all of it derived from the chain id: the genesis and each epoch's validator set.
// It checks validators' signatures and remembers the valid ones, so the clients of a process should share one.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "protocol/client_messages.hpp"
#include "protocol/signature_checker.hpp"

namespace tuvalo::client {

// Thread-safe.
class ChainVerifier {
 public:
  explicit ChainVerifier(const protocol::ChainId& chain_id) : chain_id_(chain_id) {}
  // Trusts `genesis` itself. Clients that use the result need no seed address.
  [[nodiscard]] static Result<std::shared_ptr<ChainVerifier>> create(const protocol::Genesis& genesis);

  const protocol::ChainId& get_chain_id() const { return chain_id_; }
  // These return null while the value is unknown.
  std::shared_ptr<const protocol::Genesis> get_genesis() const;
  protocol::CommitteePtr get_latest_committee() const;
  protocol::CommitteePtr find_committee(protocol::Epoch epoch) const;
  // The block time in the newest epoch proof, or 0.
  uint64_t get_epoch_time_ms() const { return epoch_time_ms_; }

  [[nodiscard]] Result<> add_genesis(std::shared_ptr<const protocol::Genesis> genesis);
  // A proof of a known epoch is ignored.
  [[nodiscard]] Result<> add_epoch_proof(const protocol::EpochProof& proof);

  // The genesis and the last few epoch proofs, for load_checkpoint() in a later run. Requires the genesis.
  Bytes encode_checkpoint() const;
  // Skips the epochs before the checkpoint, so that connecting does not grow with the chain's age. It trusts the
  // checkpoint's first validator set, so store the checkpoint where only the program can write. Call it before any
  // client starts. A failure changes nothing.
  [[nodiscard]] Result<> load_checkpoint(ByteView checkpoint);
  // Results up to it may be of skipped epochs, and cannot be verified. Zero without a checkpoint.
  protocol::Height get_skipped_height() const { return skipped_height_; }

  // More than a third of stake signed the result.
  [[nodiscard]] Result<> verify_certificate(const protocol::ResultCertificate& certificate);
  // The updates lie under a certified result.
  [[nodiscard]] Result<> verify_updates(const protocol::ProvenUpdates& updates);
  // The heartbeats do.
  [[nodiscard]] Result<> verify_heartbeats(const protocol::ProvenHeartbeats& proven);
  // The view and the pages are those of `account`'s heartbeats, which do, and no page is missing between the first and
  // the last. The lists of the result are empty if `proven` has no pages.
  [[nodiscard]] Result<protocol::AccountSnapshot> verify_account(const protocol::AccountId& account,
                                                                 const protocol::ProvenAccount& proven);
  // A certified result has their hash.
  [[nodiscard]] Result<protocol::MarketsSnapshot> verify_markets(const protocol::ProvenMarkets& proven);
  // The orders lie in a batch that the round's leader promised. Returns that leader.
  [[nodiscard]] Result<protocol::ValidatorIndex> verify_preconfirmation(const protocol::Preconfirmation& message);

 private:
  Result<> check_epoch_bound(const protocol::ResultHeader& header) const;
  // Requires the lock.
  void end_earlier_epochs(const protocol::ResultHeader& header);
  // Runs `check` without the lock, unless `fingerprint` passed it recently.
  Result<> check_once(const protocol::Hash& fingerprint, const std::function<Result<>()>& check);

  protocol::ChainId chain_id_;
  mutable std::mutex mutex_;
  std::shared_ptr<const protocol::Genesis> genesis_;
  std::vector<protocol::CommitteePtr> committees_;  // By epoch. Null for a skipped one.
  std::vector<protocol::Height> end_heights_;       // By epoch: a height that all its results lie below.
  std::deque<protocol::EpochProof> last_proofs_;
  protocol::Height skipped_height_;
  std::atomic<uint64_t> epoch_time_ms_ = 0;
  protocol::VerifiedCache verified_{8192};
};

}  // namespace tuvalo::client
