// One connection to one validator: the handshake, the genesis and epoch proofs, and which accounts it has logged in.
#pragma once

#include "client/context.hpp"

namespace tuvalo::client {

class Link;
using LinkPtr = std::shared_ptr<Link>;

// Never called from inside a call to the link. It may release the link.
class LinkListener {
 public:
  virtual ~LinkListener() = default;
  // The link is ready from its first Status on. An error closes it.
  virtual Result<> on_message(Link& link, protocol::ValidatorMessage& message) = 0;
  virtual void on_close(Link& link, const Error& error) = 0;
};

// Releasing it closes the connection, or cancels its handshake.
class Link : public std::enable_shared_from_this<Link> {
 public:
  static LinkPtr open(Context& context, LinkListener& listener, const protocol::ValidatorInfo& validator,
                      bool is_subscribed, Duration timeout);
  // The server is not authenticated, so the link serves only to fetch the genesis and the epoch proofs.
  static LinkPtr open_seed(Context& context, LinkListener& listener, const net::Address& address, Duration timeout);
  Link(Context& context, LinkListener& listener) : context_(context), listener_(listener) {}
  ~Link();

  // Empty for a seed.
  const std::optional<protocol::ValidatorIndex>& get_validator() const { return validator_; }
  bool is_ready() const { return ready_time_.has_value(); }
  // Whether the handshake succeeded.
  bool has_connected() const { return connection_ != nullptr; }
  bool has_timed_out() const { return has_timed_out_; }

  // The rest require is_ready().
  Instant get_ready_time() const { return *ready_time_; }
  Duration get_round_trip() const { return *ready_time_ - hello_time_; }
  // The epoch whose key this validator takes.
  protocol::Epoch get_epoch() const { return epoch_; }
  // The validator's own word for its newest result.
  protocol::Height get_height() const { return height_; }
  // Whether it has reached `height`, and is not stalled while the chain may go on. Only then do its refusals count.
  bool is_current(protocol::Height height) const {
    return height_ >= height && (!is_stalled_ || context_.head.is_halted());
  }
  // When the request left that the latest Status answers. Empty if that Status was pushed.
  const std::optional<Instant>& get_status_request_time() const { return status_request_time_; }
  // Whether a request that left before `time` is unanswered.
  bool has_status_request_before(Instant time) const {
    return !status_requests_.empty() && status_requests_.front().time < time;
  }
  // Does nothing while a request is unanswered.
  void request_certified_status();
  // Whether a long frame is arriving, behind which every other reply waits. It samples, so call it at short intervals.
  bool poll_transfer();
  size_t get_queued_bytes() const { return connection_->get_queued_bytes(); }
  bool has_unread_input() const { return connection_->has_unread_input(); }
  void send(const protocol::TraderMessage& message);
  void send_frame(net::SharedFrame frame) { connection_->send(std::move(frame)); }

  // Logs in those of `accounts` that are not logged in yet. They may be used in the very next message.
  void log_in(std::span<const AccountIndex> accounts);
  bool is_logged_in(AccountIndex account) const { return account < logins_.size() && logins_[account]; }
  // Makes the next log_in() repeat a login that was refused.
  void forget_login(AccountIndex account);
  // Logs in some more of the client's accounts, unless the previous such request is still unanswered.
  void log_in_next_accounts(bool is_busy);
  bool has_all_logins() const { return is_ready() && !awaited_login_ && next_login_index_ == context_.accounts.size(); }
  // Makes a link that was opened without updates get them. Its accounts must log in again, to learn what they missed.
  void subscribe_to_updates();
  void set_schedule_subscription(bool is_subscribed);
  // Does nothing the second time.
  void subscribe_to_markets();

 private:
  struct PendingStatusRequest {
    protocol::Height known_height;
    Instant time;
  };

  struct Transfer {
    Instant deadline;
    Instant progress_time;
    size_t byte_count = 0;
    bool has_timed_out = false;
  };

  void connect(const Result<net::Address>& address, const net::CertificateCheck& check_server, bool is_subscribed,
               Duration timeout);
  void start(net::ConnectionPtr connection, bool is_subscribed);
  Result<> handle_frame(ByteView frame);
  void record_progress(const protocol::ValidatorMessage& message);
  void fail(const std::string& cause);
  // Wraps `callback(Link&, values...)` so that it runs only while the link and its client exist.
  template <class Callback>
  auto bind_weakly(const Callback& callback);

  Context& context_;
  LinkListener& listener_;
  std::string name_;
  std::optional<protocol::ValidatorIndex> validator_;
  Task cancel_handshake_;
  net::ConnectionPtr connection_;
  Instant hello_time_;
  std::optional<Instant> ready_time_;
  bool has_failed_ = false;
  bool has_timed_out_ = false;
  protocol::Epoch epoch_;
  protocol::Height height_;
  bool is_stalled_ = false;
  std::vector<PendingStatusRequest> status_requests_;  // Oldest first. Hello is one.
  std::optional<Instant> status_request_time_;
  std::optional<Transfer> transfer_;
  std::vector<bool> logins_;  // By AccountIndex.
  AccountIndex next_login_index_ = 0;
  std::optional<protocol::AccountId> awaited_login_;
  std::optional<protocol::Signature> connection_signature_;
  bool has_updates_subscription_ = false;
  bool has_schedule_subscription_ = false;
  bool has_markets_subscription_ = false;
};

}  // namespace tuvalo::client
