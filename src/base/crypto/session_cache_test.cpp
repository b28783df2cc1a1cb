#include "crypto/session_cache.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "crypto/hash.hpp"

namespace tuvalo::crypto {
namespace {

X25519PublicKey make_key(uint64_t index) { return hash_encoded("test/session", index); }

HpkeContext make_context(uint64_t index) {
  return {AesKey(truncate_bytes<16>(hash_encoded("test/key", index))),
          truncate_bytes<12>(hash_encoded("test/nonce", index))};
}

TEST(SessionCacheTest, HoldsAtMostMaxSessionCount) {
  SessionCache cache(64);
  for (uint64_t index = 0; index < 10'000; ++index) cache.insert(make_key(index), make_context(index));
  size_t hit_count = 0;
  for (uint64_t index = 0; index < 10'000; ++index) hit_count += cache.find(make_key(index)).has_value();
  EXPECT_EQ(hit_count, 64);
}

TEST(SessionCacheTest, KeysWithEqualHashesAreDistinct) {
  SessionCache cache;
  X25519PublicKey other_key = make_key(0);
  other_key.back() ^= 1;
  cache.insert(make_key(0), make_context(0));
  EXPECT_FALSE(cache.find(other_key));
  cache.insert(other_key, make_context(1));
  EXPECT_EQ(cache.find(other_key).value().key, make_context(1).key);
  EXPECT_EQ(cache.find(make_key(0)).value().key, make_context(0).key);
}

TEST(SessionCacheTest, ConcurrentEvictionNeverReturnsAnotherSessionsContext) {
  constexpr size_t session_count = 12;
  std::vector<std::pair<X25519PublicKey, HpkeContext>> sessions;
  sessions.reserve(session_count);
  for (size_t index = 0; index < session_count; ++index) sessions.emplace_back(make_key(index), make_context(index));
  SessionCache cache(8);
  std::atomic<size_t> hit_count = 0;
  std::atomic<size_t> mismatch_count = 0;
  // Every lookup misses while a writer is preempted, so a fixed count of steps guarantees no hit.
  constexpr size_t min_hit_count = 10'000;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(2);
  const auto needs_hits = [&] { return hit_count < min_hit_count && std::chrono::steady_clock::now() < deadline; };
  std::vector<std::jthread> threads;
  for (size_t stride = 1; stride <= 4; ++stride) {
    threads.emplace_back([&, stride] {
      for (size_t step = 0; step < 200'000 || needs_hits(); ++step) {
        const auto& [key, expected] = sessions[step * stride % session_count];
        if (const auto context = cache.find(key)) {
          ++hit_count;
          mismatch_count += context->key != expected.key || context->base_nonce != expected.base_nonce;
        } else {
          cache.insert(key, expected);
        }
      }
    });
  }
  threads.clear();
  EXPECT_GE(hit_count, min_hit_count);
  EXPECT_EQ(mismatch_count, 0);
}

}  // namespace
}  // namespace tuvalo::crypto
