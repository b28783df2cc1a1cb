#include "sim/load_generator.hpp"

#include "util/assert.hpp"

namespace tuvalo::sim {

constexpr Duration send_interval = 1ms;
constexpr uint64_t cancel_percent = 30;

LoadGenerator::LoadGenerator(Cluster& cluster, HostId host, protocol::ValidatorIndex preferred_validator,
                             uint64_t deposit_usd)
    : scheduler_(cluster.scheduler),
      keys_(crypto::TraderKeys::from_seed(crypto::hash_encoded("sim/trader", host))),
      process_(cluster.create_process(host, conditions_)),
      loop_(process_.create_loop("client", net::Priority::latency_critical)),
      client_(client::start_client({.verifier = client::ChainVerifier::create(cluster.genesis).value(),
                                    .preferred_validator = preferred_validator},
                                   {loop_, process_, process_.get_random(), *this})
                  .value()),
      is_funded_(deposit_usd == 0) {
  if (deposit_usd > 0) cluster.add_deposit(protocol::DepositTarget::account, keys_.get_account_id(), deposit_usd);
  loop_.post([this] {
    TUVALO_ASSERT(client_->add_account({keys_.account_key}));
    on_tick();
  });
}

void LoadGenerator::on_tick() {
  if (!is_registered_ && get_unresolved_count() == 0) std::ignore = client_->register_account(keys_);
  due_order_count_ += orders_per_second_ * (send_interval / 1.0s);
  const size_t order_count = static_cast<size_t>(due_order_count_) / burst_size_ * burst_size_;
  due_order_count_ -= static_cast<double>(order_count);
  for (size_t index = 0; index < order_count; ++index) submit_order();
  loop_.post_after(send_interval, [this] { on_tick(); });
}

void LoadGenerator::submit_order() {
  const uint64_t tag = records_.size();
  const LoadRecord& record = records_.emplace_back(scheduler_.get_now(), scheduler_.draw_chance(cancel_percent));
  // It names an order of the previous burst.
  protocol::TradingAction action = protocol::CancelOrder{tag - std::min(tag, burst_size_ - 1)};
  if (!record.is_cancel) {
    action = protocol::PlaceOrder{.client_order_id = tag + 1, .price = oracle_price, .size = protocol::Size(1)};
  }
  const protocol::AccountId account = keys_.get_account_id();
  TUVALO_ASSERT(uses_bundles_ ? client_->enqueue(account, action, {.tag = tag}).has_value()
                              : client_->submit(account, action, {.tag = tag}).has_value());
}

void LoadGenerator::on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& /*preconfirmed*/) {
  if (is_registered_) records_[order.tag].preconfirmation_delay = scheduler_.get_now() - records_[order.tag].send_time;
}

void LoadGenerator::on_sequenced(const client::OrderRef& order, const client::PreconfirmedPtr& promise) {
  if (!is_registered_) return;
  records_[order.tag].sequenced_round = promise->message.promise.promise.round;
  records_[order.tag].sequencing_delay = scheduler_.get_now() - records_[order.tag].send_time;
}

void LoadGenerator::on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) {
  if (!is_registered_) return;
  records_[order.tag].is_refused = true;
  records_[order.tag].is_refused_as_expired |= reason == protocol::AdmissionRefusal::expired;
}

void LoadGenerator::on_dropped(const client::OrderRef& order) {
  if (is_registered_) records_[order.tag].is_dropped = true;
}

void LoadGenerator::on_saved(const client::OrderRef& order, const client::Saved& saved) {
  if (is_registered_) {
    records_[order.tag].finality_delay = scheduler_.get_now() - records_[order.tag].send_time;
    records_[order.tag].saved_height = saved.header.height;
    records_[order.tag].saved_position = saved.outcome.position;
  }
  is_registered_ |= saved.update.is_registered;
}

}  // namespace tuvalo::sim
