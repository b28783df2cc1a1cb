// A client for one account that owns its threads, for ordinary programs. Every function is thread-safe. Those that
// wait must not be called from a Listener.
#pragma once

#include "client/client.hpp"

namespace tuvalo::client {

// What a final block did with an order.
struct Outcome {
  protocol::Height height;
  uint64_t time_ms = 0;
  std::optional<protocol::Refusal> refusal;  // Empty if the action took effect.
  std::vector<protocol::TradingEvent> events;
  std::vector<crypto::StealthAddress> stealth_addresses;  // One per event of `events` that has a cash change.
};

Outcome make_outcome(const Saved& saved);

// `refused` is one validator's word and is not final: the order may still execute. Only `dropped`, or `saved` with
// Outcome::refusal, proves that it had no effect.
TUVALO_NAMED_ENUM(OrderState, sent, preconfirmed, refused, saved, dropped, unknown)

struct OrderProgress {
  OrderState state = OrderState::sent;
  protocol::OrderId id{};        // Set once the state has left `sent`.
  PreconfirmedPtr preconfirmed;  // The leader's promise, as evidence.
  PreconfirmedPtr sequenced;     // Set once the order's priority is fixed. See Listener::on_sequenced().
  std::optional<protocol::AdmissionRefusal> admission_refusal;
  std::optional<Outcome> outcome;  // Present if the state is `saved`.
  Duration preconfirmation_latency{};
  Duration sequencing_latency{};
  Duration final_latency{};

  bool is_final() const { return state >= OrderState::saved; }
};

class OrderHandle {
 public:
  struct State;
  explicit OrderHandle(std::shared_ptr<State> state) : state_(std::move(state)) {}

  // All fail if the order could not be submitted, or after `timeout`, naming a stall with its height and age. The
  // order may still execute after a timeout.
  // Returns once the state has left `sent`.
  [[nodiscard]] Result<OrderProgress> wait_for_preconfirmation(Duration timeout = 10s) const;
  // Returns once OrderProgress::sequenced is set, or the state has passed `preconfirmed`.
  [[nodiscard]] Result<OrderProgress> wait_for_sequencing(Duration timeout = 10s) const;
  [[nodiscard]] Result<OrderProgress> wait_until_final(Duration timeout = 10s) const;

 private:
  std::shared_ptr<State> state_;
};

struct TraderOptions {
  ClientOptions client;
  AccountOptions account;
  // Optional. Gets every event too, on the trader's thread, with tags that the trader assigns.
  Listener* listener = nullptr;
  // Zero signs on the trader's own thread, which suffices unless ClientOptions::max_bundle_size is small.
  size_t signing_thread_count = 0;
  Duration connect_timeout = 10s;
};

class Trader {
 public:
  // Returns once Client::synchronize() has finished, the account is logged in and the chain takes orders.
  [[nodiscard]] static Result<std::unique_ptr<Trader>> connect(TraderOptions options);
  virtual ~Trader() = default;

  virtual const protocol::AccountId& get_account_id() const = 0;
  virtual ClientStatus get_status() = 0;
  // Waits for Client::synchronize(). Returns false after `timeout`.
  virtual bool synchronize(Duration timeout) = 0;

  // None of these waits. Actions of one thread execute in the order submitted or not at all; a CancelOrder never waits.
  // The actions that are queued when the next packet is due share a bundle.
  virtual OrderHandle submit(const protocol::AccountOperation& operation,
                             uint64_t expiry_blocks = protocol::default_expiry_blocks) = 0;
  // One bundle, as Client::submit_batch(), with a handle for each action. The trader assigns the tags.
  virtual std::vector<OrderHandle> submit_batch(std::vector<protocol::AccountOperation> operations,
                                                const BatchOptions& options = {}) = 0;
  virtual OrderHandle register_account(const crypto::TraderKeys& keys) = 0;

  // See Client::read_account().
  [[nodiscard]] virtual Result<protocol::AccountSnapshot> read_account(protocol::AccountDetail detail) = 0;
  [[nodiscard]] Result<protocol::AccountSnapshot> read_account() {
    return read_account(protocol::AccountDetail::with_open_orders);
  }
  // Without open orders, and so quick for an account of any size.
  [[nodiscard]] Result<protocol::AccountSnapshot> read_account_summary() {
    return read_account(protocol::AccountDetail::summary);
  }
  // See Client::read_last_heartbeat().
  [[nodiscard]] virtual Result<protocol::AccountSnapshot> read_last_heartbeat() = 0;
  [[nodiscard]] virtual Result<protocol::MarketsSnapshot> read_markets() = 0;
  // Starts the calls of Listener::on_markets().
  virtual void subscribe_to_markets() = 0;
};

}  // namespace tuvalo::client
