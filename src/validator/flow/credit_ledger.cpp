#include "flow/credit_ledger.hpp"

#include <cmath>

namespace tuvalo::flow {
namespace {

using protocol::AccountId;

// Usage decays exponentially, so a steady rate gives a usage of that rate times this, and so much may come at once.
constexpr double usage_decay_seconds = 0.5;
constexpr double work_per_usd_second = 40;
constexpr double max_work_per_second = 400'000;
constexpr double cancel_quota_factor = 2;
// New actions are expected to cost what the account's last ones did, but together at most this many times the work of
// one of its blocks. Otherwise a few expensive actions would set the price of thousands of cheap ones.
constexpr double max_surcharge_factor = 2;

// For each account that has 1 USD, and for `floor_grace_blocks` after that. A cascade leaves thousands without any
// collateral, and they must still cancel.
constexpr uint64_t floor_grace_blocks = 12'000;
constexpr Quota floor_quota{.per_second = 2, .burst = 20};
// For the whole committee. Verifying a burst of 2,000 delayed one result by 60 ms on a small cluster.
constexpr Quota shared_quota{.per_second = 500, .burst = 600};
constexpr int64_t registration_burst = 2'400;
// One bundle takes no more of it, so that its debt leaves the registrations' part.
constexpr int64_t max_shared_token_count = shared_quota.burst / 2;

// The fair shares add up to this part of what the chain has recently done.
constexpr double fair_ratio = 0.75;
// Equal shares per USD add up to at least this part of Grant::proven_orders_per_second.
constexpr double min_proven_share_ratio = 0.4;
constexpr Duration fair_share_interval = 100ms;

// An account's carried orders, which decay slowly, may reach this part of its quota.
constexpr double carried_quota_ratio = 0.08;
constexpr double debt_decay_seconds = 10;
// Validators come under pressure at different times. Until its own ingress does, an account above its fair share still
// gets promises, as long as no more than this part of the share is held or was carried.
constexpr double promise_grace_ratio = 0.25;
// Once a quarter of the promise limit is held, an account may hold a multiple of what is still free (Choudhury and
// Hahne's dynamic threshold). It is in proportion to collateral, so splitting an account gains nothing.
constexpr double max_hold_factor = 4;
constexpr double max_hold_collateral_usd = 100'000;

double compute_quota(double collateral_usd) {
  return std::min(work_per_usd_second * collateral_usd, max_work_per_second) * usage_decay_seconds;
}

double convert_to_usd(protocol::Money amount) {
  return static_cast<double>(amount.value) / protocol::micro_usd_per_usd;
}

ActionKind classify_action(const protocol::Action& action, const protocol::PublicKey& signer) {
  const auto* account_action = std::get_if<protocol::AccountAction>(&action.body);
  if (account_action == nullptr) return ActionKind::registration;
  if (protocol::is_revocation(account_action->operation) &&
      crypto::derive_account_id(signer) == account_action->account)
    return ActionKind::revocation;
  return protocol::lowers_risk(account_action->operation) ? ActionKind::cancel : ActionKind::order;
}

}  // namespace

ActionKind classify_bundle(std::span<const protocol::BundledAction> actions, const protocol::PublicKey& signer) {
  if (actions.size() == 1) return classify_action(actions.front().action, signer);
  const auto is_order = [&](const auto& bundled) {
    return classify_action(bundled.action, signer) == ActionKind::order;
  };
  return std::ranges::any_of(actions, is_order) ? ActionKind::order : ActionKind::cancel;
}

void CreditLedger::Account::decay(Instant now) {
  if (now == update_time) return;
  const double elapsed_seconds = std::chrono::duration<double>(now - std::exchange(update_time, now)).count();
  const double usage_factor = std::exp(-elapsed_seconds / usage_decay_seconds);
  usage *= usage_factor;
  cancel_usage *= usage_factor;
  const double debt_factor = std::exp(-elapsed_seconds / debt_decay_seconds);
  prepaid_work *= debt_factor;
  carried_count *= debt_factor;
}

double CreditLedger::Account::estimate_work(int64_t action_count) const {
  const auto count = static_cast<double>(action_count);
  return std::min(work_per_action * count, count + surcharge_limit);
}

void CreditLedger::Account::prepay(int64_t action_count, ActionKind kind) {
  const double work = estimate_work(action_count);
  surcharge_limit = std::clamp(surcharge_limit + static_cast<double>(action_count) - work, 0.0, surcharge_limit);
  usage += work;
  if (kind == ActionKind::cancel) cancel_usage += work;
  prepaid_work += work;
}

// Half of a bundle must fit. Usage then swings evenly about the quota, so bundles get no higher rate than single
// orders.
bool CreditLedger::Account::is_within_quota(ActionKind kind, int64_t order_count) const {
  return usage + estimate_work(held_count) + static_cast<double>(order_count + 1) / 2 <=
         compute_quota(collateral_usd) * (kind == ActionKind::cancel ? cancel_quota_factor : 1);
}

CreditLedger::Account CreditLedger::load_account(Instant now, const AccountId& id) const {
  if (const auto active = account_indexes_.find(id); active != account_indexes_.end()) {
    Account account = accounts_[active->second].second;
    account.decay(now);
    return account;
  }
  const auto funded = collateral_.find(id);
  if (funded == collateral_.end()) return {.update_time = now};
  return {.collateral_usd = funded->second.usd, .update_time = now};
}

CreditLedger::Account& CreditLedger::edit_account(Instant now, const AccountId& id) {
  const auto entry = account_indexes_.find(id);
  if (entry == account_indexes_.end()) return store_account(id, load_account(now, id));
  Account& account = accounts_[entry->second].second;
  account.decay(now);
  return account;
}

CreditLedger::Account& CreditLedger::store_account(const AccountId& id, const Account& account) {
  const auto [entry, is_new] = account_indexes_.try_emplace(id, accounts_.size());
  if (is_new) return accounts_.emplace_back(id, account).second;
  return accounts_[entry->second].second = account;
}

void CreditLedger::Collateral::set_amount(protocol::Money amount, protocol::Height new_height) {
  usd = convert_to_usd(amount);
  height = new_height;
  floor_end_height = usd >= 1 ? UINT64_MAX : std::min(floor_end_height, height.value + floor_grace_blocks);
}

bool CreditLedger::has_floor(const AccountId& id) const {
  const auto found = collateral_.find(id);
  return found != collateral_.end() && height_.value < found->second.floor_end_height;
}

void CreditLedger::load_collateral(protocol::Height height,
                                   std::span<const execution::AccountActivity> funded_accounts) {
  erase_if(collateral_, [height](const auto& entry) { return entry.second.height <= height; });
  for (const execution::AccountActivity& funded : funded_accounts) {
    // The state does not say when an account lost its collateral, so its grace period starts anew.
    const auto [entry, is_new] = collateral_.try_emplace(funded.account, Collateral{.floor_end_height = UINT64_MAX});
    if (is_new) entry->second.set_amount(funded.collateral, height);
  }
  for (auto& [id, account] : accounts_) {
    const auto funded = collateral_.find(id);
    account.collateral_usd = funded != collateral_.end() ? funded->second.usd : 0;
  }
}

void CreditLedger::charge_block(Instant now, protocol::Height height,
                                std::span<const execution::AccountActivity> activities) {
  height_ = std::max(height_, height);
  for (const auto& [id, collateral, action_count, work] : activities) {
    // Keys cost nothing, so one that never had collateral must take no memory.
    if (collateral.value == 0 && !collateral_.contains(id)) continue;
    Collateral& known = collateral_[id];
    if (known.height <= height) known.set_amount(collateral, height);
    if (work == 0 && !account_indexes_.contains(id)) continue;

    Account& account = edit_account(now, id);
    account.collateral_usd = known.usd;
    const double prepaid_work = std::min<double>(account.prepaid_work, work);
    account.prepaid_work -= prepaid_work;
    account.usage += work - prepaid_work;
    account.cancel_usage += work - prepaid_work;
    if (action_count == 0) continue;
    account.surcharge_limit = std::max(account.surcharge_limit, max_surcharge_factor * work);
    const double work_per_action = static_cast<double>(work) / action_count;
    account.work_per_action = std::min(work_per_action, std::exchange(account.last_work_per_action, work_per_action));
  }
}

bool CreditLedger::has_shared_allowance(Instant now, ActionKind kind, int64_t order_count) const {
  if (kind != ActionKind::registration && order_count > 1 &&
      order_count * static_cast<int64_t>(grant_.lane_count) > max_shared_token_count)
    return false;
  const int64_t burst = kind == ActionKind::registration ? registration_burst : shared_quota.burst;
  return !shared_allowance_.is_empty({shared_quota.per_second, burst}, now);
}

// Each validator spends only its own part, because an order with a bad signature appears in no result.
void CreditLedger::take_shared_allowance(Instant now, const Account& account, int64_t order_count) {
  const auto token_count = static_cast<int64_t>(account.work_per_action * static_cast<double>(grant_.lane_count));
  shared_allowance_.take(shared_quota, now, std::min(token_count * order_count, max_shared_token_count));
}

// The limit rises from that of excess actions at the account's share to that of fair ones at no usage, with the square
// of the distance. An account that hovers just below its share therefore leaves the room between the two to quieter
// ones.
bool CreditLedger::has_lane_credit(ActionKind kind, double share_ratio) const {
  const bool is_cancel = kind == ActionKind::cancel;
  const double distance = 1 - std::min(share_ratio, 1.0);
  const auto get_room = [this](Priority priority) {
    return static_cast<double>(grant_.admission_limits.at(static_cast<size_t>(priority)) - admitted_count_);
  };
  return std::lerp(get_room(is_cancel ? Priority::excess_cancel : Priority::excess_order),
                   get_room(is_cancel ? Priority::fair_cancel : Priority::fair_order), distance * distance) > 0;
}

// Weighted max-min fairness: the level at which the loads, each cut to that usage per USD, sum to `fair_ratio` of their
// total. The sum is concave in the level, so Newton's method approaches it from below.
double CreditLedger::compute_fair_usage_per_usd(Instant now) {
  constexpr int max_iteration_count = 16;
  constexpr double tolerance = 0.01;
  std::vector<std::pair<double, double>> loads;  // and each one's derivative by the level
  double target_load = 0;
  double total_collateral_usd = 0;
  for (auto& [id, account] : accounts_) {
    account.decay(now);
    if (account.work_per_action == 0) continue;
    // Every stage but execution costs the same for each order.
    const double load_per_work = grant_.bottleneck == Stage::execution ? 1 : 1 / account.work_per_action;
    loads.emplace_back(account.usage * load_per_work, account.collateral_usd * load_per_work);
    target_load += fair_ratio * loads.back().first;
    total_collateral_usd += account.collateral_usd;
  }
  if (target_load == 0) return compute_quota(1);
  // Usage in other lanes is known only from results, which a surge or a stall delays. The accounts that are known here
  // must not be blamed for the backlog.
  double level = min_proven_share_ratio * grant_.proven_orders_per_second * usage_decay_seconds /
                 std::max(total_collateral_usd, 1.0);
  for (int iteration = 0; iteration < max_iteration_count; ++iteration) {
    double missing_load = target_load;
    double total_slope = 0;
    for (const auto& [load, slope] : loads) {
      missing_load -= std::min(load, slope * level);
      if (slope * level < load) total_slope += slope;
    }
    if (missing_load <= tolerance * target_load) break;
    if (total_slope == 0) return compute_quota(1);
    level += missing_load / total_slope;
  }
  return level;
}

double CreditLedger::get_fair_share(Instant now, const Account& account) {
  if (now >= fair_share_expiry_time_) {
    fair_usage_per_usd_ = compute_fair_usage_per_usd(now);
    fair_share_expiry_time_ = now + fair_share_interval;
  }
  return fair_usage_per_usd_ * account.collateral_usd;
}

// An account's cancels have the first claim on its share.
double CreditLedger::compute_share_ratio(Instant now, const Account& account, ActionKind kind) {
  const double usage = kind == ActionKind::cancel ? account.cancel_usage : account.usage;
  const double share = get_fair_share(now, account);
  return share > 0 ? (usage + account.estimate_work(account.held_count)) / share : 1;
}

// A stolen key can use up every other limit of its account, so revocations have one of their own.
bool CreditLedger::admit_revocation(Instant now, const AccountId& id, int64_t order_count) {
  if (!is_funded(id) || !has_lane_credit(ActionKind::cancel, 0)) return false;
  TokenBucket& revocations = edit_account(now, id).revocations;
  if (revocations.is_empty(floor_quota, now)) return false;
  revocations.take(floor_quota, now);
  admitted_count_ += order_count;
  return true;
}

std::optional<Denial> CreditLedger::admit_action(Instant now, const AccountId& id, ActionKind kind,
                                                 int64_t order_count) {
  if (kind == ActionKind::revocation) {
    if (admit_revocation(now, id, order_count)) return std::nullopt;
    kind = ActionKind::cancel;
  }
  Account account = load_account(now, id);
  const bool is_past_quota = !account.is_within_quota(kind, order_count);
  const bool is_shared = is_past_quota && (!has_floor(id) || account.floor.is_empty(floor_quota, now));
  if (is_shared && !has_shared_allowance(now, kind, order_count)) return Denial::quota;
  if (!has_lane_credit(kind, 1)) {
    const double ratio = is_shared && kind == ActionKind::registration ? 0 : compute_share_ratio(now, account, kind);
    if (!has_lane_credit(kind, ratio)) return Denial::capacity;
  }
  // A registration is one action, whatever its slot count.
  if (is_shared) take_shared_allowance(now, account, kind == ActionKind::registration ? 1 : order_count);
  if (is_past_quota && !is_shared) account.floor.take(floor_quota, now, order_count);
  account.prepay(order_count, kind);
  store_account(id, account);
  admitted_count_ += order_count;
  return std::nullopt;
}

bool CreditLedger::is_rationed(Instant now, const AccountId& id) {
  return grant_.bottleneck && compute_share_ratio(now, load_account(now, id), ActionKind::order) >= 1;
}

bool CreditLedger::can_hold_promise(const Account& account) const {
  if (account.carried_count >= 1 + carried_quota_ratio * compute_quota(account.collateral_usd)) return false;
  const int64_t limit = std::min(grant_.promise_limit, max_held_promise_count);
  const double factor = max_hold_factor * std::min(account.collateral_usd / max_hold_collateral_usd, 1.0);
  return held_count_ < limit / 4 ||
         static_cast<double>(account.held_count + 1) <= factor * static_cast<double>(limit - held_count_);
}

// The account is charged by its ingress, or when the order is carried or executed. Until then it counts as held.
std::optional<Denial> CreditLedger::hold_promise(Instant now, const AccountId& id, ActionKind kind,
                                                 int64_t order_count) {
  Account account = load_account(now, id);
  // Its ingress has another part of the shared allowance, and the block would wait for an order that it refused.
  if (!account.is_within_quota(kind, order_count)) return Denial::quota;
  if (grant_.bottleneck) {
    const bool has_grace = account.carried_count + static_cast<double>(account.held_count) <
                           promise_grace_ratio * get_fair_share(now, account) / account.work_per_action;
    if (!has_lane_credit(kind, 0) || !(has_grace || compute_share_ratio(now, account, ActionKind::order) < 1))
      return Denial::capacity;
  }
  if (!can_hold_promise(account)) return Denial::capacity;
  account.held_count += order_count;
  store_account(id, account);
  held_count_ += order_count;
  return std::nullopt;
}

std::optional<Denial> CreditLedger::hold_forwarded_promise(Instant now, const AccountId& id, int64_t order_count) {
  Account& ingress = edit_account(now, id);
  ingress.collateral_usd = max_hold_collateral_usd;
  ingress.work_per_action = 0;  // The traders' accounts pay for the work.
  if (!can_hold_promise(ingress)) return Denial::capacity;
  ingress.held_count += order_count;
  held_count_ += order_count;
  return std::nullopt;
}

void CreditLedger::release_promises(Instant now, const AccountId& id, int64_t order_count, bool is_carried) {
  Account& account = edit_account(now, id);
  account.held_count -= order_count;
  held_count_ -= order_count;
  if (!is_carried) return;
  account.carried_count += static_cast<double>(order_count);
  account.prepay(order_count, ActionKind::cancel);
}

bool CreditLedger::forget_idle_accounts(Instant now) {
  constexpr double negligible_count = 0.1;
  constexpr size_t max_check_count = 1'024;
  if (unchecked_count_ == 0) unchecked_count_ = accounts_.size();
  for (size_t count = 0; count < max_check_count && unchecked_count_ > 0; ++count) {
    auto& [id, account] = accounts_[--unchecked_count_];
    account.decay(now);
    const bool is_floor_full = !account.floor.is_empty({floor_quota.per_second, 1}, now);
    if (!is_floor_full || account.held_count != 0 || std::max(account.usage, account.carried_count) >= negligible_count)
      continue;
    account_indexes_.at(accounts_.back().first) = unchecked_count_;
    account_indexes_.erase(id);
    accounts_[unchecked_count_] = accounts_.back();
    accounts_.pop_back();
  }
  return unchecked_count_ == 0;
}

}  // namespace tuvalo::flow
