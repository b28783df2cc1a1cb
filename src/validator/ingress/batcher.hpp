// Collects admitted orders into batches, and remembers which connection sent each. A pure state machine.
#pragma once

#include <map>

#include "block_io/key_ring.hpp"
#include "ingress/backend.hpp"
#include "util/time.hpp"

namespace tuvalo::ingress {

// Never reused.
using SessionId = uint64_t;

// The orders of one connection in one batch.
struct SessionOrders {
  SessionId session = 0;
  std::span<const uint32_t> indexes;  // Ascending.
};

class SealedBatch {
 public:
  SealedBatch(std::vector<protocol::OrderId> order_ids, std::vector<SessionId> sessions);

  const protocol::OrderId& get_order_id(size_t index) const { return order_ids_[index]; }
  std::optional<SessionId> find_sender(size_t index) const;
  // The spans live as long as this batch.
  std::vector<SessionOrders> group_by_session() const;

  bool has_verdict = false;
  bool is_final = false;

 private:
  std::vector<protocol::OrderId> order_ids_;
  std::vector<SessionId> sessions_;
  std::vector<uint32_t> indexes_by_session_;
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
  // A batch is due at `time`, when the next leader starts to wait for it. Earlier ones are further apart, since no
  // block waits for them. They get shorter toward `time`, so that few of the block's orders are then still to be
  // verified.
  void set_cutoff_time(Instant time) { cutoff_time_ = time; }

  // Requires !is_full().
  void add(const crypto::PlainOrder& order, SessionId session);
  bool is_full() const;
  // The token that the open batch would get now.
  BatchToken get_open_token() const { return last_token_ + open_sessions_.size(); }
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
  Duration batch_interval_;
  Duration min_interval_{};
  Instant cutoff_time_ = Instant::min();
  Instant seal_time_ = Instant::min();
  BatchToken last_token_;
  std::vector<crypto::PlainOrder> open_orders_;
  std::vector<SessionId> open_sessions_;
  std::map<BatchToken, SealedBatch> sealed_;
};

}  // namespace tuvalo::ingress
