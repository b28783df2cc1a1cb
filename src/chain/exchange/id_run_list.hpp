// A sorted sequence of id runs, in chunks of one size. A search has no unpredictable branch, and all that it reads of
// a chunk can be prefetched at once, unlike a B-tree's levels. A run keeps its slot in a chunk, and a permutation in
// the chunk's header orders the slots. So a search and an insert of a scattered id touch three cache lines of a chunk.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

#include "exchange/id_runs.hpp"
#include "exchange/pool.hpp"

namespace tuvalo::exchange {

class IdRunList {
 public:
  // An insert or an erase invalidates it.
  struct Cursor {
    uint32_t chunk_index = 0;
    uint32_t run_index = 0;
  };

  IdRunList() = default;
  IdRunList(const IdRunList& other);
  IdRunList(IdRunList&& other) noexcept = default;
  IdRunList& operator=(const IdRunList& other) { return *this = IdRunList(other); }
  IdRunList& operator=(IdRunList&& other) noexcept = default;
  ~IdRunList() = default;

  size_t get_count() const { return count_; }
  bool is_end(Cursor cursor) const { return cursor.chunk_index == chunks_.size(); }
  IdRun get_run(Cursor cursor) const { return chunks_[cursor.chunk_index].get_run(cursor.run_index); }
  // Requires that `run` has the `last` of the run at `cursor`.
  void replace_run(Cursor cursor, const IdRun& run) { chunks_[cursor.chunk_index].set_run(cursor.run_index, run); }

  // The `first` of the run at `cursor`. For a run of one id it reads no more than the search did.
  protocol::ClientOrderId get_first_id(Cursor cursor) const {
    const Chunk& chunk = chunks_[cursor.chunk_index];
    const uint32_t slot = chunk.get_slot(cursor.run_index);
    return (chunk.long_run_slots >> slot & 1) != 0 ? chunk.slots->details[slot].first : chunk.slots->last_ids[slot];
  }

  // The first run that ends at or after `id`.
  Cursor find_lower_bound(protocol::ClientOrderId id) const {
    Cursor cursor{find_chunk_index(id)};
    if (is_end(cursor)) return cursor;
#pragma GCC unroll 16
    // Counting needs no permutation, and no load waits for another.
    for (const protocol::ClientOrderId last : chunks_[cursor.chunk_index].slots->last_ids)
      cursor.run_index += static_cast<uint32_t>(last < id);
    return cursor;
  }

  // Loads what a search for `id` reads and its insert writes. It reads the chunks' headers itself.
  void prefetch_runs(protocol::ClientOrderId id) const {
    const uint32_t index = find_chunk_index(id);
    if (index == chunks_.size()) return;
    const Chunk& chunk = chunks_[index];
    prefetch_line(&chunk.slots->last_ids.front());
    prefetch_line(&chunk.slots->last_ids.back());
    prefetch_object(chunk.slots->details[chunk.get_slot(chunk_capacity - 1)]);
    if (chunk.size == chunk_capacity) prefetch_object(chunk.slots->details);
  }

  // Requires that `run` belongs before `cursor`.
  void insert_run(Cursor cursor, const IdRun& run) {
    if (is_end(cursor)) return append_run(run);
    if (chunks_[cursor.chunk_index].size == chunk_capacity) cursor = split_chunk(cursor);
    chunks_[cursor.chunk_index].insert_run(cursor.run_index, run);
    ++count_;
  }
  // Requires that `run` lies above all others.
  void append_run(const IdRun& run);
  // Returns the cursor of the next run.
  Cursor erase_run(Cursor cursor);

  void visit_runs(auto&& visit) const {
    for (const Chunk& chunk : chunks_) {
      for (uint32_t run_index = 0; run_index < chunk.size; ++run_index) visit(chunk.get_run(run_index));
    }
  }

 private:
  static constexpr uint32_t chunk_capacity = 16;
  static constexpr uint32_t slot_bits = 4;
  static constexpr protocol::ClientOrderId free_slot_id = UINT64_MAX;  // No id is above it.

  // An IdRun without its `last`.
  struct RunDetails {
    protocol::ClientOrderId first = 0;
    uint64_t last_insert = 0;
    uint64_t uncertain_count = 0;
  };

  struct alignas(cache_line_bytes) Slots {
    std::array<protocol::ClientOrderId, chunk_capacity> last_ids;
    std::array<RunDetails, chunk_capacity> details;

    Slots() { last_ids.fill(free_slot_id); }
  };

  struct Chunk {
    protocol::ClientOrderId last = 0;  // Of its last run.
    // From the lowest bits up: the slot of each run, then the free slots. An insert takes the highest.
    uint64_t permutation = 0x0123'4567'89ab'cdef;
    uint16_t size = 0;            // Not zero.
    uint16_t long_run_slots = 0;  // A bit for each slot whose run has more than one id.
    std::unique_ptr<Slots> slots = std::make_unique<Slots>();

    uint32_t get_slot(uint32_t run_index) const { return (permutation >> run_index * slot_bits) % chunk_capacity; }
    protocol::ClientOrderId get_last_id(uint32_t run_index) const { return slots->last_ids[get_slot(run_index)]; }
    IdRun get_run(uint32_t run_index) const {
      const RunDetails& details = slots->details[get_slot(run_index)];
      return {details.first, get_last_id(run_index), details.last_insert, details.uncertain_count};
    }
    void set_run(uint32_t run_index, const IdRun& run) {
      const uint32_t slot = get_slot(run_index);
      slots->last_ids[slot] = run.last;
      slots->details[slot] = {run.first, run.last_insert, run.uncertain_count};
      long_run_slots = (long_run_slots & ~(1U << slot)) | static_cast<uint32_t>(run.first != run.last) << slot;
    }
    // Requires a free slot.
    void insert_run(uint32_t run_index, const IdRun& run) {
      const uint32_t shift = run_index * slot_bits;
      const uint64_t later_slots = permutation >> shift << slot_bits | get_slot(chunk_capacity - 1);
      permutation = (permutation & ~(UINT64_MAX << shift)) | later_slots << shift;
      set_run(run_index, run);
      last = std::max(last, run.last);
      ++size;
    }
    void erase_run(uint32_t run_index);
  };

  // Moves the upper half of the full chunk of `cursor` to a new chunk after it. Returns the new cursor of the same run.
  Cursor split_chunk(Cursor cursor);

  // A binary search without branches, because the ids are unpredictable.
  uint32_t find_chunk_index(protocol::ClientOrderId id) const {
    size_t index = 0;
    for (size_t count = chunks_.size(); count > 0; count /= 2)
      index += static_cast<size_t>(chunks_[index + count / 2].last < id) * (count - count / 2);
    return static_cast<uint32_t>(index);
  }

  size_t count_ = 0;
  boost::container::small_vector<Chunk, 5> chunks_;
};

}  // namespace tuvalo::exchange
