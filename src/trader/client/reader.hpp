// A client's reads of an account or of the markets. A read asks one validator for a proof, and more in later rounds.
//
// No heartbeat covers an unregistered account, used ids or a long list of orders. Such a read goes on until more than a
// third of stake has given the same answer at the same height. Validators answer with the digest of a long snapshot, of
// which one copy is then fetched. See journal/decisions/heartbeats.md.
#pragma once

#include "client/certificate_relay.hpp"
#include "client/confirmed_snapshots.hpp"
#include "client/request_offsets.hpp"
#include "client/snapshot_fetch.hpp"
#include "client/witness_links.hpp"

namespace tuvalo::client {

class Reader {
 public:
  Reader(Context& context, const Connector& connector, WitnessLinks& links, CertificateRelay& relay)
      : context_(context), connector_(connector), links_(links), relay_(relay) {}

  void read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                    std::function<void(Result<protocol::AccountSnapshot>)> on_read);
  void read_markets(std::function<void(Result<protocol::MarketsSnapshot>)> on_read);
  bool is_busy() const { return !reads_.empty(); }
  // Whether a long frame is arriving from a validator that owes a reply.
  bool is_receiving() const;

  void poll(Duration reply_timeout);
  Instant get_next_deadline() const { return is_busy() ? next_poll_time_ : Instant::max(); }
  // Each fails on a forged proof.
  [[nodiscard]] Result<> on_reply(Link& link, protocol::AccountReply& reply);
  [[nodiscard]] Result<> on_reply(Link& link, const protocol::DigestReply& reply);
  [[nodiscard]] Result<> on_reply(Link& link, protocol::ProofReply& reply);
  [[nodiscard]] Result<> on_reply(Link& link, const protocol::MarketsReply& reply);

 private:
  template <class Snapshot>
  using Handler = std::function<void(Result<Snapshot>)>;
  using Validators = std::set<protocol::ValidatorIndex>;

  struct Request {
    std::weak_ptr<Link> link;
    Duration offset{};
    size_t round_number = 0;
    Instant send_time;  // Instant::max() once it has left.
  };

  struct Votes {
    Validators validators;
    std::vector<std::weak_ptr<Link>> holders;  // They have sent the digest, and have not been asked for the snapshot.
  };

  struct Read {
    std::optional<protocol::AccountId> account;
    std::variant<Handler<protocol::AccountSnapshot>, Handler<protocol::MarketsSnapshot>> on_read;
    protocol::AccountDetail detail = protocol::AccountDetail::summary;
    protocol::Height min_height;  // Of the markets, or of an answer by votes.
    // What the first round found: a heartbeat must be at or above the height, and the newest as of the block time.
    std::optional<protocol::Height> min_proof_height;
    uint64_t head_time_ms = 0;
    std::optional<Instant>
        heartbeat_due_time;  // Set once, if the read awaits the next heartbeat. No round starts sooner.
    protocol::Height max_reply_height;
    Instant start_time;
    Instant deadline;
    std::map<protocol::ValidatorIndex, Request> requests;  // The unanswered ones, of any round.
    std::map<protocol::Hash, Votes> votes;                 // By the digest of the answer.
    std::map<protocol::ValidatorIndex, std::pair<protocol::Hash, protocol::AccountSnapshot>>
        copies;                          // The latest of each.
    std::optional<SnapshotFetch> fetch;  // No round starts while it is set.

    // The current round. The first has number 1.
    size_t round_number = 0;
    Instant round_start_time;
    Instant round_deadline;
    std::vector<HeightSample> samples;
  };

  void add(Read read);
  // Null unless a reply on `link` can belong to such a read.
  Read* find_read(const Link& link, uint64_t request_id, bool is_of_account);
  bool has_honest_validator(const Validators& validators) const;
  bool has_waited_in_stall(const Read& read, Duration delay) const;
  // The height of the latest update that the answer must include. Empty while that is in doubt.
  std::optional<protocol::Height> find_update_height(const Read& read) const;
  protocol::Height get_min_height(const Read& read) const;
  const protocol::AccountSnapshot* find_earlier_snapshot(const Read& read) const;
  bool is_receiving_copy() const;
  void poll_rounds(uint64_t request_id, Read& read, Duration reply_timeout);
  bool has_round_ended(const Read& read) const;
  // Whether answers from `validators` can end the read.
  bool can_answer(const Read& read, const Validators& validators) const;
  std::map<protocol::ValidatorIndex, Request> choose_requests(const Read& read, Duration reply_timeout);
  void start_round(Read& read, Duration reply_timeout);
  void send_request(Link& link, uint64_t request_id, const Read& read) const;
  Error make_timeout_error(const Read& read) const;
  void fail(uint64_t request_id, const Error& error);
  void finish_read(uint64_t request_id, protocol::AccountSnapshot snapshot);
  // Nothing if the read must be repeated.
  std::optional<Error> find_final_error(const Link& link, const Read& read, protocol::ReadFailure failure) const;
  // Ends the request that a reply of `height` answers. Returns whether that reply counts as a vote.
  bool accept_height(Link& link, Read& read, protocol::Height height);
  // Returns whether `digest` is confirmed.
  bool add_vote(Read& read, const protocol::Hash& digest, protocol::ValidatorIndex validator);
  void add_failure(Link& link, uint64_t request_id, protocol::ReadFailure failure);

  Context& context_;
  const Connector& connector_;
  WitnessLinks& links_;
  CertificateRelay& relay_;
  RequestOffsets offsets_;
  Validators slow_holders_;  // They have failed to send a copy in time.
  ConfirmedSnapshots confirmed_snapshots_;
  Validators last_confirmers_;  // They are asked first, so a faulty or silent validator delays only one read.
  std::map<uint64_t, Read> reads_;
  uint64_t last_request_id_ = 0;
  protocol::Height last_read_height_;
  std::optional<protocol::ValidatorIndex> primary_;  // The latest.
  Duration round_trip_{};                            // To the latest primary.
  Instant next_poll_time_;
  Instant quota_refusal_time_ = Instant::min();
};

}  // namespace tuvalo::client
