// A trader on the production SDK. It sends a seeded flow of orders, and checks all that it is told against the record
// of the chain.
#pragma once

#include "client/client.hpp"
#include "sim/cluster.hpp"

namespace tuvalo::sim {

struct TraderOptions {
  client::PromisePath promise_path = client::PromisePath::light;
  // A faulty trader has no collateral, leaves gaps in its streams, repeats sequences and opens too many streams.
  bool is_faulty = false;
  std::optional<protocol::ValidatorIndex> preferred_validator{};
};

class Trader final : client::Listener {
 public:
  // `host` is an id that no other host has. The trader must be destroyed before the cluster.
  Trader(Cluster& cluster, HostId host, const TraderOptions& options = {});
  ~Trader() override;

  void stop_trading() { is_trading_ = false; }
  void schedule_order(Duration delay);
  size_t get_saved_count() const { return saved_count_; }
  size_t get_dropped_count() const { return dropped_count_; }
  size_t get_unresolved_count() const { return client_->get_unresolved_count(); }
  // P3, once the chain has passed every order's expiry: each order has ended, and none was dropped whose promised
  // round has a final block.
  void check_history();

  MachineConditions conditions;

 private:
  enum class OrderState : uint8_t { sent, saved, dropped };

  void tick();
  protocol::TradingAction draw_action();
  void submit_order();
  void submit_batch();
  void submit_transfer();
  void submit_faulty_bundle();
  void track(const client::SubmitResult& order_id);
  void resolve(const client::OrderRef& order, OrderState state);

  void on_signed(const client::OrderRef& order, const client::SignedAction& action) override;
  void on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) override;
  void on_saved(const client::OrderRef& order, const client::Saved& saved) override;
  void on_dropped(const client::OrderRef& order) override;
  void on_unknown(const client::OrderRef& order, client::UnknownCause cause) override;
  void on_update(const protocol::ResultHeader& header, const protocol::AccountUpdate& update) override;
  void on_updates_missed(const protocol::AccountId& account, protocol::Height height) override;
  void on_result(const protocol::Hashed<protocol::ResultHeader>& header) override;
  void on_status(const client::ClientStatus& status) override;
  void on_connection_error(const Error& error) override;

  Cluster& cluster_;
  Checker& checker_;
  HostId host_;
  bool is_faulty_;
  crypto::TraderKeys keys_;
  Process& process_;
  net::Loop& loop_;
  std::shared_ptr<client::Client> client_;
  bool is_trading_ = true;
  bool is_registered_ = false;
  protocol::ClientOrderId next_client_order_id_ = 1;
  uint64_t tick_count_ = 0;
  uint64_t faulty_sequence_ = 1;
  std::map<protocol::OrderId, OrderState> orders_;
  protocol::Height last_update_height_;
  size_t saved_count_ = 0;
  size_t dropped_count_ = 0;
};

}  // namespace tuvalo::sim
