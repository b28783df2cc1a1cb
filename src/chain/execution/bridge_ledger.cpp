#include "execution/bridge_ledger.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// The largest value that a quorum's reports reach, if a quorum has reported.
template <class T>
std::optional<T> find_quorum_value(const Committee& committee, const std::map<ValidatorIndex, BridgeReport>& reports,
                                   T BridgeReport::* field) {
  std::multimap<T, Stake, std::greater<>> stakes;
  for (const auto& [validator, report] : reports) stakes.emplace(report.*field, committee.get_stake(validator));
  Stake total_stake;
  for (const auto& [value, stake] : stakes) {
    total_stake += stake;
    if (committee.is_reached(Threshold::quorum, total_stake)) return value;
  }
  return std::nullopt;
}

}  // namespace

void BridgeLedger::add_inflow(uint64_t amount_micro_usd) {
  inflow_micro_usd_ += std::min(amount_micro_usd, INT64_MAX - inflow_micro_usd_);
}

void BridgeLedger::append_withdrawals(std::span<const WithdrawalAuthorization> authorizations) {
  if (!is_connected_ && withdrawals_.size() + authorizations.size() > max_retained_withdrawal_count) restart_tree();
  for (const WithdrawalAuthorization& authorization : authorizations) tree_.append(compute_hash(authorization));
  withdrawals_.insert(withdrawals_.end(), authorizations.begin(), authorizations.end());
}

void BridgeLedger::restart_tree() {
  for (const WithdrawalAuthorization& authorization : withdrawals_)
    inflow_micro_usd_ -= std::min<uint64_t>(inflow_micro_usd_, authorization.amount.value);
  withdrawals_.clear();
  tree_ = {};
}

void BridgeLedger::evict_withdrawals(size_t count) {
  for (size_t index = 0; index < count; ++index) evicted_.append(compute_hash(withdrawals_[index]));
  withdrawals_.erase(withdrawals_.begin(), withdrawals_.begin() + static_cast<ptrdiff_t>(count));
}

void BridgeLedger::add_set(Epoch epoch, BridgeSet set) {
  if (!sets_.empty() && sets_.rbegin()->second == set) return;
  sets_[epoch] = std::move(set);
  if (!is_connected_ && sets_.size() > max_unconnected_set_count) sets_.erase(sets_.begin());
}

Stake BridgeLedger::get_trusted_stake(const PublicKey& operator_key) const {
  Stake stake;
  if (!is_connected_) return stake;
  for (const auto& [epoch, set] : sets_) {
    const auto member = std::ranges::find(set, operator_key, &BridgeMember::operator_key);
    if (member != set.end()) stake = std::max(stake, member->stake);
  }
  return stake;
}

Result<> BridgeLedger::check_report(ValidatorIndex validator, const BridgeReport& report, Height height) const {
  if (report.url.size() > max_url_bytes)
    return make_error("url has {} bytes, expected at most {}", report.url.size(), max_url_bytes);
  const auto previous = reports_.find(validator);
  const Height min_height =
      previous != reports_.end() ? previous->second.height + min_report_interval_blocks : Height();
  if (report.height < min_height || report.height > height)
    return make_error("the report's height is {}, expected {} to {}", report.height, min_height, height);
  return {};
}

void BridgeLedger::add_report(const Committee& committee, ValidatorIndex validator, const BridgeReport& report) {
  reports_[validator] = report;
  const std::optional<Epoch> governing_epoch = find_quorum_value(committee, reports_, &BridgeReport::governing_epoch);
  if (!governing_epoch) return;
  is_connected_ = true;
  while (sets_.size() > 1 && std::next(sets_.begin())->first <= *governing_epoch) sets_.erase(sets_.begin());

  const uint64_t stored_count = std::min(
      tree_.get_leaf_count(), find_quorum_value(committee, reports_, &BridgeReport::stored_withdrawal_count).value());
  const uint64_t evictable_count = stored_count - std::min(stored_count, evicted_.get_leaf_count());
  if (evictable_count >= 2 * eviction_count) evict_withdrawals(evictable_count - eviction_count);
}

BridgeView BridgeLedger::make_view(uint64_t first_withdrawal_index) const {
  BridgeView view{.inflow_micro_usd = inflow_micro_usd_,
                  .withdrawal_count = tree_.get_leaf_count(),
                  .withdrawal_root = tree_.get_root(),
                  .evicted_withdrawals = evicted_,
                  .sets = sets_,
                  .reports = reports_};
  if (first_withdrawal_index >= evicted_.get_leaf_count() && first_withdrawal_index < view.withdrawal_count) {
    const auto rest = std::span(withdrawals_).subspan(first_withdrawal_index - evicted_.get_leaf_count());
    const auto page = rest.first(std::min(rest.size(), max_bridge_page_count));
    view.withdrawals.assign(page.begin(), page.end());
  }
  return view;
}

}  // namespace tuvalo::execution
