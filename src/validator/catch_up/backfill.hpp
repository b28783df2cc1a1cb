// Fills the gaps in stored history, which a snapshot or damage leaves, from the highest downwards. It is a background
// task: one request is outstanding at a time. The owner checks and stores replies off the core runner and reports back.
#pragma once

#include "catch_up/peer_table.hpp"
#include "catch_up/request_scheduler.hpp"

namespace tuvalo::catch_up {

// The heights [first, last].
struct HeightRange {
  protocol::Height first;
  protocol::Height last;
  bool operator==(const HeightRange&) const = default;
};

struct FetchedHistory {
  HistoryRequest request;
  Bytes encoding;
};

class Backfill {
 public:
  explicit Backfill(const PeerTable& peers) : peers_(peers) {}

  bool is_idle() const { return gaps_.empty(); }
  // Requires is_idle(). `gaps` are ascending. A gap that no peer can fill is left to the next pass.
  void start_pass(std::vector<HeightRange> gaps, protocol::Height first_update_height);

  // Call it after each event and on each tick.
  void request_missing(Instant now, Outbox& outbox);
  // After a value is returned, the owner calls on_history_checked().
  std::optional<FetchedHistory> on_reply(protocol::ValidatorIndex peer, const HistoryReply& reply, Instant now,
                                         Outbox& outbox);
  // `height_count` is how many heights were valid and are stored, which is zero for a bad reply.
  void on_history_checked(protocol::ValidatorIndex peer, size_t height_count, Instant now);

 private:
  HistoryRequest make_request(size_t offset) const;
  void advance(uint64_t height_count);

  const PeerTable& peers_;
  RequestScheduler scheduler_{{.max_requests_per_peer = 1, .hedge_delay = 2s, .min_timeout = 3s}};
  std::vector<HeightRange> gaps_;
  protocol::Height first_update_height_;
  std::map<protocol::ValidatorIndex, Bytes> partial_replies_;
  std::vector<protocol::ValidatorIndex> tried_peers_;  // for the current range
  Instant give_up_at_ = Instant::max();
  bool is_checking_ = false;
};

}  // namespace tuvalo::catch_up
