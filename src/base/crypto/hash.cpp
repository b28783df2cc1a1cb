// The low-level SHA-256 calls are deprecated, but the EVP interface costs several times as much on short inputs.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "crypto/hash.hpp"

#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

// A larger buffer is freed after use, so one large value does not pin memory in every thread.
constexpr size_t max_retained_scratch_size = size_t{1} << 20;
thread_local Bytes retained_scratch;

void update_with_length(Hasher& hasher, size_t length, ByteView bytes) {
  TUVALO_ASSERT(length <= UINT8_MAX);
  const auto length_byte = static_cast<uint8_t>(length);
  hasher.update({&length_byte, 1}).update(bytes);
}

}  // namespace

Hasher::Hasher() : context_() { SHA256_Init(&context_); }

Hasher::Hasher(std::string_view tag) : Hasher() { update_with_length(*this, tag.size(), to_bytes(tag)); }

Hasher& Hasher::update(ByteView bytes) {
  SHA256_Update(&context_, bytes.data(), bytes.size());
  return *this;
}

Hash Hasher::finish() {
  Hash digest;
  SHA256_Final(digest.data(), &context_);
  return digest;
}

Hash compute_sha256(ByteView bytes) { return Hasher().update(bytes).finish(); }

Hash compute_tagged_hash(std::string_view tag, ByteView bytes) { return Hasher(tag).update(bytes).finish(); }

namespace hash_detail {

ScratchBuffer::ScratchBuffer() { bytes.swap(retained_scratch); }

ScratchBuffer::~ScratchBuffer() {
  bytes.clear();
  if (bytes.capacity() <= max_retained_scratch_size) bytes.swap(retained_scratch);
}

Hash compute_prf(const Hash& secret, std::string_view purpose, std::span<const uint64_t> integers) {
  Hasher hasher;
  hasher.update(secret);
  update_with_length(hasher, purpose.size(), to_bytes(purpose));
  update_with_length(hasher, integers.size(),
                     {reinterpret_cast<const uint8_t*>(integers.data()), integers.size_bytes()});
  return hasher.finish();
}

}  // namespace hash_detail
}  // namespace tuvalo::crypto
