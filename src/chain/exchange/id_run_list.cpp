#include "exchange/id_run_list.hpp"

namespace tuvalo::exchange {

IdRunList::IdRunList(const IdRunList& other) : count_(other.count_) {
  chunks_.reserve(other.chunks_.size());
  for (const auto& [last, size, runs] : other.chunks_) chunks_.push_back({last, size, std::make_unique<Runs>(*runs)});
}

void IdRunList::split_chunk(size_t index) {
  constexpr size_t half_size = chunk_capacity / 2;
  Chunk& chunk = chunks_[index];
  Chunk upper{chunk.last, half_size};
  std::swap_ranges(chunk.runs->begin() + half_size, chunk.runs->end(), upper.runs->begin());
  chunk.size = half_size;
  chunk.last = (*chunk.runs)[half_size - 1].last;
  chunks_.insert(chunks_.begin() + static_cast<ptrdiff_t>(index) + 1, std::move(upper));
}

void IdRunList::insert_run(Cursor cursor, const IdRun& run) {
  if (is_end(cursor)) return append_run(run);
  if (chunks_[cursor.chunk_index].size == chunk_capacity) {
    split_chunk(cursor.chunk_index);
    cursor = {cursor.chunk_index + cursor.run_index / (chunk_capacity / 2), cursor.run_index % (chunk_capacity / 2)};
  }
  Chunk& chunk = chunks_[cursor.chunk_index];
  IdRun* const runs = chunk.runs->data();
  std::copy_backward(runs + cursor.run_index, runs + chunk.size, runs + chunk.size + 1);
  runs[cursor.run_index] = run;
  ++chunk.size;
  ++count_;
}

void IdRunList::append_run(const IdRun& run) {
  if (chunks_.empty() || chunks_.back().size == chunk_capacity) chunks_.emplace_back();
  Chunk& chunk = chunks_.back();
  (*chunk.runs)[chunk.size++] = run;
  chunk.last = run.last;
  ++count_;
}

IdRunList::Cursor IdRunList::erase_run(Cursor cursor) {
  --count_;
  Chunk& chunk = chunks_[cursor.chunk_index];
  if (chunk.size == 1) {
    chunks_.erase(chunks_.begin() + static_cast<ptrdiff_t>(cursor.chunk_index));
    return cursor;
  }
  IdRun* const runs = chunk.runs->data();
  std::copy(runs + cursor.run_index + 1, runs + chunk.size, runs + cursor.run_index);
  runs[--chunk.size] = spare_run;
  chunk.last = runs[chunk.size - 1].last;
  return cursor.run_index < chunk.size ? cursor : Cursor{cursor.chunk_index + 1};
}

}  // namespace tuvalo::exchange
