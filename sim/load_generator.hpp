// An open-loop flow of orders and cancels from one account on the production SDK, with a record of each order.
#pragma once

#include "client/client.hpp"
#include "sim/cluster.hpp"

namespace tuvalo::sim {

struct LoadRecord {
  Instant send_time;
  bool is_cancel = false;
  bool is_refused = false;
  std::optional<Duration> finality_delay;
  Duration preconfirmation_delay = Duration::max();
  Duration sequencing_delay = Duration::max();
  bool is_refused_as_expired = false;
  bool is_dropped = false;
  protocol::Round sequenced_round{};
  protocol::Height saved_height{};
  uint32_t saved_position = 0;
};

class LoadGenerator final : client::Listener {
 public:
  // `host` is an id that no other host has. The generator must be destroyed before the cluster.
  LoadGenerator(Cluster& cluster, HostId host, protocol::ValidatorIndex preferred_validator,
                uint64_t deposit_usd = 1'000'000);
  ~LoadGenerator() override { process_.stop(); }

  // False also until its deposit is credited.
  bool is_registered() const { return is_registered_ && is_funded_; }
  // For an account that an earlier generator has registered.
  void skip_registration() { is_registered_ = true; }
  // Requires is_registered().
  void set_rate(double orders_per_second) { orders_per_second_ = orders_per_second; }

  // The client then bundles the orders, which come `burst_size` at a time. By default each has its own signature.
  void enable_bundles(size_t burst_size) {
    uses_bundles_ = true;
    burst_size_ = burst_size;
  }

  protocol::PublicKey get_signer() const { return keys_.account_key.get_public_key(); }
  const std::vector<LoadRecord>& get_records() const { return records_; }
  size_t get_unresolved_count() const { return client_->get_unresolved_count(); }

 private:
  void on_tick();
  void submit_order();

  void on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) override;
  void on_sequenced(const client::OrderRef& order, const client::PreconfirmedPtr& promise) override;
  void on_update(const protocol::ResultHeader& /*header*/, const protocol::AccountUpdate& update) override {
    is_funded_ |= update.balance.value > 0;
  }
  void on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) override;
  void on_dropped(const client::OrderRef& order) override;
  void on_saved(const client::OrderRef& order, const client::Saved& saved) override;

  Scheduler& scheduler_;
  MachineConditions conditions_;
  crypto::TraderKeys keys_;
  Process& process_;
  net::Loop& loop_;
  std::shared_ptr<client::Client> client_;
  bool is_funded_;
  bool is_registered_ = false;
  bool uses_bundles_ = false;
  size_t burst_size_ = 1;
  double orders_per_second_ = 0;
  double due_order_count_ = 0;
  std::vector<LoadRecord> records_;  // by tag
};

}  // namespace tuvalo::sim
