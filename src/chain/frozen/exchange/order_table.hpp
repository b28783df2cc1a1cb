// A hash table from the 32-bit hash of an order's key to the order's index, with linear probing.
// Keys are compared in the orders themselves, so a slot takes 8 bytes, a lookup reads one cache line of the table, and
// that line can be prefetched. It doubles at a load between a quarter and a half.
#pragma once

#include <algorithm>
#include <bit>
#include <utility>

#include "frozen/exchange/pool.hpp"

namespace tuvalo::frozen::exchange {

class OrderTable {
 public:
  OrderTable() = default;
  // `max_load` is in 1/128 of the capacity.
  explicit OrderTable(uint32_t max_load) : max_load_(max_load) {}

  // Requires an empty table.
  void reserve(size_t count) {
    mask_ = std::max(mask_, std::bit_ceil(static_cast<uint32_t>(count * 128 / max_load_)) - 1);
    slots_.resize(mask_ + 1);
  }

  void prefetch(uint32_t hash) const { prefetch_line(&slots_[hash & mask_]); }

  // Returns the index stored under `hash` for which `is_match(index)` holds, or `no_index`.
  uint32_t find(uint32_t hash, auto&& is_match) const {
    for (uint32_t slot = hash & mask_;; slot = get_next_slot(slot)) {
      const Slot& entry = slots_[slot];
      if (entry.index == no_index || (entry.hash == hash && is_match(entry.index))) return entry.index;
    }
  }

  // Requires that `index` is not stored.
  void insert(uint32_t hash, uint32_t index) {
    if (++count_ > uint64_t{mask_} * max_load_ / 128) [[unlikely]]
      double_capacity();
    store_entry({hash, index});
  }

  // Requires that `index` is stored under `hash`.
  void erase(uint32_t hash, uint32_t index) {
    uint32_t hole = hash & mask_;
    while (slots_[hole].index != index) hole = get_next_slot(hole);
    // A later entry moves back if its probe sequence passes the hole, so no tombstones accumulate.
    for (uint32_t slot = get_next_slot(hole); slots_[slot].index != no_index; slot = get_next_slot(slot)) {
      if (((slot - slots_[slot].hash) & mask_) >= ((slot - hole) & mask_))
        slots_[std::exchange(hole, slot)] = slots_[slot];
    }
    slots_[hole] = {};
    --count_;
  }

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t index = no_index;
  };

  static constexpr uint32_t initial_capacity = 32;

  uint32_t get_next_slot(uint32_t slot) const { return (slot + 1) & mask_; }

  void store_entry(Slot entry) {
    uint32_t slot = entry.hash & mask_;
    while (slots_[slot].index != no_index) slot = get_next_slot(slot);
    slots_[slot] = entry;
  }

  [[gnu::noinline]] void double_capacity() {
    mask_ = 2 * mask_ + 1;
    std::vector<Slot> entries = std::exchange(slots_, std::vector<Slot>(mask_ + 1));
    // Compacted first and without a branch, because whether a slot is empty is unpredictable.
    size_t entry_count = 0;
    for (const Slot entry : entries) {
      entries[entry_count] = entry;
      entry_count += static_cast<size_t>(entry.index != no_index);
    }
    for (const Slot entry : std::span(entries).first(entry_count)) store_entry(entry);
  }

  std::vector<Slot> slots_ = std::vector<Slot>(initial_capacity);
  uint32_t mask_ = initial_capacity - 1;
  uint32_t count_ = 0;
  uint32_t max_load_ = 32;
};

}  // namespace tuvalo::frozen::exchange
