// Storage addressed by 32-bit index. It grows in chunks, so growth never copies an element and never stalls a block.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace tuvalo::exchange {

inline constexpr uint32_t no_index = UINT32_MAX;

inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  // GCC takes a function that only prefetches for one without effect, and deletes the calls to it.
  asm volatile("");
}

inline constexpr size_t cache_line_bytes = 64;

template <class T>
void prefetch_object(const T& object) {
  const auto* bytes = reinterpret_cast<const std::byte*>(&object);
#pragma GCC unroll 8
  for (size_t offset = 0; offset < sizeof(T); offset += cache_line_bytes) prefetch_line(bytes + offset);
  if (alignof(T) < cache_line_bytes) prefetch_line(bytes + sizeof(T) - 1);
}

template <class T>
void prefetch_objects(std::span<const T> objects) {
  const auto bytes = std::as_bytes(objects);
  for (size_t offset = 0; offset < bytes.size(); offset += cache_line_bytes) prefetch_line(&bytes[offset]);
  if (!bytes.empty()) prefetch_line(&bytes.back());
}

template <class T>
class Pool {
 public:
  Pool() = default;
  Pool(const Pool& other) : free_indexes_(other.free_indexes_), count_(other.count_), end_(other.end_) {
    chunks_.reserve(other.chunks_.size());
    for (const auto& chunk : other.chunks_) chunks_.push_back(std::make_unique<Chunk>(*chunk));
  }
  Pool(Pool&& other) noexcept = default;
  Pool& operator=(const Pool& other) { return *this = Pool(other); }
  Pool& operator=(Pool&& other) noexcept = default;
  ~Pool() = default;

  T& operator[](uint32_t index) { return (*chunks_[index / chunk_size])[index % chunk_size]; }
  const T& operator[](uint32_t index) const { return (*chunks_[index / chunk_size])[index % chunk_size]; }

  uint32_t get_count() const { return count_; }

  // Every index below it was allocated, and may have been released.
  uint32_t get_end_index() const { return end_; }

  // Reuses the most recently released index, whose memory is the most likely to be cached, and leaves its value as it
  // was. Without releases the indexes count up from 0 and the values are default-constructed.
  uint32_t allocate() {
    ++count_;
    if (free_indexes_.empty()) [[unlikely]] {
      if (end_ % chunk_size == 0) add_chunk();
      return end_++;
    }
    const uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    return index;
  }

  uint32_t add(const T& value) {
    const uint32_t index = allocate();
    (*this)[index] = value;
    return index;
  }

  void release(uint32_t index) {
    --count_;
    free_indexes_.push_back(index);
  }

  // Loads the released elements that the next `count` allocations return.
  void prefetch_free(size_t count) const {
    for (const uint32_t index : std::span(free_indexes_).last(std::min(count, free_indexes_.size())))
      prefetch_line(&(*this)[index]);
  }

 private:
  static constexpr uint32_t chunk_size = 256;
  using Chunk = std::array<T, chunk_size>;

  [[gnu::noinline]] void add_chunk() { chunks_.push_back(std::make_unique<Chunk>()); }

  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::vector<uint32_t> free_indexes_;
  uint32_t count_ = 0;
  uint32_t end_ = 0;
};

}  // namespace tuvalo::exchange
