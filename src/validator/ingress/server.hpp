// Binds the ingress's state machines to a loop. Private to this library: server.cpp holds connections and the chain's
// state, server_orders.cpp the path of an order, server_promises.cpp pre-confirmations, server_reads.cpp logins and
// reads, server_markets.cpp the markets, and server_certificates.cpp the certificates that traders relay in a halt.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "flow/credit_ledger.hpp"
#include "ingress/ingress.hpp"
#include "ingress/prepared_orders.hpp"
#include "ingress/promise_forwarder.hpp"
#include "ingress/read_scheduler.hpp"
#include "ingress/recent_proofs.hpp"
#include "ingress/recent_revocations.hpp"
#include "ingress/sessions.hpp"
#include "promises/reply_queue.hpp"

namespace tuvalo::ingress {

// The loop time that one connection may use, in units of one envelope. Past it, reading pauses.
inline constexpr flow::Quota work_quota{.per_second = 400'000, .burst = 150'000};
inline constexpr int64_t frame_work = 4;
inline constexpr int64_t key_exchange_work = 100;
inline constexpr int64_t read_work = 40;
// Each recipient of a push costs a system call, so the loop serves orders and promises after this many.
inline constexpr size_t max_task_recipient_count = 8;

class Server final : public Ingress, public std::enable_shared_from_this<Server> {
 public:
  Server(const Options& options, Environment environment);
  [[nodiscard]] Result<> listen();

  const net::Address& get_address() const override { return listener_->get_address(); }
  Statistics get_statistics() const override;
  void enter_epoch(const protocol::EpochProof& proof) override;
  void set_keys(const execution::KeyRing& keys) override;
  void set_status(const ChainStatus& status) override;
  void set_grant(const flow::Grant& grant, protocol::Height ordered_height) override;
  void load_collateral(protocol::Height height, std::span<const execution::AccountActivity> accounts) override {
    credits_.load_collateral(height, accounts);
  }
  void charge_block(protocol::Height height, std::span<const execution::AccountActivity> activities) override;
  void load_stream_gaps(protocol::Height height, std::span<const execution::StreamGap> gaps) override;
  void add_stream_gaps(protocol::Height height, std::span<const execution::StreamGap> gaps) override;
  void set_possible_gaps(protocol::Height height, promises::GapTablePtr gaps) override;
  void set_cutoff_time(Instant time) override;
  void set_leader_view(const LeaderView& view) override;
  void set_open_slot(const promises::Slot& slot) override;
  void set_reservation(std::optional<promises::Reservation> reservation) override;
  void limit_slot_height(const promises::Slot& slot, protocol::Height max_height) override;
  void return_credits(std::span<const promises::CreditReturn> credits) override;
  void on_verdict(BatchToken token, const protocol::Verdict& verdict) override;
  void on_finalized(BatchToken token) override;
  void on_abandoned(BatchToken token) override;
  void on_result(const execution::BlockResultPtr& result, const execution::StateProofsPtr& state_proofs,
                 const protocol::SignatureSet& signatures) override;

 private:
  // A handler's error closes the connection.
  using Handled = Result<void, protocol::Disconnect>;
  using AccountResult = decltype(protocol::AccountReply::result);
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
  // Calls `method` at `deadline`, unless `timer_deadline` shows that a call is due sooner.
  void set_timer(Instant& timer_deadline, Instant deadline, void (Server::*method)());
  Instant get_now() const { return environment_.clock.get_now(); }
  protocol::Epoch get_epoch() const { return protocol::Epoch(static_cast<uint32_t>(epoch_proofs_.size())); }
  protocol::Height get_height() const { return certificate_ ? certificate_->header.height : protocol::Height(); }

  void accept(net::ConnectionPtr connection);
  void on_frame(SessionId id, ByteView frame);
  Handled handle(Session& session, const protocol::Hello& hello);
  Handled handle(Session& session, const protocol::StatusRequest& request);
  protocol::Status make_status() const;
  void announce_epoch(Session& session);
  void send(Session& session, const protocol::ValidatorMessage& message);
  void disconnect(Session& session, protocol::Disconnect cause);
  void disconnect_all(const std::string& detail);
  void disconnect_direct_clients();
  void close_idle_and_slow_sessions();
  void close_slow_sessions();
  void update_owner(Session& session, const protocol::AccountId& account);
  // In a later task, because the caller's own session may be the one to close.
  void schedule_eviction();
  void evict_excess_sessions();
  void forget_idle_accounts();
  static void pause(Session& session);
  static void resume(Session& session);

  // Only the calling thread uses the result, so it stays valid outside the lock.
  EnvelopeOpeners& update_shard_openers();
  Handled admit_bundles(Session& session, const PreparedOrders& prepared, bool needs_promises);
  static std::optional<protocol::AdmissionRefusal> check_signer(const Session& session,
                                                                const protocol::AccountId& account,
                                                                const protocol::PublicKey& signer);
  // False in an epoch of protocol version 1, which only finishes the blocks of an earlier release.
  bool takes_orders() const { return epoch_proofs_.back().info.get_version() > protocol::last_frozen_version; }
  std::optional<protocol::AdmissionRefusal> admit(Session& session, const crypto::PlainBundlePtr& plain,
                                                  const std::optional<BundleSummary>& summary, bool needs_promise,
                                                  Instant now);
  void seal_batch();
  void seal_batch_when_due();
  void queue_updates(const execution::BlockResultPtr& result);
  void queue_push(const protocol::AccountId& account, uint32_t index, std::vector<uint32_t> Session::* indexes);
  void push_next_updates();
  void push_updates(Session& session);

  Handled handle(Session& session, const protocol::Subscribe& request);
  // `prepared` has no bundle if this validator was not promising when the request arrived.
  Handled promise_bundles(Session& session, PreparedOrders prepared);
  Handled promise_forwarded_orders(Session& session, std::vector<promises::PromisedBundle> orders, Instant now);
  Handled decline(Session& session, protocol::DeclineReason reason);
  bool is_promising() const;
  bool is_consensus_key(const protocol::PublicKey& key) const;
  // Requires is_promising(). An order that expires below this validator's block would be carried in vain.
  bool can_promise(const crypto::SignedBundle& bundle) const;
  // Both require is_promising(). The first requires a credit that each payer holds; the second returns false if `payer`
  // runs out of them.
  void promise_orders(promises::RequesterId requester, std::vector<promises::PromisedBundle> orders, Instant now);
  bool promise_admitted_orders(promises::RequesterId requester, const promises::PayerId& payer,
                               std::vector<promises::PromisedBundle> orders, Instant now);
  void sign_promise(promises::PromiseDraft draft);
  void send_due_promises();
  void send_promise(promises::PromiseReply reply);
  void send_preconfirmation(SessionId id, protocol::Preconfirmation preconfirmation);
  void push_next_open_slots();
  void push_open_slot(Session& session);
  void hand_over_promised_orders();
  protocol::LeaderSchedule make_schedule() const;
  void push_next_schedules();
  void push_schedule(Session& session);
  void close_direct_path(Session& session, Instant now);
  PromiseForwarder::Handlers make_forwarder_handlers();
  void forward_orders();

  Handled handle(Session& session, protocol::LoginRequest& request);
  void authorize_logins(Session& session, std::vector<protocol::Login> logins);
  void complete_logins(Session& session, const std::vector<protocol::Login>& logins,
                       const std::vector<std::optional<protocol::AuthorizedKey>>& keys);
  void end_invalid_logins(const std::vector<execution::RevokedKey>& revoked_keys);
  Handled handle(Session& session, const protocol::UpdatesRequest& request);
  Handled handle(Session& session, const protocol::DropRequest& request);
  Handled handle(Session& session, const protocol::AccountRequest& request);
  // Returns the number of items that the reply holds.
  uint64_t read_account(const protocol::AccountRequest& request, const ReadHandler<AccountResult>& on_read);
  std::optional<protocol::ReadFailure> check_read(Session& session, const protocol::AccountId* account);
  void send_drop_reply(Session& session, uint64_t request_id, protocol::DropStatement statement);
  template <class Callback>
  auto start_read(Session& session, Callback callback);

  Handled handle(Session& session, const protocol::MarketsRequest& request);
  Handled handle(Session& session, const protocol::MarketsSubscription& request);
  void track_markets(const ProvenBlock& block);
  void schedule_market_pushes();
  void start_market_pushes();
  void push_next_markets();
  void push_markets(Session& session, const ProvenBlock& block);

  Handled handle(Session& session, const protocol::CertificatesRequest& request);
  Handled handle(Session& session, const protocol::Certificates& message);

  Options options_;
  Environment environment_;
  protocol::ChainId chain_id_;
  net::SharedFrame genesis_frame_;
  std::unique_ptr<net::Listener> listener_;

  std::vector<protocol::EpochProof> epoch_proofs_;  // Element i proves epoch i + 1.
  protocol::Height epoch_start_height_;
  execution::KeyRing keys_;
  std::deque<EnvelopeOpeners> shard_openers_;
  bool has_epoch_key_ = false;
  // The newest of this epoch and the previous one, so no order is published under an older key than its trader chose.
  execution::EpochKeyPtr batch_key_;
  ChainStatus status_;
  std::optional<protocol::ResultCertificate> certificate_;
  std::deque<protocol::ResultCertificate> earlier_certificates_;
  // The result that `certificate_` certifies, and the sessions that may still await their updates of it.
  execution::BlockResultPtr pushed_result_;
  std::deque<SessionId> recipients_;
  RecentProofs recent_proofs_;

  protocol::Hash markets_hash_{};
  std::vector<protocol::MarketParameters> market_parameters_;
  protocol::Height markets_height_;     // Of the last change of any kind.
  protocol::Height parameters_height_;  // Of the last change of `market_parameters_`.
  std::set<SessionId> market_subscribers_;
  std::optional<SessionId> next_market_recipient_;
  Instant market_push_time_;  // When the last pass over the subscribers began, at `market_push_height_`.
  protocol::Height market_push_height_;
  Instant markets_deadline_ = Instant::max();

  Sessions sessions_;
  ExpiryWindow expiry_window_;
  flow::CreditLedger credits_;
  Batcher batcher_;
  Instant batch_deadline_ = Instant::max();

  std::optional<promises::PromiseSigner> signer_;
  promises::StreamGaps stream_gaps_;
  promises::ReplyQueue replies_{stream_gaps_};
  Instant promise_deadline_ = Instant::max();
  std::optional<promises::Slot> open_slot_;
  std::set<SessionId> open_slot_subscribers_;  // Each has a promise above its `announced_open_slot`.
  std::set<SessionId> open_slot_recipients_;   // Those that are still to be told of `open_slot_`.
  bool is_handover_timer_set_ = false;
  boost::unordered_flat_set<SessionId> requesters_;  // Under the current reservation.
  size_t requester_count_ = 0;                       // Under the previous one.
  std::optional<LeaderView> leader_view_;
  std::set<SessionId> schedule_subscribers_;
  std::optional<SessionId> next_schedule_recipient_;
  PromiseForwarder forwarder_{environment_.loop, environment_.clock, environment_.issuer, make_forwarder_handlers()};
  Instant forward_deadline_ = Instant::max();

  RecentRevocations revocations_;
  std::shared_ptr<ReadScheduler> read_scheduler_ =
      std::make_shared<ReadScheduler>(environment_.loop, environment_.clock);
  size_t pending_read_count_ = 0;
  boost::unordered_flat_map<protocol::AccountId, size_t, FixedBytesHash> owner_read_counts_;
  size_t unswept_byte_count_ = 0;  // of the replies since close_slow_sessions() was last scheduled
  Statistics statistics_;
  Bytes frame_;
};

}  // namespace tuvalo::ingress
