// Binds the ingress's state machines to a loop. Private to this library: server.cpp holds connections and the chain's
// state, server_orders.cpp the path of an order, and server_reads.cpp logins and reads.
#pragma once

#include <atomic>
#include <deque>

#include "ingress/ingress.hpp"
#include "ingress/sessions.hpp"
#include "ingress/wait_queue.hpp"

namespace tuvalo::ingress {

// The loop time that one connection may use, in units of one envelope. Past it, reading pauses.
inline constexpr Quota work_quota{.per_second = 400'000, .burst = 150'000};
inline constexpr int64_t frame_work = 4;
inline constexpr int64_t key_exchange_work = 100;
inline constexpr int64_t read_work = 40;

class Server final : public Ingress, public std::enable_shared_from_this<Server> {
 public:
  Server(const Options& options, Environment environment);
  [[nodiscard]] Result<> listen();

  const net::Address& get_address() const override { return listener_->get_address(); }
  Statistics get_statistics() const override;
  void enter_epoch(const protocol::EpochProof& proof) override;
  void set_keys(const execution::KeyRing& keys) override;
  void set_status(const ChainStatus& status) override;
  void set_budget(const Budget& budget) override;
  void on_promise(BatchToken token, const protocol::BatchHeader& header,
                  const protocol::SignedPromise& promise) override;
  void on_verdict(BatchToken token, const protocol::Verdict& verdict) override;
  void on_finalized(BatchToken token) override;
  void on_abandoned(BatchToken token) override;
  void on_result(const execution::BlockResultPtr& result, const protocol::SignatureSet& signatures) override;

 private:
  // A handler's error closes the connection.
  using Handled = Result<void, protocol::Disconnect>;
  using DisconnectReason = protocol::DisconnectReason;

  static tl::unexpected<protocol::Disconnect> make_disconnect(DisconnectReason reason, std::string detail) {
    return tl::unexpected(protocol::Disconnect{reason, std::move(detail)});
  }

  // Wraps `callback(Session&, values...)` so that any thread may call it. It runs on the loop if the session is open.
  template <class Callback>
  auto bind_to_session(SessionId id, Callback callback) {
    return [&loop = environment_.loop, weak = weak_from_this(), id, callback = std::move(callback)](auto... values) {
      loop.post([weak, id, callback, ... values = std::move(values)]() mutable {
        const auto server = weak.lock();
        if (Session* session = server ? server->sessions_.find(id) : nullptr) callback(*session, std::move(values)...);
      });
    };
  }
  void schedule(Duration delay, void (Server::*method)());
  Instant get_now() const { return environment_.clock.get_now(); }
  protocol::Epoch get_epoch() const { return protocol::Epoch(static_cast<uint32_t>(epoch_proofs_.size())); }
  protocol::Height get_height() const { return certificate_ ? certificate_->header.height : protocol::Height(); }

  void accept(net::ConnectionPtr connection);
  void on_frame(Session& session, ByteView frame);
  Handled handle(Session& session, const protocol::Hello& hello);
  Handled handle(Session& session, const protocol::StatusRequest& request);
  protocol::Status make_status() const;
  void announce_epoch(Session& session);
  void send(Session& session, const protocol::ValidatorMessage& message);
  void disconnect(Session& session, protocol::Disconnect cause);
  void disconnect_all(const std::string& detail);
  void close_idle_and_slow_sessions();
  static void pause(Session& session);
  static void resume(Session& session);

  Handled handle(Session& session, protocol::Submit& submit);
  Result<crypto::SignedAction, protocol::Disconnect> mask_and_open(Session& session, crypto::Envelope& envelope,
                                                                   Instant now);
  std::optional<protocol::AdmissionRefusal> admit(Session& session, const crypto::Envelope& envelope,
                                                  const crypto::SignedAction& opened, Instant now);
  bool is_window_open() const { return batcher_.get_open_token() < admission_.get_window_end(); }
  void add_to_batch(const crypto::Envelope& envelope, SessionId session);
  void release_waiting_orders();
  void seal_batch();
  void seal_batch_when_due();
  void on_batch_timer();
  void queue_updates(const execution::BlockResultPtr& result);
  void push_next_updates();
  void push_updates(Session& session);

  Handled handle(Session& session, protocol::LoginRequest& request);
  void authorize_logins(Session& session, std::vector<protocol::Login> logins);
  void complete_logins(Session& session, const std::vector<protocol::Login>& logins,
                       const std::vector<std::optional<uint64_t>>& expiries_ms);
  void end_invalid_logins(const std::vector<execution::RevokedKey>& revoked_keys);
  Handled handle(Session& session, const protocol::UpdatesRequest& request);
  Handled handle(Session& session, const protocol::DropRequest& request);
  Handled handle(Session& session, const protocol::AccountRequest& request);
  Handled handle(Session& session, const protocol::AccountSummaryRequest& request);
  Handled handle(Session& session, const protocol::MarketsRequest& request);
  Handled read_account(Session& session, const protocol::AccountRequest& request, protocol::AccountDetail detail);
  std::optional<protocol::ReadFailure> check_read(Session& session, const protocol::AccountId* account);
  void send_drop_reply(Session& session, uint64_t request_id, protocol::DropStatement statement);
  template <class Callback>
  auto start_read(Session& session, Callback callback);

  Options options_;
  Environment environment_;
  protocol::ChainId chain_id_;
  net::SharedFrame genesis_frame_;
  std::unique_ptr<net::Listener> listener_;

  std::vector<protocol::EpochProof> epoch_proofs_;  // Element i proves epoch i + 1.
  protocol::Height epoch_start_height_;
  execution::KeyRing keys_;
  std::map<protocol::Epoch, crypto::EnvelopeOpener> openers_;
  ChainStatus status_;
  Instant status_time_;
  std::optional<protocol::ResultCertificate> certificate_;
  // The result that `certificate_` certifies, and the sessions that may still await their updates of it.
  execution::BlockResultPtr pushed_result_;
  std::deque<SessionId> recipients_;

  Sessions sessions_;
  Admission admission_;
  WaitQueue wait_queue_;
  Batcher batcher_;
  bool is_batch_timer_set_ = false;
  std::shared_ptr<std::atomic<size_t>> pending_read_count_ = std::make_shared<std::atomic<size_t>>(0);
  Statistics statistics_;
  Bytes frame_;
};

}  // namespace tuvalo::ingress
