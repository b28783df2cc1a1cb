// A client's reads of an account or of the markets. No proof covers a reply, so a read asks several validators, in
// rounds, until more than a third of stake has given the same answer at the same height. That height is not below what
// the client has already seen, read or been resumed from. Markets whose units are known need only one answer. See
// journal/k13-unproven-reads.md.
#pragma once

#include "client/request_offsets.hpp"
#include "client/witness_links.hpp"

namespace tuvalo::client {

class Reader {
 public:
  Reader(Context& context, const Connector& connector, WitnessLinks& links)
      : context_(context), connector_(connector), links_(links) {}

  void read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                    std::function<void(Result<protocol::AccountSnapshot>)> on_read);
  void read_markets(std::function<void(Result<protocol::MarketsSnapshot>)> on_read);
  bool is_busy() const { return !reads_.empty(); }
  // Whether a long frame is arriving from a validator that owes a reply.
  bool is_receiving() const;

  void poll(Duration reply_timeout);
  Instant get_next_deadline() const { return is_busy() ? next_poll_time_ : Instant::max(); }
  void on_reply(Link& link, protocol::AccountReply& reply);
  void on_reply(Link& link, protocol::MarketsReply& reply);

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

  struct Read {
    std::optional<protocol::AccountId> account;
    std::variant<Handler<protocol::AccountSnapshot>, Handler<protocol::MarketsSnapshot>> on_read;
    protocol::AccountDetail detail = protocol::AccountDetail::summary;
    protocol::Height min_height;
    Instant start_time;
    std::optional<Instant> first_vote_time;
    Instant deadline;
    std::map<protocol::ValidatorIndex, Request> requests;  // The unanswered ones, of any round.
    std::map<protocol::Hash, Validators> votes;            // By the hash of the answer.
    Validators voters;

    // The current round. The first has number 1.
    size_t round_number = 0;
    Instant round_start_time;
    Instant round_deadline;
    std::vector<HeightSample> samples;
  };

  void add(Read read);
  bool has_honest_validator(const Validators& validators) const;
  bool accepts_primary_alone(const Read& read) const;
  protocol::Height get_min_height(const Read& read) const;
  bool accept_markets(const protocol::MarketsSnapshot& snapshot, bool is_confirmed);
  bool has_round_ended(const Read& read) const;
  std::map<protocol::ValidatorIndex, Request> choose_requests(const Read& read, Duration reply_timeout);
  void start_round(Read& read, Duration reply_timeout);
  void send_request(Link& link, uint64_t request_id, const Read& read) const;
  Error make_timeout_error(const Read& read) const;
  void fail(uint64_t request_id, const Error& error);
  // Nothing if the read must be repeated.
  std::optional<Error> find_final_error(const Link& link, const Read& read, protocol::ReadFailure failure) const;
  template <class Snapshot>
  void add_reply(Link& link, uint64_t request_id, std::variant<Snapshot, protocol::ReadFailure>& result);

  Context& context_;
  const Connector& connector_;
  WitnessLinks& links_;
  RequestOffsets offsets_;
  Validators last_confirmers_;  // They are asked first, so a faulty or silent validator delays only one read.
  std::map<uint64_t, Read> reads_;
  uint64_t last_request_id_ = 0;
  protocol::Height last_read_height_;
  protocol::Height last_markets_height_;
  std::optional<Bytes> confirmed_units_;  // At first those of the genesis.
  Duration round_trip_{};                 // To the latest primary.
  Instant next_poll_time_;
  Instant quota_refusal_time_ = Instant::min();
};

}  // namespace tuvalo::client
