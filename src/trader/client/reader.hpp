// A client's reads of an account or of the markets. Each is repeated, on whichever validator the client has, until it
// gets an answer that is not older than what the client has already seen, read or been resumed from.
#pragma once

#include "client/link.hpp"

namespace tuvalo::client {

class Reader {
 public:
  explicit Reader(Context& context) : context_(context) {}

  void read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                    std::function<void(Result<protocol::AccountSnapshot>)> on_read);
  void read_markets(std::function<void(Result<protocol::MarketsSnapshot>)> on_read);
  bool is_busy() const { return !reads_.empty(); }

  // `link` is null between connections.
  void poll(Link* link);
  Instant get_next_deadline() const;
  void on_new_link();
  void on_reply(const Link& link, protocol::AccountReply& reply);
  void on_reply(const Link& link, protocol::MarketsReply& reply);

 private:
  template <class Snapshot>
  using Handler = std::function<void(Result<Snapshot>)>;

  struct Read {
    std::optional<protocol::AccountId> account;
    std::variant<Handler<protocol::AccountSnapshot>, Handler<protocol::MarketsSnapshot>> on_read;
    protocol::Height min_height;
    Instant deadline;
    Instant next_request_time;  // Instant::max() while a request is outstanding.
    protocol::AccountDetail detail = protocol::AccountDetail::summary;
  };

  void add(Read read);
  Error make_timeout_error(const Read& read) const;
  void fail(uint64_t request_id, const Error& error);
  // Nothing if the read must be repeated.
  std::optional<Error> find_final_error(const Link& link, const Read& read, protocol::ReadFailure failure) const;
  template <class Snapshot>
  void complete(const Link& link, uint64_t request_id, std::variant<Snapshot, protocol::ReadFailure>& result);

  Context& context_;
  std::map<uint64_t, Read> reads_;
  uint64_t last_request_id_ = 0;
  protocol::Height last_read_height_;
  Instant poll_time_;
  Instant quota_refusal_time_ = Instant::min();
};

}  // namespace tuvalo::client
