// What a client does not take on its validator's word: it fetches missed updates, from other validators if need be, and
// gathers drop statements from more than a third of stake, for expired orders and periodically for accounts without
// heartbeats.
#pragma once

#include "client/drop_tally.hpp"
#include "client/witness_links.hpp"

namespace tuvalo::client {

class RecoveryListener {
 public:
  virtual ~RecoveryListener() = default;
  virtual void on_drop_decision(AccountIndex account, const DropDecision& decision) = 0;
  // Validators with a quorum of stake cannot fill the account's gap.
  virtual void on_gap_unavailable(AccountIndex account) = 0;
};

class Recovery {
 public:
  Recovery(Context& context, WitnessLinks& links, RecoveryListener& listener)
      : context_(context), links_(links), listener_(listener) {}

  // Both do nothing if that work is under way for the account.
  void fill_gap(AccountIndex account);
  void prove_drops(AccountIndex account);
  bool is_busy() const { return !fetches_.empty() || !queued_gaps_.empty() || !proving_accounts_.empty(); }

  // `reply_timeout` grows with the client's recent failovers.
  void poll(Duration reply_timeout);
  Instant get_next_deadline() const;

  // Call it after the reply's updates have gone to the account's stream.
  void on_updates_reply(Link& link, AccountIndex account, const protocol::UpdatesReply& reply, bool has_advanced);
  [[nodiscard]] Result<> on_drop_reply(const Link& link, const protocol::DropReply& reply);
  void on_login_refused(const Link& link, AccountIndex account);
  void on_close(const Link& link);
  // Any validator has shown a certified result of `height`.
  void on_certified_height(protocol::Height height);
  // A new primary needs a heartbeat period to cover every account.
  void restart_check_timer();

 private:
  // For the oldest update that validators still hold, once a quorum lacks the first of a gap. The stream keeps the
  // updates of each reply, so only those before the oldest are skipped.
  struct RetentionSearch {
    protocol::Height unavailable_height;  // The updates after it are not served.
    protocol::Height available_height;
    Instant deadline;
    size_t attempt_index = 0;      // Selects the validator that the heights above describe.
    uint64_t max_step_blocks = 1;  // It doubles, so a validator that holds nothing older costs one request.

    uint64_t get_step_blocks() const;
  };
  struct Fetch {
    Instant start_time;
    size_t attempt_index = 0;
    size_t empty_reply_count = 0;
    Instant next_request_time;
    std::optional<Instant> deadline;
    std::optional<protocol::ValidatorIndex> asked;
    std::set<protocol::ValidatorIndex> lacking;
    std::optional<RetentionSearch> search;
    std::set<protocol::ValidatorIndex> searched;
    Instant busy_time;  // Of the last `over_quota` or `not_authorized` reply within max_busy_duration of `start_time`.
  };
  struct DropRound {
    DropTally tally;
    Instant start_time;
    Duration wait{};  // Since the start, without the time in which handshakes were slow.
    std::map<protocol::ValidatorIndex, Instant> next_request_times;
  };

  std::optional<AccountIndex> take_queued_gap();
  void start_fetches(const std::vector<protocol::ValidatorInfo>& targets);
  // Returns false once every validator has been asked, and a quorum searched.
  bool try_continue_search(Fetch& fetch, const UpdateStream& stream,
                           const std::vector<protocol::ValidatorInfo>& targets) const;
  // Returns true when the fetch has ended.
  bool poll_fetch(AccountIndex account, Fetch& fetch, const std::vector<protocol::ValidatorInfo>& targets,
                  Duration timeout);
  void queue_update_checks();
  void start_drop_rounds();
  void poll_drop_round(uint64_t request_id, DropRound& round, const std::vector<protocol::ValidatorInfo>& targets,
                       Duration timeout);
  void apply_decision(const DropDecision& decision);

  Context& context_;
  WitnessLinks& links_;
  RecoveryListener& listener_;
  Instant poll_time_;

  std::map<AccountIndex, bool> queued_gaps_;  // Whether each is proven. The queues may also hold other accounts.
  std::deque<AccountIndex> proven_gap_queue_;
  std::deque<AccountIndex> suspected_gap_queue_;
  std::map<AccountIndex, Fetch> fetches_;
  std::map<protocol::ValidatorIndex, size_t> request_counts_;  // Of outstanding fetches. Valid during poll().

  std::set<AccountIndex> proving_accounts_;
  std::deque<AccountIndex> drop_queue_;
  std::map<uint64_t, DropRound> drop_rounds_;
  uint64_t last_request_id_ = 0;
  std::optional<uint64_t> expired_request_id_;
  int late_round_count_ = 0;  // Expired rounds that got a reply afterwards, since the last finished one.

  Instant next_check_time_ = Instant::max();
  AccountIndex next_checked_account_ = 0;
  protocol::Height certified_height_;
  // Its value when the latest check began. A faulty primary can hold back the client's head, but not this height.
  protocol::Height check_height_;
};

}  // namespace tuvalo::client
