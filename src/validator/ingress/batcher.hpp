// Collects admitted bundles into batches, and remembers which connection sent each. A pure state machine.
#pragma once

#include <map>

#include "block_io/key_ring.hpp"
#include "ingress/backend.hpp"
#include "util/time.hpp"

namespace tuvalo::ingress {

// Never reused.
using SessionId = uint64_t;

class SealedBatch {
 public:
  struct Bundle {
    protocol::OrderId id{};  // of its first slot
    SessionId session = 0;
    size_t end_index = 0;  // of its slots in the batch
  };

  explicit SealedBatch(std::vector<Bundle> bundles) : bundles_(std::move(bundles)) {}

  // The bundle with the slot at `index`, or null.
  const Bundle* find_bundle(size_t index) const;
  // Ascending, without repetitions.
  std::vector<SessionId> list_sessions() const;

  bool has_verdict = false;
  bool is_final = false;

 private:
  std::vector<Bundle> bundles_;
};

struct OutgoingBatch {
  BatchToken token;
  protocol::BatchBody body;
};

class Batcher {
 public:
  explicit Batcher(Duration batch_interval) : batch_interval_(batch_interval) {}

  // Flow control's bound, which also holds at the cutoff.
  void set_min_interval(Duration interval) { min_interval_ = interval; }
  // Flow control paces a rationed lane by the delay of its batches, so then no small batch is held back.
  void set_rationed(bool is_rationed) { is_rationed_ = is_rationed; }
  // A batch is due at `time`, when the next leader starts to wait for it. Earlier ones are further apart, since no
  // block waits for them. Large ones get shorter toward `time`, so that few of the block's orders are then still to be
  // sent and verified.
  void set_cutoff_time(Instant time) { cutoff_time_ = time; }
  // A leader has had its cutoff. If that is later than set_cutoff_time() said, another batch is due.
  void on_cutoff_announced(Instant now);

  // Requires !is_full().
  void add(const crypto::PlainBundlePtr& plain, SessionId session);
  bool is_full() const;
  // The token that the open batch would get now.
  BatchToken get_open_token() const { return last_token_ + open_order_count_; }
  // When the open batch is due. Nothing if it is empty.
  std::optional<Instant> get_deadline() const;
  // Requires an open batch that is not empty.
  OutgoingBatch seal(Instant now, const execution::EpochKey& key);

  // Null once the batch is erased.
  SealedBatch* find(BatchToken token);
  void erase(BatchToken token) { sealed_.erase(token); }
  // Erases a final batch once its verdict is known, or once so many batches follow it that none will come.
  void erase_finished();

 private:
  Instant compute_small_batch_deadline() const;
  Instant compute_large_batch_deadline() const;

  Duration batch_interval_;
  Duration min_interval_{};
  bool is_rationed_ = false;
  Instant cutoff_time_ = Instant::min();
  Instant seal_time_ = Instant::min();
  BatchToken last_token_;
  std::vector<crypto::PlainBundlePtr> open_bundles_;
  std::vector<SealedBatch::Bundle> open_senders_;
  size_t open_order_count_ = 0;
  std::map<BatchToken, SealedBatch> sealed_;
};

}  // namespace tuvalo::ingress
