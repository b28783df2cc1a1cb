// This validator's own lane: signs batches, disseminates them, and announces its tip to the two next leaders.
//
// What is outstanding always fits one block. Batches leave before they are synced, so after a restart a block may
// finalize batches that this validator has forgotten; the outstanding bodies are then signed again on top of them.
#pragma once

#include <map>

#include "lanes/relay_planner.hpp"

namespace tuvalo::lanes {

struct LaneRoom {
  size_t batch_count = 0;
  size_t order_count = 0;
};

class LaneWriter {
 public:
  LaneWriter(Context& context, RelayPlanner& relay_planner) : context_(context), relay_planner_(relay_planner) {}

  // With `is_relayed`, a peer forwards the batch whatever the lane's rate.
  void submit(BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest, bool is_relayed);
  // Sends the announcements that are due.
  void announce_tip();
  void on_acknowledgement(const LaneTip& tip);
  void on_relayed(ValidatorIndex relay, const LaneTip& tip);
  // Avoids a relay that is late although that of a later batch has answered, and sends a silent one's batches again.
  // Otherwise every voter would fetch them, and take this lane for one that withholds batches.
  void replace_failed_relays();
  void on_tips_finalized();
  // A proposal cannot wait for them to be read from the log.
  void restore_evicted_batches();
  // Signs the outstanding bodies again, on top of the finalized tip, or of the one given to extend_tip().
  void rebuild();
  // Makes the lane descend from `parent_tip`, its tip in a block that is not final. That is a rival if this validator
  // has restarted since, and a child of that block could then carry nothing in this lane.
  void extend_tip(const LaneTip& parent_tip);

  LaneTip get_tip() const;
  // Whether the lane has stopped sending while its newest batch awaits an acknowledgement.
  bool is_paused() const;
  // What still fits among the outstanding batches.
  LaneRoom get_room() const;
  std::optional<BatchToken> find_token(const LaneTip& tip) const;

 private:
  struct Submission {
    BatchToken token;
    protocol::BatchBody body;
    protocol::WitnessesPtr witnesses;  // null without entries
    protocol::BodyDigest digest;
    bool is_relayed = false;
  };
  struct Outstanding {
    BatchToken token;
    BatchPtr batch;
    protocol::WitnessesPtr witnesses;
    Instant send_time;
    // For a relayed batch: the leaders that have got it from this validator.
    std::optional<std::vector<ValidatorIndex>> direct_recipients;
    bool is_acknowledged = false;
    bool is_carried = false;  // by a leader, through a relay whatever the lane's rate
    std::optional<ValidatorIndex> awaited_relay;
    Instant relay_send_time;
  };
  struct LeaderState {
    LaneTip announced_tip;
    Instant announcement_time;
  };

  LaneTip get_base_tip() const;
  void append_submissions();
  void add_round_trip(Duration round_trip);
  void store_batch(const Outstanding& entry);
  void disseminate(Outstanding& entry, bool is_relayed);
  void send_to_relay(Outstanding& entry, ValidatorIndex relay, const std::optional<protocol::WitnessesPtr>& witnesses);
  void send_relayed_batches(ValidatorIndex leader);
  std::optional<size_t> find_outstanding(const LaneTip& tip) const;

  Context& context_;
  RelayPlanner& relay_planner_;
  std::deque<Submission> submissions_;
  std::optional<LaneTip> unfinalized_base_;
  std::deque<Outstanding> outstanding_;
  size_t outstanding_byte_count_ = 0;
  std::map<ValidatorIndex, LeaderState> leaders_;
  // Of the newest batch that a relay has acknowledged.
  Instant relayed_send_time_;
  Duration relay_round_trip_{};
};

}  // namespace tuvalo::lanes
