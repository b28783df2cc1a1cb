// Internal to this library: values that are costly to create, kept only for the public keys that are used most.
// Thread-safe. No call waits for another thread, whose priority may be lower: contention is a miss.
#pragma once

#include <mutex>

#include "crypto/signature.hpp"

namespace tuvalo::crypto {

// Each key maps to one slot, which the keys that share it win by majority vote.
template <class Value>
class FrequentKeyCache {
 public:
  using ValuePtr = std::shared_ptr<const Value>;

  // A value is created once its key leads its slot by `min_use_count` uses, which bounds the creation cost per use.
  FrequentKeyCache(size_t slot_count, size_t min_use_count) : slots_(slot_count), min_use_count_(min_use_count) {}

  // Counts `use_count` uses of `key`, and returns its value or null. May call create_value(key).
  ValuePtr find_value(const PublicKey& key, size_t use_count, const auto& create_value) {
    Slot& slot = slots_[FixedBytesHash()(key) % slots_.size()];
    const std::unique_lock lock(slot.mutex, std::try_to_lock);
    if (!lock) return nullptr;
    if (slot.key != key) {
      const size_t cancelled_count = std::min(slot.lead_count, use_count);
      slot.lead_count -= cancelled_count;
      use_count -= cancelled_count;
      if (use_count == 0) return nullptr;
      slot.key = key;
      slot.value = nullptr;
    }
    slot.lead_count = std::min(slot.lead_count + use_count, min_use_count_);
    if (!slot.value && slot.lead_count == min_use_count_) slot.value = create_value(key);
    return slot.value;
  }

 private:
  struct Slot {
    std::mutex mutex;
    PublicKey key{};
    size_t lead_count = 0;
    ValuePtr value;
  };

  std::vector<Slot> slots_;
  size_t min_use_count_;
};

}  // namespace tuvalo::crypto
