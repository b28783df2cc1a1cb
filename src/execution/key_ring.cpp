#include "execution/key_ring.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// The epochs whose keys the envelopes of a batch may name. Epoch 0 has no key.
bool is_key_allowed(Epoch key_epoch, Epoch epoch) {
  return key_epoch.value > 0 && key_epoch <= epoch && epoch.value - key_epoch.value <= 1;
}

}  // namespace

EpochKey::OpenerLease EpochKey::borrow_opener() const {
  std::unique_ptr<crypto::EnvelopeOpener> opener;
  if (const std::lock_guard lock(mutex_); !idle_openers_.empty()) {
    opener = std::move(idle_openers_.back());
    idle_openers_.pop_back();
  }
  if (!opener) opener = std::make_unique<crypto::EnvelopeOpener>(chain_id_, epoch_.value, secret_);
  return {opener.release(), [this](crypto::EnvelopeOpener* returned) {
            const std::lock_guard lock(mutex_);
            idle_openers_.emplace_back(returned);
          }};
}

void EpochKey::clear_cache() const {
  const std::lock_guard lock(mutex_);
  idle_openers_.clear();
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
  return open_available_envelopes(batch, keys);
}

OpenedEnvelopes open_available_envelopes(const Batch& batch, const KeyRing& keys) {
  const auto& envelopes = batch.body.envelopes;
  OpenedEnvelopes opened(envelopes.size());
  for (const Epoch key_epoch : {batch.header.epoch, batch.header.epoch - 1}) {
    const EpochKeyPtr key = is_key_allowed(key_epoch, batch.header.epoch) ? keys.find_key(key_epoch) : nullptr;
    if (!key) continue;
    EpochKey::OpenerLease opener;
    for (size_t i = 0; i < envelopes.size(); ++i) {
      if (crypto::get_key_epoch(envelopes[i]) != key_epoch.value) continue;
      if (!opener) opener = key->borrow_opener();
      if (const auto action = opener->open(envelopes[i])) opened[i] = *action;
    }
  }
  return opened;
}

}  // namespace tuvalo::execution
