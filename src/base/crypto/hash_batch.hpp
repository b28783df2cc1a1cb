// SHA-256 of many independent messages. With AVX-512 it hashes sixteen at a time, which costs about a third as much per
// message (journal/decisions/batched-hashing.md). Each function appends the input of its namesake in hash.hpp.
#pragma once

#include "crypto/hash.hpp"

namespace tuvalo::crypto {

class HashBatch {
 public:
  // `expected_count` only sizes the buffers.
  explicit HashBatch(size_t expected_count);

  // As compute_tagged_hash() of the concatenation of `parts`, which are contiguous ranges of bytes.
  template <class... Parts>
  void add_tagged(std::string_view tag, const Parts&... parts) {
    add_message(encode_length(tag.size()), to_bytes(tag), parts...);
  }

  // As hash_encoded().
  template <class... Ts>
  void add_encoded(std::string_view tag, const Ts&... values) {
    hash_detail::ScratchBuffer scratch;
    Encoder(scratch.bytes).write(values...);
    add_tagged(tag, scratch.bytes);
  }

  // As compute_prf().
  template <std::integral... Integers>
  void add_prf(const Hash& secret, std::string_view purpose, Integers... integers) {
    add_message(secret, encode_length(purpose.size()), to_bytes(purpose), encode_length(sizeof...(integers)),
                std::bit_cast<FixedBytes<8>>(static_cast<uint64_t>(integers))...);
  }

  // Writes the hash of each message to `hashes`, in the order of the calls, and empties the batch.
  void take_hashes(std::span<Hash> hashes);

  struct Message {
    size_t offset = 0;  // in `buffer_`
    size_t size = 0;    // without the padding of SHA-256, which follows
  };

 private:
  static FixedBytes<1> encode_length(size_t length);

  template <class... Parts>
  void add_message(const Parts&... parts) {
    uint8_t* output = allocate_message((std::size(parts) + ...));
    ((output = std::copy_n(std::data(parts), std::size(parts), output)), ...);
  }

  // Writes the padding, and returns where the message's `size` bytes belong.
  uint8_t* allocate_message(size_t size);

  Bytes buffer_;  // Zero from `used_size_` on. Messages may hold secrets, so they are wiped after use.
  size_t used_size_ = 0;
  std::vector<Message> messages_;
};

// The hashes of `count` messages. `add_message(batch, index)` adds one of them.
std::vector<Hash> compute_hashes(size_t count, const auto& add_message) {
  constexpr size_t group_size = 128;  // keeps the buffer in the first-level cache
  std::vector<Hash> hashes(count);
  HashBatch batch(std::min(count, group_size));
  for (size_t begin = 0; begin < count; begin += group_size) {
    const size_t end = std::min(count, begin + group_size);
    for (size_t index = begin; index < end; ++index) add_message(batch, index);
    batch.take_hashes(std::span(hashes).subspan(begin, end - begin));
  }
  return hashes;
}

}  // namespace tuvalo::crypto
