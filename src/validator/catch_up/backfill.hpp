// Fills the gaps in stored history, which a snapshot or damage leaves, from the highest downwards. It is a background
// task: one request is outstanding at a time. The owner checks and stores replies off the core runner and reports back.
#pragma once

#include <map>

#include "catch_up/peer_table.hpp"
#include "catch_up/request_scheduler.hpp"

namespace tuvalo::catch_up {

// The heights [first, last].
struct HeightRange {
  protocol::Height first;
  protocol::Height last;
  bool operator==(const HeightRange&) const = default;
};

struct HistoryGap : HeightRange {
  HistoryPart part = HistoryPart::results;
  TUVALO_FIELDS(first, last, part)
  bool operator==(const HistoryGap&) const = default;
};

struct FetchedHistory {
  HistoryRequest request;
  Bytes encoding;
  std::optional<protocol::ValidatorIndex> peer{};  // empty if it does not answer a request of the backfill
};

struct HistoryCheck {
  size_t stored_height_count = 0;  // zero for a bad or unconfirmed reply
  bool is_unconfirmed = false;     // it is not known to be wrong, but more stake must send the same
  bool is_pruned = false;          // the owner no longer keeps these heights or lower ones
};

class Backfill {
 public:
  // `lost_gaps` is the last value of get_lost_gaps() before a restart.
  Backfill(const PeerTable& peers, std::vector<HistoryGap> lost_gaps)
      : peers_(peers), lost_gaps_(std::move(lost_gaps)) {}

  bool is_idle() const { return gaps_.empty(); }
  // Requires is_idle(). The last of `gaps` is filled first. A gap that no peer can fill is left to the next pass.
  // `members` are all other validators of the committee, whether they are reachable or not.
  void start_pass(std::vector<HistoryGap> gaps, std::vector<protocol::ValidatorIndex> members);
  // Whether every member and every other connected peer has denied all of the gap. A silent member may still hold it.
  bool is_lost(const HistoryGap& gap) const;
  // Whether the last reply that lacked confirmation was for a height of the gap, so that a peer may hold it.
  bool has_unconfirmed_reply(const HistoryGap& gap) const;
  const std::vector<HistoryGap>& get_lost_gaps() const { return lost_gaps_; }

  // Call it after each event and on each tick.
  void request_missing(Instant now, Outbox& outbox);
  // After a value is returned, the owner calls on_history_checked().
  std::optional<FetchedHistory> on_reply(protocol::ValidatorIndex peer, const HistoryReply& reply, Instant now,
                                         Outbox& outbox);
  // An unconfirmed reply counts as a denial.
  void on_history_checked(protocol::ValidatorIndex peer, HistoryCheck check, Instant now);

 private:
  static constexpr Duration max_range_timeout = 4min;

  HistoryRequest make_request(size_t offset) const;
  void skip_gap();
  void add_lost_gap(HistoryGap gap);
  std::vector<HistoryGap>::iterator find_lost_gap_above(const HistoryGap& gap);
  void advance(uint64_t height_count);

  const PeerTable& peers_;
  RequestScheduler scheduler_{{.max_requests_per_peer = 1, .hedge_delay = 2s, .min_timeout = 3s}};
  std::vector<HistoryGap> gaps_;
  std::vector<protocol::ValidatorIndex> members_;
  std::vector<HistoryGap> lost_gaps_;
  std::optional<HistoryGap> unconfirmed_gap_;
  std::map<protocol::ValidatorIndex, Bytes> partial_replies_;
  // Both concern the current range.
  std::vector<protocol::ValidatorIndex> tried_peers_;
  std::map<protocol::ValidatorIndex, protocol::Height> peers_without_range_;  // with their next lower height
  Instant give_up_at_ = Instant::max();
  // A gap is left to the next pass when its highest range has made no progress for this long. It then doubles.
  Duration range_timeout_ = 15s;
  bool is_checking_ = false;
};

}  // namespace tuvalo::catch_up
