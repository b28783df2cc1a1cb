// A client's reads of an account or of the markets. A read asks one validator for a proof, and more in later rounds.
// Nothing proves that an account is not registered, or that a key may not read it, so more than a third of stake must
// say so. See journal/decisions/heartbeats.md.
#pragma once

#include "client/certificate_relay.hpp"
#include "client/witness_links.hpp"

namespace tuvalo::client {

class Reader {
 public:
  Reader(Context& context, const Connector& connector, WitnessLinks& links, CertificateRelay& relay)
      : context_(context), connector_(connector), links_(links), relay_(relay) {}

  void read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                    std::function<void(Result<protocol::AccountSnapshot>)> on_read);
  void read_last_heartbeat(const protocol::AccountId& account,
                           std::function<void(Result<protocol::AccountSnapshot>)> on_read);
  void read_markets(std::function<void(Result<protocol::MarketsSnapshot>)> on_read);
  bool is_busy() const { return !reads_.empty(); }
  // Whether a long frame is arriving from a validator that owes a reply.
  bool is_receiving() const;

  void poll(Duration reply_timeout);
  Instant get_next_deadline() const { return is_busy() ? next_poll_time_ : Instant::max(); }
  // Each fails on a forged proof.
  [[nodiscard]] Result<> on_reply(Link& link, const protocol::AccountReply& reply);
  [[nodiscard]] Result<> on_reply(Link& link, const protocol::MarketsReply& reply);

 private:
  template <class Snapshot>
  using Handler = std::function<void(Result<Snapshot>)>;

  struct Request {
    std::weak_ptr<Link> link;
    size_t round_number = 0;
  };

  struct Read {
    std::optional<protocol::AccountId> account;
    std::variant<Handler<protocol::AccountSnapshot>, Handler<protocol::MarketsSnapshot>> on_read;
    protocol::AccountDetail detail = protocol::AccountDetail::summary;
    bool may_precede_start = false;     // See Client::read_last_heartbeat().
    protocol::Height known_height;      // The chain had reached it when the read began.
    protocol::Height markets_height{};  // Of the last read of the markets that preceded it.
    // What the first round found: a heartbeat must be at or above the height, and the newest as of the block time.
    protocol::Height min_proof_height;
    uint64_t head_time_ms = 0;
    // Set once, if the read awaits the next heartbeat. No round starts sooner.
    std::optional<Instant> heartbeat_due_time;
    Instant start_time;
    Instant deadline;
    std::map<protocol::ValidatorIndex, Request> requests;  // The unanswered ones, of any round.
    std::map<protocol::ReadFailure, std::set<protocol::ValidatorIndex>> failure_votes;

    // The current round. The first has number 1.
    size_t round_number = 0;
    Instant round_start_time;
    Instant round_deadline;
  };

  void add_read(Read read);
  // Ends the request that a reply on `link` answers. Null if there is none.
  Read* take_request(const Link& link, uint64_t request_id, bool is_of_account);
  Account& get_account(const Read& read) const;
  bool has_waited_in_stall(const Read& read, Duration delay) const;
  // Whether a state from before the read began may answer it.
  bool accepts_earlier_state(const Read& read, protocol::Height height) const;
  bool has_round_ended(const Read& read) const;
  std::vector<Link*> choose_links(const Read& read, Duration reply_timeout);
  void start_round(uint64_t request_id, Read& read, Duration reply_timeout);
  Error make_timeout_error(const Read& read) const;
  void fail_read(uint64_t request_id, const Error& error);
  template <class Snapshot>
  void finish_read(const Link& link, uint64_t request_id, Snapshot snapshot);
  // Whether the heartbeat of `header` is recent enough. If it is not, the read may wait for the next one.
  bool accept_heartbeat(Read& read, const protocol::ResultHeader& header);
  // Nothing if the read must be repeated.
  std::optional<Error> find_final_error(const Link& link, const Read& read, protocol::ReadFailure failure) const;
  void add_failure(Link& link, uint64_t request_id, protocol::ReadFailure failure);

  Context& context_;
  const Connector& connector_;
  WitnessLinks& links_;
  CertificateRelay& relay_;
  // It gave the last proof, and is asked first, so a faulty or silent validator delays only one read.
  std::optional<protocol::ValidatorIndex> last_prover_;
  std::map<uint64_t, Read> reads_;
  uint64_t last_request_id_ = 0;
  protocol::Height last_read_height_;
  protocol::Height markets_height_;                  // Of the last read of the markets.
  std::optional<protocol::ValidatorIndex> primary_;  // The latest.
  Duration round_trip_{};                            // To the latest primary.
  Instant next_poll_time_;
  Instant quota_refusal_time_ = Instant::min();
};

}  // namespace tuvalo::client
