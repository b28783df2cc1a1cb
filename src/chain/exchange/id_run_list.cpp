#include "exchange/id_run_list.hpp"

namespace tuvalo::exchange {

IdRunList::IdRunList(const IdRunList& other) : count_(other.count_) {
  chunks_.reserve(other.chunks_.size());
  for (const auto& [last, permutation, size, long_run_slots, slots] : other.chunks_)
    chunks_.push_back({last, permutation, size, long_run_slots, std::make_unique<Slots>(*slots)});
}

void IdRunList::Chunk::erase_run(uint32_t run_index) {
  const uint32_t shift = run_index * slot_bits;
  const uint64_t slot = get_slot(run_index);
  slots->last_ids[slot] = free_slot_id;
  const uint64_t later_slots = permutation >> shift >> slot_bits;
  permutation = (permutation & ~(UINT64_MAX << shift)) | later_slots << shift | slot << (64 - slot_bits);
  last = get_last_id(--size - 1);
}

IdRunList::Cursor IdRunList::split_chunk(Cursor cursor) {
  constexpr uint32_t half_size = chunk_capacity / 2;
  Chunk& chunk = chunks_[cursor.chunk_index];
  Chunk upper{.last = chunk.last, .size = half_size};
#pragma GCC unroll 8
  for (uint32_t run_index = 0; run_index < half_size; ++run_index) {
    upper.set_run(run_index, chunk.get_run(half_size + run_index));
    chunk.slots->last_ids[chunk.get_slot(half_size + run_index)] = free_slot_id;
  }
  chunk.size = half_size;
  chunk.last = chunk.get_last_id(half_size - 1);
  chunks_.insert(chunks_.begin() + cursor.chunk_index + 1, std::move(upper));
  return {cursor.chunk_index + cursor.run_index / half_size, cursor.run_index % half_size};
}

void IdRunList::append_run(const IdRun& run) {
  if (chunks_.empty() || chunks_.back().size == chunk_capacity) chunks_.emplace_back();
  chunks_.back().insert_run(chunks_.back().size, run);
  ++count_;
}

IdRunList::Cursor IdRunList::erase_run(Cursor cursor) {
  --count_;
  Chunk& chunk = chunks_[cursor.chunk_index];
  if (chunk.size == 1) {
    chunks_.erase(chunks_.begin() + cursor.chunk_index);
    return cursor;
  }
  chunk.erase_run(cursor.run_index);
  return cursor.run_index < chunk.size ? cursor : Cursor{cursor.chunk_index + 1};
}

}  // namespace tuvalo::exchange
