// A leader's signed pre-confirmations, until it may send them. A pure state machine.
//
// One may leave once the blocks up to get_required_height() are known, if none of them has overtaken its orders and no
// order expires below the highest block that its slot can have.
#pragma once

#include <deque>

#include "promises/promise_signer.hpp"
#include "promises/stream_gaps.hpp"

namespace tuvalo::promises {

// Past it the oldest replies are discarded. Their orders are still carried.
inline constexpr size_t max_queued_reply_order_count = 65'536;

// The highest block that can end a stream's wait before the block at `promised_height`.
protocol::Height get_required_height(protocol::Height promised_height);

class ReplyQueue {
 public:
  explicit ReplyQueue(const StreamGaps& gaps) : gaps_(gaps) {}

  // The leader proposes no block of `slot` above `height`. Call it before the slot's first reply is added.
  void limit_height(const Slot& slot, protocol::Height height);
  // Whether all of `bundle` would execute in the block of `slot`, as far as is known. Requires a height for `slot`.
  bool can_execute(const Slot& slot, const crypto::SignedBundle& bundle) const;
  bool is_sendable(const PromiseReply& reply) const { return is_decided(get_slot(reply)) && can_keep(reply); }
  void add_reply(PromiseReply reply);
  // Returns at most `max_count` sendable replies, newest first.
  std::vector<PromiseReply> take_replies(size_t max_count);
  size_t get_reply_count() const { return replies_.size(); }

 private:
  static Slot get_slot(const PromiseReply& reply);
  bool is_decided(const Slot& slot) const;
  bool can_keep(const PromiseReply& reply) const;

  const StreamGaps& gaps_;
  std::map<Slot, protocol::Height> max_heights_;
  std::deque<PromiseReply> replies_;
  size_t order_count_ = 0;
};

}  // namespace tuvalo::promises
