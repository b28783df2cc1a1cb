#include "ingress/admission.hpp"

#include "protocol/limits.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::ingress {
namespace {

using protocol::AdmissionRefusal;

// The block that carries an order lies this far, at most, past the last result that the ingress has seen.
constexpr uint64_t result_lag_blocks = 8;
// The block after the finalized one may be proposed already.
constexpr uint64_t inclusion_blocks = 2;
// A connection may hold this many times the remaining budget, so one alone leaves a ninth of the lane to the others
// (Choudhury and Hahne's dynamic threshold).
constexpr int64_t fair_share_factor = 8;

}  // namespace

bool is_risk_reducing(const protocol::Action& action) {
  const auto* account_action = std::get_if<protocol::AccountAction>(&action.body);
  if (account_action == nullptr) return false;
  const auto* trading = std::get_if<protocol::TradingAction>(&account_action->operation);
  if (trading == nullptr) return std::holds_alternative<protocol::RevokeKey>(account_action->operation);
  return std::visit(
      Overloaded{[](const protocol::PlaceOrder& order) { return order.reduce_only; },
                 [](const protocol::CancelOrder&) { return true; }, [](const protocol::CancelAll&) { return true; },
                 [](const protocol::SetDeadManSwitch&) { return true; }, [](const auto&) { return false; }},
      *trading);
}

protocol::ChainState get_state_at_age(protocol::ChainState state, Duration age) {
  constexpr Duration stall_age = 1500ms;
  return state == protocol::ChainState::live && age > stall_age ? protocol::ChainState::stalled : state;
}

std::optional<AdmissionRefusal> Admission::check_expiry(const protocol::Expiry& expiry) const {
  // It is refused rather than pre-confirmed and then dropped.
  if (is_expiring(expiry)) return AdmissionRefusal::expired;
  const protocol::Height height = std::max(last_block_.height, budget_.ordered_height);
  if (expiry.height <= height + protocol::max_expiry_blocks + result_lag_blocks) return std::nullopt;
  // During a halt this validator may be the one that is behind.
  return is_stalled_ ? AdmissionRefusal::stalled : AdmissionRefusal::expiry_too_far;
}

std::optional<AdmissionRefusal> Admission::admit(const protocol::Action& action, ConnectionUsage& connection,
                                                 TokenBucket& account_orders, Instant now) {
  if (const auto refusal = check_expiry(action.expiry)) return refusal;

  // Orders that reduce risk may overdraw a quota by another burst.
  const bool is_priority = is_risk_reducing(action);
  const auto is_exhausted = [&](const TokenBucket& bucket, const Quota& quota) {
    return bucket.is_empty({quota.per_second, is_priority ? 2 * quota.burst : quota.burst}, now);
  };
  if (is_exhausted(connection.orders, connection_quota_)) return AdmissionRefusal::connection_quota;
  if (is_exhausted(account_orders, account_quota_)) return AdmissionRefusal::account_quota;

  const int64_t remaining_count = budget_.order_count + (is_priority ? budget_.reserve_count : 0) -
                                  static_cast<int64_t>(admitted_count_ - budget_.counted_through.value);
  if (connection.unfinalized_count >= fair_share_factor * remaining_count) return get_capacity_refusal();

  connection.orders.take(connection_quota_, now);
  account_orders.take(account_quota_, now);
  ++connection.unfinalized_count;
  ++admitted_count_;
  return std::nullopt;
}

void Admission::refund(ConnectionUsage* connection) {
  if (connection != nullptr) --connection->unfinalized_count;
  --admitted_count_;
}

bool Admission::is_expiring(const protocol::Expiry& expiry) const {
  return expiry.height < std::max(last_block_.height + 1, budget_.ordered_height + inclusion_blocks) ||
         expiry.time_ms < last_block_.time_ms;
}

AdmissionRefusal Admission::get_capacity_refusal() const {
  return is_stalled_ ? AdmissionRefusal::stalled : AdmissionRefusal::overloaded;
}

}  // namespace tuvalo::ingress
