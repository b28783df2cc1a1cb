// A sorted sequence of id runs, in chunks of one size. A search has no unpredictable branch, and all that it reads of
// a chunk can be prefetched at once, unlike a B-tree's levels. An insert moves at most one chunk and the headers.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>

#include "exchange/id_runs.hpp"
#include "exchange/pool.hpp"

namespace tuvalo::exchange {

class IdRunList {
 public:
  // Any change of the list invalidates it.
  struct Cursor {
    size_t chunk_index = 0;
    size_t run_index = 0;
  };

  IdRunList() = default;
  IdRunList(const IdRunList& other);
  IdRunList(IdRunList&& other) noexcept = default;
  IdRunList& operator=(const IdRunList& other) { return *this = IdRunList(other); }
  IdRunList& operator=(IdRunList&& other) noexcept = default;
  ~IdRunList() = default;

  size_t get_count() const { return count_; }
  bool is_end(Cursor cursor) const { return cursor.chunk_index == chunks_.size(); }
  // The caller may change a run, except for its `last`.
  IdRun& operator[](Cursor cursor) { return (*chunks_[cursor.chunk_index].runs)[cursor.run_index]; }
  const IdRun& operator[](Cursor cursor) const { return (*chunks_[cursor.chunk_index].runs)[cursor.run_index]; }

  // The first run that ends at or after `id`.
  Cursor find_lower_bound(protocol::ClientOrderId id) const {
    Cursor cursor{find_chunk_index(id)};
    if (is_end(cursor)) return cursor;
    const Runs& runs = *chunks_[cursor.chunk_index].runs;
#pragma GCC unroll 8
    for (size_t step = chunk_capacity / 2; step > 0; step /= 2)
      cursor.run_index += static_cast<size_t>(runs[cursor.run_index + step - 1].last < id) * step;
    return cursor;
  }

  // Loads what find_lower_bound() reads. It reads the chunks' headers itself.
  void prefetch_runs(protocol::ClientOrderId id) const {
    const size_t index = find_chunk_index(id);
    if (index == chunks_.size()) return;
#pragma GCC unroll 8
    for (size_t run_index = 0; run_index < chunk_capacity; run_index += 2)
      prefetch_line(&(*chunks_[index].runs)[run_index]);
  }

  // Requires that `run` belongs before `cursor`.
  void insert_run(Cursor cursor, const IdRun& run);
  // Requires that `run` lies above all others.
  void append_run(const IdRun& run);
  // Returns the cursor of the next run.
  Cursor erase_run(Cursor cursor);

  void visit_runs(auto&& visit) const {
    for (const Chunk& chunk : chunks_) std::for_each_n(chunk.runs->begin(), chunk.size, visit);
  }

 private:
  static constexpr size_t chunk_capacity = 16;
  static constexpr IdRun spare_run{.last = UINT64_MAX};

  // The elements from Chunk::size on are `spare_run`, before which every search ends.
  struct alignas(64) Runs : std::array<IdRun, chunk_capacity> {
    Runs() { fill(spare_run); }
  };

  struct Chunk {
    protocol::ClientOrderId last = 0;  // of its last run
    size_t size = 0;                   // not zero
    std::unique_ptr<Runs> runs = std::make_unique<Runs>();
  };

  // Moves the upper half of the chunk at `index` to a new chunk after it.
  void split_chunk(size_t index);

  // A binary search without branches, because the ids are unpredictable.
  size_t find_chunk_index(protocol::ClientOrderId id) const {
    size_t index = 0;
    for (size_t count = chunks_.size(); count > 0; count /= 2)
      index += static_cast<size_t>(chunks_[index + count / 2].last < id) * (count - count / 2);
    return index;
  }

  size_t count_ = 0;
  boost::container::small_vector<Chunk, 5> chunks_;
};

}  // namespace tuvalo::exchange
