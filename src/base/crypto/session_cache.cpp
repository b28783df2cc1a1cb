#include "crypto/session_cache.hpp"

namespace tuvalo::crypto {
namespace {

constexpr size_t way_count = 8;

// One cache line.
struct Entry {
  X25519PublicKey encapsulated_key;
  FixedBytes<16> key;
  GcmNonce base_nonce;
  uint32_t padding = 0;
};
using EntryWords = std::array<uint64_t, sizeof(Entry) / sizeof(uint64_t)>;

// The low bits of the hash select the set. A tag is never 0, which marks an empty way.
uint32_t get_tag(uint64_t hash) { return static_cast<uint32_t>(hash >> 32) | 1; }

}  // namespace

// A sequence lock: `version_` is odd during a write, and a reader discards what it read if the version changed.
class SessionCache::Set {
 public:
  ~Set() { wipe_bytes({reinterpret_cast<uint8_t*>(entries_.data()), sizeof entries_}); }

  std::optional<HpkeContext> find(uint32_t tag, const X25519PublicKey& encapsulated_key) {
    const uint64_t version = version_.load(std::memory_order_acquire);
    if (version % 2 != 0) return std::nullopt;
    for (size_t way = 0; way < way_count; ++way) {
      if (tags_[way].load(std::memory_order_acquire) != tag) continue;
      const Entry entry = load_entry(way);
      if (version_.load(std::memory_order_acquire) != version) return std::nullopt;
      if (entry.encapsulated_key != encapsulated_key) continue;
      // An unconditional store would move the cache line between cores on every hit.
      if (!is_referenced_[way].load(std::memory_order_relaxed)) {
        is_referenced_[way].store(true, std::memory_order_relaxed);
      }
      return HpkeContext{AesKey(entry.key), entry.base_nonce};
    }
    return std::nullopt;
  }

  void insert(uint32_t tag, const Entry& entry) {
    uint64_t version = version_.load(std::memory_order_acquire);
    if (version % 2 != 0 || find(tag, entry.encapsulated_key)) return;
    if (!version_.compare_exchange_strong(version, version + 1, std::memory_order_acq_rel)) return;
    const size_t way = choose_victim();
    const auto words = std::bit_cast<EntryWords>(entry);
    for (size_t i = 0; i < words.size(); ++i) entries_[way][i].store(words[i], std::memory_order_release);
    tags_[way].store(tag, std::memory_order_release);
    version_.store(version + 2, std::memory_order_release);
  }

 private:
  Entry load_entry(size_t way) const {
    EntryWords words;
    for (size_t i = 0; i < words.size(); ++i) words[i] = entries_[way][i].load(std::memory_order_acquire);
    return std::bit_cast<Entry>(words);
  }

  // Empty ways come first, because `next_way_` starts at 0 and they are not referenced.
  size_t choose_victim() {
    for (size_t skipped_count = 0;; ++skipped_count) {
      const size_t way = std::exchange(next_way_, (next_way_ + 1) % way_count);
      if (!is_referenced_[way].exchange(false, std::memory_order_relaxed) || skipped_count == way_count) return way;
    }
  }

  std::atomic<uint64_t> version_ = 0;
  std::array<std::atomic<uint32_t>, way_count> tags_{};
  std::array<std::atomic<bool>, way_count> is_referenced_{};
  size_t next_way_ = 0;  // Used by the writer only.
  alignas(sizeof(Entry)) std::array<std::array<std::atomic<uint64_t>, EntryWords().size()>, way_count> entries_{};
};

SessionCache::SessionCache(size_t max_session_count) : sets_(std::max<size_t>(1, max_session_count / way_count)) {}

SessionCache::~SessionCache() {
  for (const std::atomic<Set*>& set : sets_) delete set.load(std::memory_order_relaxed);
}

std::optional<HpkeContext> SessionCache::find(const X25519PublicKey& encapsulated_key) const {
  const uint64_t hash = FixedBytesHash()(encapsulated_key);
  Set* set = sets_[hash % sets_.size()].load(std::memory_order_acquire);
  return set != nullptr ? set->find(get_tag(hash), encapsulated_key) : std::nullopt;
}

void SessionCache::insert(const X25519PublicKey& encapsulated_key, const HpkeContext& context) {
  const uint64_t hash = FixedBytesHash()(encapsulated_key);
  std::atomic<Set*>& pointer = sets_[hash % sets_.size()];
  Set* set = pointer.load(std::memory_order_acquire);
  if (set == nullptr) {
    auto created = std::make_unique<Set>();
    if (pointer.compare_exchange_strong(set, created.get(), std::memory_order_acq_rel)) set = created.release();
  }
  set->insert(get_tag(hash), {encapsulated_key, context.key.bytes, context.base_nonce});
}

}  // namespace tuvalo::crypto
