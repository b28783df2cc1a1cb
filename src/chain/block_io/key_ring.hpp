// The epoch secrets that a validator holds. A KeyRing is a cheap immutable value: threads share copies of it.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <mutex>

#include "protocol/batch.hpp"

namespace tuvalo::execution {

// What execution needs of an order of protocol versions 1 to 3.
struct DecryptedOrder {
  crypto::ActionBytes action{};
  protocol::PublicKey signer{};
  crypto::OrderFingerprint fingerprint;
};

struct DecryptedBatch : crypto::OpenedBundles {
  std::vector<protocol::OrderId> commitments;  // one for each slot that `bundles` cover
  // In place of bundles: one element per order. It is empty for an envelope of version 1 that does not decrypt.
  std::vector<std::optional<DecryptedOrder>> single_orders;

  crypto::OrderFingerprint get_fingerprint(const crypto::OpenedBundle& bundle) const {
    return {commitments[bundle.first_index], bundle.entry.witness_digest};
  }
  // Of everything that a leader can have promised.
  std::vector<crypto::OrderFingerprint> list_fingerprints() const;
};
using DecryptedBatchPtr = std::shared_ptr<const DecryptedBatch>;

// Whether an order of the batch is under the key of `key_epoch`, and may be.
bool uses_key(const protocol::Batch& batch, protocol::Epoch key_epoch);

// One epoch's secret with its recently decrypted batches. Thread-safe.
class EpochKey {
 public:
  EpochKey(const protocol::ChainId& chain_id, protocol::Epoch epoch, const crypto::EpochSecret& secret)
      : chain_id_(chain_id), epoch_(epoch), secret_(secret) {}

  protocol::Epoch get_epoch() const { return epoch_; }
  const crypto::EpochSecret& get_secret() const { return secret_; }
  // All openers of this key share one cache of session keys.
  crypto::EnvelopeOpener create_opener() const;
  protocol::BatchBody seal_batch(std::span<const crypto::PlainBundlePtr> bundles) const;
  // Decrypts the orders that are under this key, and leaves the other elements empty.
  DecryptedBatch decrypt_batch(const protocol::BatchBody& body) const;
  // The same, or null if the batch does not or may not use this key. Several stages need the result, so it is kept
  // until forget_batch().
  DecryptedBatchPtr open_batch(const protocol::Batch& batch) const;
  void forget_batch(const protocol::Hash& digest) const;
  // Frees the cached session keys and batches. They are derived again on demand.
  void clear_cache() const;

 private:
  protocol::ChainId chain_id_;
  protocol::Epoch epoch_;
  crypto::EpochSecret secret_;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<crypto::SessionCache> sessions_;  // Null until an opener needs it.
  mutable boost::unordered_flat_map<protocol::Hash, DecryptedBatchPtr, FixedBytesHash> opened_batches_;
  // The digests and order counts of the newest batches opened, which bound those that are never forgotten.
  mutable std::deque<std::pair<protocol::Hash, size_t>> opening_order_;
  mutable size_t opened_order_count_ = 0;
};
using EpochKeyPtr = std::shared_ptr<const EpochKey>;

class KeyRing {
 public:
  KeyRing() = default;
  explicit KeyRing(const protocol::ChainId& chain_id) : chain_id_(chain_id) {}

  [[nodiscard]] KeyRing with_secret(protocol::Epoch epoch, const crypto::EpochSecret& secret) const;
  [[nodiscard]] KeyRing without_epochs_before(protocol::Epoch epoch) const;

  const protocol::ChainId& get_chain_id() const { return chain_id_; }
  // Null if the key is missing.
  EpochKeyPtr find_key(protocol::Epoch epoch) const;
  bool has_key(protocol::Epoch epoch) const { return keys_.contains(epoch); }

 private:
  protocol::ChainId chain_id_{};
  boost::container::flat_map<protocol::Epoch, EpochKeyPtr> keys_;
};

struct MissingKey {
  protocol::Epoch epoch;
};

// One element per order, empty if the order is invalid whatever its signature and proof: it is under a key of neither
// the batch's epoch nor the one before, or its bundle's entries do not match its witnesses.
using VerificationItems = std::vector<std::optional<crypto::VerificationItem>>;

// `witnesses` match the batch's header. Pure and thread-safe. Fails if the batch uses an allowed key that `keys` lacks:
// the caller then cannot judge the batch, and must not call it invalid.
[[nodiscard]] Result<VerificationItems, MissingKey> make_verification_items(
    const protocol::Batch& batch, std::span<const crypto::SealedWitness> witnesses, const KeyRing& keys);

// Returns the witnesses with their commitments, or null unless the header names them and each matches its entry. Under
// a key that the batch may not use, no order is valid, and only the header is compared.
[[nodiscard]] Result<protocol::WitnessesPtr, MissingKey> match_witnesses(const protocol::Batch& batch,
                                                                         const protocol::Witnesses& witnesses,
                                                                         const KeyRing& keys);

// Makes a later EpochKey::open_batch() cheap.
void prefetch_orders(const protocol::Batch& batch, const KeyRing& keys);

}  // namespace tuvalo::execution
