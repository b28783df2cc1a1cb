#include "execution/key_ring.hpp"

#include "crypto/session_cache.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// About six blocks at 400,000 orders a second.
constexpr size_t max_opened_envelope_count = 128 << 10;

// The epochs whose keys the envelopes of a batch may name. Epoch 0 has no key.
bool is_key_allowed(Epoch key_epoch, Epoch epoch) {
  return key_epoch.value > 0 && key_epoch <= epoch && epoch.value - key_epoch.value <= 1;
}

// Calls `visit` with the result of EpochKey::open_batch() for each key of `keys` that the batch uses.
void open_with_each_key(const Batch& batch, const KeyRing& keys, const auto& visit) {
  for (const Epoch epoch : {batch.header.epoch, batch.header.epoch - 1}) {
    const EpochKeyPtr key = keys.find_key(epoch);
    if (const auto orders = key ? key->open_batch(batch) : nullptr) visit(*orders);
  }
}

}  // namespace

crypto::EnvelopeOpener EpochKey::create_opener() const {
  std::unique_lock lock(mutex_);
  if (!sessions_) sessions_ = std::make_shared<crypto::SessionCache>();
  std::shared_ptr<crypto::SessionCache> sessions = sessions_;
  lock.unlock();
  return {chain_id_, epoch_.value, secret_, std::move(sessions)};
}

EpochKey::OpenerLease EpochKey::borrow_opener() const {
  std::unique_ptr<crypto::EnvelopeOpener> opener;
  if (const std::lock_guard lock(mutex_); !idle_openers_.empty()) {
    opener = std::move(idle_openers_.back());
    idle_openers_.pop_back();
  }
  if (!opener) opener = std::make_unique<crypto::EnvelopeOpener>(create_opener());
  return {opener.release(), [this](crypto::EnvelopeOpener* returned) {
            const std::lock_guard lock(mutex_);
            idle_openers_.emplace_back(returned);
          }};
}

std::shared_ptr<const DecryptedOrders> EpochKey::open_batch(const Batch& batch) const {
  if (!is_key_allowed(epoch_, batch.header.epoch)) return nullptr;
  if (const std::lock_guard lock(mutex_); opened_batches_.contains(batch.header.hash)) {
    return opened_batches_.at(batch.header.hash);
  }
  const auto& envelopes = batch.body.envelopes;
  if (std::ranges::find(envelopes, epoch_.value, crypto::get_key_epoch) == envelopes.end()) return nullptr;
  auto opened = std::make_shared<DecryptedOrders>(envelopes.size());
  const OpenerLease opener = borrow_opener();
  for (size_t i = 0; i < envelopes.size(); ++i) {
    if (const auto action = opener->open(envelopes[i])) (*opened)[i] = {*action, crypto::get_commitment(envelopes[i])};
  }

  const std::lock_guard lock(mutex_);
  opened_batches_.emplace(batch.header.hash, opened);
  opening_order_.emplace_back(batch.header.hash, envelopes.size());
  for (opened_envelope_count_ += envelopes.size(); opened_envelope_count_ > max_opened_envelope_count;
       opening_order_.pop_front()) {
    opened_batches_.erase(opening_order_.front().first);
    opened_envelope_count_ -= opening_order_.front().second;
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
  opened_envelope_count_ = 0;
  idle_openers_.clear();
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

Result<OpenedEnvelopes, MissingKey> open_envelopes(const Batch& batch, const KeyRing& keys) {
  for (const crypto::Envelope& envelope : batch.body.envelopes) {
    const Epoch key_epoch(crypto::get_key_epoch(envelope));
    if (is_key_allowed(key_epoch, batch.header.epoch) && !keys.has_key(key_epoch)) {
      return tl::unexpected(MissingKey{key_epoch});
    }
  }
  OpenedEnvelopes opened(batch.body.envelopes.size());
  open_with_each_key(batch, keys, [&](const DecryptedOrders& orders) {
    for (size_t i = 0; i < opened.size(); ++i) {
      if (orders[i]) opened[i] = orders[i]->signed_action;
    }
  });
  return opened;
}

void prefetch_envelopes(const Batch& batch, const KeyRing& keys) {
  open_with_each_key(batch, keys, [](const DecryptedOrders& /*orders*/) {});
}

}  // namespace tuvalo::execution
