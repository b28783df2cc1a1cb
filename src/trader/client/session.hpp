// Binds the client's state machines to a loop. Private to this library: session.cpp holds timers and the connection,
// session_submit.cpp submission and bundling, session_sign.cpp signing and bundles that are signed already,
// session_send.cpp the way to the wire, session_receive.cpp the replies, and session_heartbeats.cpp what the validator
// pushes to prove the state.
#pragma once

#include "client/bundling.hpp"
#include "client/connection_monitor.hpp"
#include "client/halt_monitor.hpp"
#include "client/held_promises.hpp"
#include "client/lag_monitor.hpp"
#include "client/markets_monitor.hpp"
#include "client/reader.hpp"
#include "client/recovery.hpp"
#include "client/refusal_search.hpp"
#include "client/schedule_source.hpp"
#include "client/stall_prober.hpp"
#include "client/synchronizer.hpp"

namespace tuvalo::client {

// This many orders leave without waiting for the packet interval.
inline constexpr size_t full_packet_order_count = 128;

struct OrderPacket {
  std::vector<std::shared_ptr<const crypto::ProvenBundle>> bundles;
  std::vector<AccountIndex> accounts;  // With repeats.
  net::SharedFrame request_frame;      // It replaces `bundles` at the first request, and all leaders share it.
};

class Session final : public Client,
                      public LinkListener,
                      public RecoveryListener,
                      public std::enable_shared_from_this<Session> {
 public:
  Session(ClientOptions options, Environment environment);
  void start();

  Result<protocol::AccountId> add_account(AccountOptions options) override;
  Result<void, SubmitError> enqueue(const protocol::AccountId& account, const protocol::AccountOperation& operation,
                                    const SubmitOptions& options) override;
  BatchResult submit_batch(const protocol::AccountId& account, std::span<const protocol::AccountOperation> operations,
                           const BatchOptions& options) override;
  SubmitResult submit(const protocol::AccountId& account, const protocol::AccountOperation& operation,
                      const SubmitOptions& options) override;
  SubmitResult register_account(const crypto::TraderKeys& keys, const SubmitOptions& options) override;
  Result<UnsignedBundle, SubmitError> prepare_bundle(const protocol::AccountId& account,
                                                     std::span<const QueuedAction> actions, bool is_atomic) override;
  SubmitResult submit_signed(const protocol::AccountId& account, crypto::SignedBundle bundle,
                             uint64_t first_tag) override;
  bool assign_stream_position(protocol::AccountAction& action, protocol::Expiry& expiry,
                              bool requires_predecessor) override;
  std::optional<protocol::StreamPosition> take_stream_position(const protocol::AccountId& account,
                                                               bool requires_predecessor) override;
  std::optional<protocol::Expiry> get_expiry(uint64_t expiry_blocks) const override;
  void synchronize(std::function<void()> on_synchronized) override;
  void read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                    std::function<void(Result<protocol::AccountSnapshot>)> on_read) override;
  void read_last_heartbeat(const protocol::AccountId& account,
                           std::function<void(Result<protocol::AccountSnapshot>)> on_read) override;
  void subscribe_to_markets() override;
  void read_markets(std::function<void(Result<protocol::MarketsSnapshot>)> on_read) override;
  ClientStatus get_status() const override;
  bool is_direct_path_ready() const override { return uses_direct_path() && leader_links_.is_settled(); }
  size_t get_unresolved_count() const override { return orders_.get_unresolved_count() + queued_count_; }
  bool is_fetching_updates(const protocol::AccountId& account) const override;
  std::optional<protocol::Height> get_delivered_height(const protocol::AccountId& account) const override;

 private:
  Result<> on_message(Link& link, protocol::ValidatorMessage& message) override;
  void on_close(Link& link, const Error& error) override;
  void on_drop_decision(AccountIndex account, const DropDecision& decision) override;
  void on_gap_unavailable(AccountIndex account) override;

  // Every change ends in poll(), which does whatever is due and sets the one timer.
  void request_poll();
  void poll();
  void set_timer(Instant deadline);
  Demand get_demand();
  void watch_primary();
  void watch_lag();
  void probe_other_validator();
  void leave_lagging_primary(protocol::ValidatorIndex better_validator);
  // Results queue behind a long reply, so an order that followed it at once would count its expiry from an old height.
  // The returned handler then waits for a new status.
  template <class Snapshot>
  std::function<void(Result<Snapshot>)> await_current_head(std::function<void(Result<Snapshot>)> on_read);
  // Delivers the reads that ended by `time`.
  void release_held_reads(Instant time);
  void leave_primary(MonitorAction action);
  void adopt_primary(Link& link);
  // Orders cannot end in a halt, and the first heartbeat after it is pushed.
  bool avoids_handshakes() const;
  bool is_urgent() const;
  bool is_stall_doubtful() const { return is_primary_stalled_ && state_ == ClientState::live; }
  void report_status();
  void poll_synchronizer();

  // Without `order_count`, it does not check that the client can take more orders.
  Result<AccountIndex, SubmitError> check_submission(const protocol::AccountId& account, uint64_t expiry_blocks,
                                                     std::optional<size_t> order_count) const;
  std::optional<SubmitError> check_capacity(size_t order_count) const;
  BundlingRules get_bundling_rules(const Account& account) const;
  protocol::Expiry estimate_send_expiry(uint64_t expiry_blocks) const;
  void assign_position(Account& account, protocol::AccountAction& action, protocol::Expiry& expiry,
                       bool requires_predecessor);
  // Takes the stream positions. The result has no signature.
  crypto::SignedBundle encode_actions(AccountIndex account, std::span<const QueuedAction> actions, bool is_atomic);
  // Sets the salt and the signer.
  Bundle make_unsigned_bundle(AccountIndex account, crypto::SignedBundle contents);
  // A malformed bundle has one order.
  Bundle make_bundle(AccountIndex account, crypto::SignedBundle contents, uint64_t first_tag = 0) const;
  Bundle& add_unsigned_bundle(AccountIndex account, crypto::SignedBundle contents);
  Bundle& add_actions(AccountIndex account, std::span<const QueuedAction> actions, bool is_atomic = false);
  void bundle_account_actions(AccountIndex account);
  void bundle_queued_actions();

  Result<std::vector<Bundle>> restore_bundles(AccountIndex account, const AccountOptions& options) const;
  std::optional<SubmitError> check_signed_bundle(const Bundle& bundle);
  void sign_bundles();
  void set_signature(BundleNumber number, const protocol::Signature& signature);

  bool uses_direct_path() const;
  // Null unless a request to `validator` can leave now.
  Link* find_leader_link(protocol::ValidatorIndex validator) const;
  void send_orders();
  // Returns the number of slots, each of which counts as an order.
  size_t seal_new_bundles(OrderPacket& packet, std::vector<crypto::Envelope>& envelopes);
  void request_promises(OrderPacket& new_orders, uint64_t first_new_number);
  void repeat_request(Link& link, const protocol::PromiseRouter::Request& request);
  [[nodiscard]] Result<> prepare_sealer(protocol::Epoch epoch);
  void send_remaining_logins(Link& link);

  Result<> handle(Link& link, const protocol::Status& status);
  Result<> handle(Link& link, const protocol::LeaderSchedule& schedule);
  Result<> handle(Link& link, const protocol::PromiseDeclined& declined);
  Result<> handle(Link& link, const protocol::LoginReply& reply);
  void handle_login_refusal(Link& link, AccountIndex index, const protocol::LoginResult& result);
  void report_login(Account& account, bool is_authorized);
  void schedule_login_retry(AccountIndex account);
  Result<> handle(Link& link, protocol::Preconfirmation& message);
  Result<> handle(Link& link, const protocol::OpenRound& round);
  // Returns whether a later bundle may have been waiting for it.
  bool cover_bundle(const Bundle& bundle, const protocol::Promise& promise);
  void extend_coverage(protocol::ValidatorIndex sender, const protocol::Preconfirmation& message);
  bool is_gap_free(BundleNumber number, const protocol::Promise& promise);
  void release_held_promises();
  void report_sequenced(Bundle& bundle, const PreconfirmedPtr& promise);
  Result<> handle(Link& link, const protocol::Refusals& refusals);
  Result<> handle(Link& link, const protocol::ProvenUpdates& updates);
  Result<> handle(Link& link, const protocol::UpdatesReply& reply);
  Result<> handle(Link& link, const protocol::Certificates& reply);
  Result<> handle(Link& link, const protocol::ProvenHeartbeats& proven);
  Result<> handle(Link& link, protocol::ProvenMarkets& proven);
  // These five fail if the primary must be left.
  Result<> check_primary_status(const protocol::Status& status);
  // `previous_time_ms` is the head's block time before the push.
  Result<> check_pushed_head(Link& primary, uint64_t previous_time_ms, Duration age_sample_interval);
  Result<> check_lag();
  // The primary must have pushed all heartbeats up to the block time `time_ms`.
  Result<> check_heartbeats(uint64_t time_ms);
  Result<> check_markets(const protocol::ResultHeader& header);
  // Its status starts the period of each account that has logged in, or shows that a heartbeat was withheld.
  void request_heartbeat_check();
  void mark_registered(AccountIndex account, protocol::Height height);
  bool needs_drop_statements(const Account& account) const;
  bool is_known_epoch(protocol::Epoch epoch) const { return context_.get_verifier().find_committee(epoch) != nullptr; }
  void advance_head(const protocol::Hashed<protocol::ResultHeader>& header, Instant time);
  void deliver(AccountIndex account, const protocol::ResultHeader& header, const protocol::AccountUpdate& update);
  void sequence_executed_orders(const protocol::AccountUpdate& update);
  void report_outcomes(AccountIndex account, const protocol::ResultHeader& header,
                       const protocol::AccountUpdate& update);
  void deliver_kept_updates(AccountIndex account);
  void report_missed_orders(AccountIndex account);
  void review_orders();
  // With `is_skipped_only`, those that a later outcome of their stream has passed.
  void drop_orders(Bundle& bundle, bool is_skipped_only);
  void report_unknown(Bundle& bundle, UnknownCause cause);
  void resolve_order(Bundle& bundle, size_t order_index);
  OrderRef make_ref(const Bundle& bundle, size_t order_index) const {
    return {context_.accounts[bundle.account].id, bundle.orders[order_index].id, bundle.orders[order_index].tag};
  }
  // Calls `visit(order_index, order_ref)`.
  void visit_unresolved_orders(const Bundle& bundle, const auto& visit) const {
    for (size_t index = 0; index < bundle.orders.size(); ++index) {
      if (!bundle.orders[index].is_resolved) visit(index, make_ref(bundle, index));
    }
  }

  Context context_;
  ConnectionMonitor monitor_;
  StallProber stall_prober_;
  Connector connector_;
  LeaderLinks leader_links_{context_, *this};
  WitnessLinks witness_links_{context_, connector_, leader_links_, *this};
  Recovery recovery_;
  RefusalSearch refusal_search_{context_, witness_links_};
  CertificateRelay relay_;
  Reader reader_;
  Synchronizer synchronizer_{context_};
  OrderQueue orders_;
  HeldPromises held_promises_{std::bind_front(&Session::is_gap_free, this)};
  protocol::PromiseRouter router_{
      [this](protocol::ValidatorIndex leader) { return find_leader_link(leader) != nullptr; }};
  ScheduleSource schedule_source_;
  std::pair<std::optional<protocol::ValidatorIndex>, Instant> last_credit_decline_;
  Instant light_end_time_ = Instant::min();  // Until then a direct client goes through its validator.

  bool is_poll_posted_ = false;
  Instant timer_deadline_ = Instant::max();
  ClientState state_ = ClientState::connecting;
  Instant status_time_;
  std::optional<Duration> sample_clock_offset_;  // Context::get_wall_clock_offset() at the last age sample.
  uint64_t primary_count_ = 0;                   // How many links have been the primary.
  bool is_primary_new_ = false;                  // It has sent no status since the move.
  // A validator that was left in a halt keeps its pre-confirmed orders, so those are not sent again before this height.
  std::optional<protocol::Height> resend_height_;
  bool is_primary_stalled_ = false;  // By its own ages. The client moves then, even while the state stays `live`.
  Instant stall_time_;
  HaltMonitor halt_monitor_;
  ClientStatus reported_status_;
  Instant report_time_;

  std::vector<AccountIndex> queued_accounts_;  // Includes each account that has queued actions.
  size_t queued_count_ = 0;
  BundleNumber due_end_ = 0;  // The bundles below it have waited for their packet already.
  BundleNumber first_unsigned_ = 0;
  Instant next_signing_time_;
  Duration block_interval_{};
  Duration min_round_trip_{};  // To the latest primary.
  std::optional<crypto::EnvelopeSealer> sealer_;
  std::optional<crypto::Prover> prover_;  // Present with `sealer_`.
  protocol::Height sealer_start_height_;

  Instant transfer_time_ = Instant::min();           // When a long reply was last seen arriving.
  std::deque<std::pair<Instant, Task>> held_reads_;  // With the time at which each ended.

  std::deque<std::pair<Instant, AccountIndex>> login_retries_;

  LagMonitor lag_monitor_{context_.environment.clock.get_wall_time_ms(), context_.get_now()};
  uint64_t next_heartbeat_check_ms_ = 0;  // In block time.
  bool has_markets_subscription_ = false;
  std::vector<protocol::MarketParameters> pushed_market_parameters_;
  protocol::Height pushed_markets_height_;
  MarketsMonitor markets_monitor_;

  bool is_review_due_ = false;
  // Accounts that more than a third of stake refused to log in, with the height of that round.
  std::map<AccountIndex, protocol::Height> unreadable_accounts_;
};

}  // namespace tuvalo::client
