// SHA-256, domain-separated hashing and the pseudorandom function built on it. Nothing here allocates in the steady
// state, and every function is thread-safe.
#pragma once

#include <openssl/sha.h>

#include "util/codec.hpp"

namespace tuvalo::crypto {

using Hash = FixedBytes<32>;

// Incremental SHA-256.
class Hasher {
 public:
  Hasher();
  // Starts with the length of `tag` as one byte, then `tag`.
  explicit Hasher(std::string_view tag);

  Hasher& update(ByteView bytes);
  // The hasher must not be used afterwards.
  Hash finish();

 private:
  SHA256_CTX context_;
};

Hash compute_sha256(ByteView bytes);

// SHA-256(u8 length of `tag`, `tag`, `bytes`). Inputs with different tags never collide.
Hash compute_tagged_hash(std::string_view tag, ByteView bytes);

namespace hash_detail {

// Borrows the thread's encoding buffer. Nested borrowers get an empty buffer of their own.
class ScratchBuffer {
 public:
  ScratchBuffer();
  ~ScratchBuffer();
  ScratchBuffer(const ScratchBuffer&) = delete;
  ScratchBuffer& operator=(const ScratchBuffer&) = delete;

  Bytes bytes;
};

Hash compute_prf(const Hash& secret, std::string_view purpose, std::span<const uint64_t> integers);

}  // namespace hash_detail

// The tagged hash of the canonical encoding of `values`.
template <class... Ts>
Hash hash_encoded(std::string_view tag, const Ts&... values) {
  hash_detail::ScratchBuffer scratch;
  Encoder(scratch.bytes).write(values...);
  return compute_tagged_hash(tag, scratch.bytes);
}

// SHA-256(`secret`, u8 length of `purpose`, `purpose`, u8 count of `integers`, each as u64). No input is a prefix of
// another, so length extension yields no valid output.
template <std::integral... Integers>
Hash compute_prf(const Hash& secret, std::string_view purpose, Integers... integers) {
  const std::array<uint64_t, sizeof...(Integers)> widened{static_cast<uint64_t>(integers)...};
  return hash_detail::compute_prf(secret, purpose, widened);
}

// The first N bytes of `bytes`.
template <size_t N, size_t M>
FixedBytes<N> truncate_bytes(const FixedBytes<M>& bytes) {
  static_assert(N <= M);
  FixedBytes<N> prefix;
  std::copy_n(bytes.begin(), N, prefix.begin());
  return prefix;
}

}  // namespace tuvalo::crypto
