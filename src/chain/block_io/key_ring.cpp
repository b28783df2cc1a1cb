#include "block_io/key_ring.hpp"

#include "crypto/session_cache.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// About six blocks at 400,000 orders a second.
constexpr size_t max_opened_order_count = 128 << 10;

// The epochs whose keys the orders of a batch may use. Epoch 0 has no key.
bool is_key_allowed(Epoch key_epoch, Epoch epoch) {
  return key_epoch.value > 0 && key_epoch <= epoch && epoch.value - key_epoch.value <= 1;
}

// Calls visit(index, signed action) for each envelope of protocol version 1 that decrypts under `key`.
void open_envelopes(const EpochKey& key, const BatchBody& body, const auto& visit) {
  if (body.envelopes.empty()) return;
  crypto::EnvelopeOpener opener = key.create_opener();
  for (size_t i = 0; i < body.envelopes.size(); ++i) {
    if (const auto action = opener.open(body.envelopes[i])) visit(i, *action);
  }
}

// The bundles whose commitments and witness digest are those of their `witnesses`.
std::vector<const crypto::OpenedBundle*> find_matching_bundles(const DecryptedBatch& decrypted,
                                                               std::span<const crypto::Witness> witnesses) {
  std::array<crypto::Proof, crypto::max_bundle_slot_count> proofs;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const std::vector<Hash> digests =
      crypto::compute_hashes(decrypted.bundles.size(), [&](crypto::HashBatch& batch, size_t index) {
        const auto& [entry, first_index] = decrypted.bundles[index];
        const auto slots = witnesses.subspan(first_index, entry.slot_count);
        std::ranges::transform(slots, proofs.begin(), &crypto::Witness::proof);
        crypto::add_witness_digest(batch, slots[0].commitment, slots[0].signature, {proofs.data(), slots.size()});
      });
  std::vector<const crypto::OpenedBundle*> matching;
  matching.reserve(digests.size());
  for (size_t index = 0; index < digests.size(); ++index) {
    const auto& [entry, first_index] = decrypted.bundles[index];
    if (entry.witness_digest == crypto::truncate_bytes<sizeof(crypto::WitnessDigest)>(digests[index]) &&
        std::ranges::equal(std::span(decrypted.commitments).subspan(first_index, entry.slot_count),
                           witnesses.subspan(first_index, entry.slot_count), {}, {}, &crypto::Witness::commitment))
      matching.push_back(&decrypted.bundles[index]);
  }
  return matching;
}

void add_bundle_items(const DecryptedBatch& decrypted, std::span<const crypto::Witness> witnesses,
                      VerificationItems& items) {
  for (const crypto::OpenedBundle* bundle : find_matching_bundles(decrypted, witnesses)) {
    const auto& [entry, first_index] = *bundle;
    for (size_t i = first_index; i < first_index + entry.slot_count; ++i)
      items[i].emplace(crypto::ProofStatement{witnesses[i].commitment}, witnesses[i].proof);
    items[first_index]->authorization = {entry.signer, witnesses[first_index].signature};
  }
}

void add_verification_items(const EpochKey& key, const Batch& batch,
                            std::span<const crypto::SealedWitness> sealed_witnesses, VerificationItems& items) {
  open_envelopes(key, batch.body, [&](size_t i, const crypto::SignedAction& action) {
    const auto [statement, proof] = batch.body.get_public_proof(i);
    items[i] = {statement, proof, {{action.signer, action.signature}}};
  });
  const DecryptedBatchPtr decrypted = key.open_batch(batch);
  const auto witnesses = crypto::open_witnesses(key.get_secret(), batch.body.orders.entries, sealed_witnesses);
  if (witnesses.size() != batch.body.orders.entries.entries.size()) return;
  if (batch.body.orders.entries.has_bundles) return add_bundle_items(*decrypted, witnesses, items);
  for (size_t i = 0; i < witnesses.size(); ++i) {
    const auto& [commitment, signature, proof] = witnesses[i];
    const DecryptedOrder& order = *decrypted->single_orders[i];
    const crypto::OrderFingerprint fingerprint{commitment,
                                               crypto::compute_witness_digest(commitment, signature, {&proof, 1})};
    if (order.fingerprint == fingerprint) items[i] = {{commitment}, proof, {{order.signer, signature}}};
  }
}

bool matches_every_entry(const EpochKey& key, const Batch& batch, std::span<const crypto::SealedWitness> witnesses) {
  const crypto::SealedEntries& sealed = batch.body.orders.entries;
  if (!sealed.has_bundles) {
    VerificationItems items(witnesses.size());
    add_verification_items(key, batch, witnesses, items);
    return std::ranges::none_of(items, std::logical_not());
  }
  const DecryptedBatchPtr decrypted = key.open_batch(batch);
  return decrypted->commitments.size() == witnesses.size() &&
         find_matching_bundles(*decrypted, crypto::open_witnesses(key.get_secret(), sealed, witnesses)).size() ==
             decrypted->bundles.size();
}

}  // namespace

std::vector<crypto::OrderFingerprint> DecryptedBatch::list_fingerprints() const {
  std::vector<crypto::OrderFingerprint> fingerprints;
  fingerprints.reserve(bundles.size() + single_orders.size());
  for (const crypto::OpenedBundle& bundle : bundles) fingerprints.push_back(get_fingerprint(bundle));
  for (const std::optional<DecryptedOrder>& order : single_orders) {
    if (order) fingerprints.push_back(order->fingerprint);
  }
  return fingerprints;
}

bool uses_key(const Batch& batch, Epoch key_epoch) {
  const auto is_under_key = [&](const crypto::MaskedEnvelope& envelope) {
    return crypto::get_key_epoch(envelope) == key_epoch.value;
  };
  return is_key_allowed(key_epoch, batch.header.epoch) && (batch.body.orders.entries.key_epoch == key_epoch.value ||
                                                           std::ranges::any_of(batch.body.envelopes, is_under_key));
}

crypto::EnvelopeOpener EpochKey::create_opener() const {
  std::unique_lock lock(mutex_);
  if (!sessions_) sessions_ = std::make_shared<crypto::SessionCache>();
  std::shared_ptr<crypto::SessionCache> sessions = sessions_;
  lock.unlock();
  return {chain_id_, epoch_.value, secret_, std::move(sessions)};
}

BatchBody EpochKey::seal_batch(std::span<const crypto::PlainBundlePtr> bundles) const {
  return {crypto::seal_bundles(secret_, epoch_.value, bundles)};
}

DecryptedBatch EpochKey::decrypt_batch(const BatchBody& body) const {
  DecryptedBatch decrypted{crypto::open_bundles(secret_, body.orders.entries)};
  std::vector<crypto::BundleView> views;
  views.reserve(decrypted.bundles.size());
  for (const crypto::OpenedBundle& bundle : decrypted.bundles) views.push_back(decrypted.get_view(bundle));
  decrypted.commitments = crypto::compute_commitments(chain_id_, views);
  auto& orders = decrypted.single_orders;
  orders.resize(body.envelopes.size());
  open_envelopes(*this, body, [&](size_t i, const crypto::SignedAction& order) {
    orders[i] = {
        order.action, order.signer, {crypto::compute_commitment(chain_id_, order.salt, order.signer, order.action)}};
  });
  for (const auto& [action, signer, salt, witness_digest] : crypto::open_single_orders(secret_, body.orders.entries)) {
    orders.emplace_back(
        DecryptedOrder{action, signer, {crypto::compute_commitment(chain_id_, salt, signer, action), witness_digest}});
  }
  return decrypted;
}

DecryptedBatchPtr EpochKey::open_batch(const Batch& batch) const {
  if (!uses_key(batch, epoch_)) return nullptr;
  if (const std::lock_guard lock(mutex_); opened_batches_.contains(batch.header.hash)) {
    return opened_batches_.at(batch.header.hash);
  }
  auto opened = std::make_shared<const DecryptedBatch>(decrypt_batch(batch.body));
  const size_t order_count = batch.body.get_order_count();

  const std::lock_guard lock(mutex_);
  opened_batches_.emplace(batch.header.hash, opened);
  opening_order_.emplace_back(batch.header.hash, order_count);
  for (opened_order_count_ += order_count; opened_order_count_ > max_opened_order_count; opening_order_.pop_front()) {
    opened_batches_.erase(opening_order_.front().first);
    opened_order_count_ -= opening_order_.front().second;
  }
  return opened;
}

void EpochKey::forget_batch(const Hash& digest) const {
  const std::lock_guard lock(mutex_);
  opened_batches_.erase(digest);
}

void EpochKey::clear_cache() const {
  const std::lock_guard lock(mutex_);
  opened_batches_.clear();
  opening_order_.clear();
  opened_order_count_ = 0;
  sessions_.reset();
}

KeyRing KeyRing::with_secret(Epoch epoch, const crypto::EpochSecret& secret) const {
  KeyRing ring = *this;
  ring.keys_[epoch] = std::make_shared<EpochKey>(chain_id_, epoch, secret);
  return ring;
}

KeyRing KeyRing::without_epochs_before(Epoch epoch) const {
  KeyRing ring = *this;
  ring.keys_.erase(ring.keys_.begin(), ring.keys_.lower_bound(epoch));
  return ring;
}

EpochKeyPtr KeyRing::find_key(Epoch epoch) const {
  const auto found = keys_.find(epoch);
  return found != keys_.end() ? found->second : nullptr;
}

Result<VerificationItems, MissingKey> make_verification_items(const Batch& batch,
                                                              std::span<const crypto::SealedWitness> witnesses,
                                                              const KeyRing& keys) {
  VerificationItems items(batch.body.get_order_count());
  for (const Epoch epoch : {batch.header.epoch, batch.header.epoch - 1}) {
    if (!uses_key(batch, epoch)) continue;
    if (!keys.has_key(epoch)) return tl::unexpected(MissingKey{epoch});
    add_verification_items(*keys.find_key(epoch), batch, witnesses, items);
  }
  return items;
}

Result<WitnessesPtr, MissingKey> match_witnesses(const Batch& batch, const Witnesses& witnesses, const KeyRing& keys) {
  if (!batch.body.has_entries() || witnesses.items.size() != batch.body.get_order_count()) return nullptr;
  std::vector<crypto::SealedWitness> sealed = witnesses.items;
  if (const Epoch epoch(batch.body.orders.entries.key_epoch); uses_key(batch, epoch)) {
    if (!keys.has_key(epoch)) return tl::unexpected(MissingKey{epoch});
    const EpochKeyPtr key = keys.find_key(epoch);
    const DecryptedBatchPtr decrypted = key->open_batch(batch);
    for (size_t i = 0; i < decrypted->commitments.size(); ++i)
      std::copy_n(decrypted->commitments[i].data(), sizeof(Hash), sealed[i].data());
    if (!matches_every_entry(*key, batch, sealed)) return nullptr;
  }
  auto complete = std::make_shared<const Witnesses>(std::move(sealed));
  return complete->matches_digest(batch.header.body) ? complete : nullptr;
}

void prefetch_orders(const Batch& batch, const KeyRing& keys) {
  for (const Epoch epoch : {batch.header.epoch, batch.header.epoch - 1}) {
    if (const EpochKeyPtr key = keys.find_key(epoch)) key->open_batch(batch);
  }
}

}  // namespace tuvalo::execution
