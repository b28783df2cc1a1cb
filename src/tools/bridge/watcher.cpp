#include "bridge/watcher.hpp"

#include <spdlog/spdlog.h>

#include "net/system_clock.hpp"

namespace tuvalo::bridge {

using execution::BridgeView;
using execution::DepositStatus;
using protocol::WithdrawalAuthorization;
using std::chrono::steady_clock;

namespace {

// A validator that loses its disk loses its queue of deposits.
constexpr Duration attestation_repeat_interval = 2s;
constexpr Duration report_repeat_interval = 1s;
// A report makes the chain count again, which a change of stakes alone does not.
constexpr uint64_t max_report_age_blocks = 12'000;
// An EVM node with an older head may lack deposits that the chain has rightly credited.
constexpr uint64_t max_head_age_s = 30;
constexpr size_t max_peer_page_bytes = size_t{1} << 20;

// `deposits` are those of the request that `view` answers. The uncredited ones are owed too, and so back nothing.
uint64_t compute_deficit(const ContractState& contract, std::span<const protocol::Deposit> deposits,
                         const BridgeView& view) {
  unsigned __int128 owed = view.inflow_micro_usd;
  for (size_t index = 0; index < deposits.size(); ++index) {
    if (view.deposit_statuses[index] == DepositStatus::uncredited) owed += deposits[index].amount.value;
  }
  owed -= std::min<decltype(owed)>(owed, contract.summary.balance_micro_usd);
  owed -= std::min<decltype(owed)>(owed, contract.history.total_paid_micro_usd);
  return static_cast<uint64_t>(std::min<decltype(owed)>(owed, UINT64_MAX));
}

// Returns the authorizations that extend `tree` to `evicted`.
Result<std::vector<WithdrawalAuthorization>> fetch_from_peer(const std::string& url, crypto::MerkleAccumulator tree,
                                                             const crypto::MerkleAccumulator& evicted) {
  net::HttpClient client(url, {.max_body_bytes = max_peer_page_bytes});
  std::vector<WithdrawalAuthorization> fetched;
  while (tree.get_leaf_count() < evicted.get_leaf_count()) {
    const uint64_t missing_count = evicted.get_leaf_count() - tree.get_leaf_count();
    const std::string body =
        TUVALO_TRY(get_body(client.get(fmt::format("/v1/raw/withdrawals?from={}", tree.get_leaf_count()))));
    const auto page = TUVALO_TRY(decode<std::vector<WithdrawalAuthorization>>(to_bytes(body)));
    if (page.size() < std::min<uint64_t>(missing_count, execution::max_bridge_page_count))
      return make_error("it lacks withdrawal {}", tree.get_leaf_count() + page.size());
    for (const WithdrawalAuthorization& entry : std::span(page).first(std::min<uint64_t>(page.size(), missing_count))) {
      tree.append(protocol::compute_hash(entry));
      fetched.push_back(entry);
    }
  }
  if (tree != evicted) return make_error("its withdrawals do not extend this process's to the chain's root");
  return fetched;
}

}  // namespace

Result<> Watcher::poll() {
  std::unique_lock lock(shared_.mutex);
  const ContractStatePtr contract = shared_.latest_contract;
  const bool has_evm_problem = shared_.problems.contains("evm");
  lock.unlock();
  if (!contract) return {};
  const uint64_t now_s = net::SystemClock().get_wall_time_ms() / 1000;
  const Result<bool> is_current =
      compare_chains(contract, !has_evm_problem && now_s <= contract->head.time_s + max_head_age_s);
  if (is_current) return *is_current ? Result<>() : make_error("it is catching up, or is not in the validator set");
  detector_.reset();
  // What the validator has shown stays true, so relaying and traders' reads go on. An alarm ends with its generation.
  lock.lock();
  Observations& observations = shared_.observations;
  if (observations.contract) {
    if (observations.contract->history.generation != contract->history.generation) observations.alarm.reset();
    observations.contract = contract;
  }
  return tl::unexpected(is_current.error());
}

Result<bool> Watcher::compare_chains(const ContractStatePtr& contract, bool is_contract_current) {
  if (std::exchange(scan_number_, contract->scan_number) != contract->scan_number) {
    credited_count_ = attested_count_ = 0;
    last_conflict_index_.reset();
  }
  Observations& observations = shared_.observations;
  const size_t first_index = credited_count_;
  const auto unsettled = std::span(contract->history.deposits).subspan(first_index);
  const auto deposits = unsettled.first(std::min(unsettled.size(), execution::max_bridge_page_count));
  const BridgeView view = TUVALO_TRY(validator_.fetch_view(
      {observations.log.get_count(), {deposits.begin(), deposits.end()}, std::exchange(report_, std::nullopt)}));
  if (view.chain_id != contract->summary.identity.chain_id) {
    return make_error("the contract is for the chain {}, but the validator runs {}",
                      to_hex(contract->summary.identity.chain_id), to_hex(view.chain_id));
  }
  shared_.report_outcome("deposits", attest_deposits(*contract, first_index, view));
  {
    const std::lock_guard lock(shared_.mutex);
    for (const auto& [validator, report] : view.reports)
      shared_.peer_urls.try_emplace(validator, report.url, "").first->second.second = report.url;
  }
  if (!TUVALO_TRY(store_withdrawals(view))) return view.is_current;

  const std::lock_guard lock(shared_.mutex);
  observations.contract = contract;
  observations.withdrawal_count = std::max(observations.withdrawal_count, view.withdrawal_count);
  observations.sets.insert(view.sets.begin(), view.sets.end());
  observations.deficit_micro_usd = compute_deficit(*contract, deposits, view);
  observations.conflicting_deposit_id.reset();
  if (last_conflict_index_ >= contract->history.earlier_generations_deposit_count)
    observations.conflicting_deposit_id = contract->history.deposits.at(*last_conflict_index_).id;
  // Only the executed state tells membership: a thief can forge the proof of an epoch that lacks this validator.
  const crypto::SigningKey* member_key = find_member_key(view);
  const ValidatorState state = member_key == nullptr ? ValidatorState::outside_set
                               : view.is_current     ? ValidatorState::current
                                                     : ValidatorState::catching_up;
  const auto alarm = detector_.find_alarm(observations, state, is_contract_current, steady_clock::now());
  if (std::exchange(observations.alarm, alarm) != alarm && alarm) spdlog::error("locking the contract: {}", *alarm);
  if (state == ValidatorState::current) prepare_report(*contract, view, *member_key);
  return view.is_current;
}

const crypto::SigningKey* Watcher::find_member_key(const BridgeView& view) const {
  const BridgeSet& members = view.sets.rbegin()->second;
  const auto key = std::ranges::find_if(shared_.consensus_keys, [&](const crypto::SigningKey& own) {
    return std::ranges::count(members, own.get_public_key(), &execution::BridgeMember::consensus_key) > 0;
  });
  return key != shared_.consensus_keys.end() ? &*key : nullptr;
}

// The deposits that are not final have a status too, but are neither attested nor judged.
Result<> Watcher::attest_deposits(const ContractState& contract, size_t first_index, const BridgeView& view) {
  const bool is_repetition = steady_clock::now() >= attestation_repeat_time_;
  const size_t end_index = std::min(first_index + view.deposit_statuses.size(), contract.final_deposit_count);
  std::vector<protocol::Deposit> due;
  for (size_t index = first_index; index < end_index; ++index) {
    const DepositStatus status = view.deposit_statuses[index - first_index];
    if (status == DepositStatus::conflicting) last_conflict_index_ = std::max(last_conflict_index_.value_or(0), index);
    if (status != DepositStatus::uncredited) {
      if (credited_count_ == index) ++credited_count_;
    } else if (index >= attested_count_ || is_repetition) {
      due.push_back(contract.history.deposits[index]);
    }
  }
  if (due.empty() || !view.is_current) return {};
  TUVALO_TRY(validator_.attest_deposits(due));
  attested_count_ = end_index;
  attestation_repeat_time_ = steady_clock::now() + attestation_repeat_interval;
  return {};
}

Result<bool> Watcher::store_withdrawals(const BridgeView& view) {
  Observations& observations = shared_.observations;
  WithdrawalLog& log = observations.log;
  if (log.get_count() < view.evicted_withdrawals.get_leaf_count()) {
    TUVALO_TRY(fetch_evicted_withdrawals(view.evicted_withdrawals));
    return false;
  }
  const std::lock_guard lock(shared_.mutex);
  TUVALO_TRY(log.append(view.withdrawals));
  if (log.get_count() < view.withdrawal_count) return false;
  if (log.compute_root(view.withdrawal_count) == view.withdrawal_root) return true;
  observations.contract.reset();
  observations.withdrawal_count = 0;
  TUVALO_TRY(log.discard());
  return make_error("the stored withdrawals do not match the chain's root, and are fetched again");
}

Result<> Watcher::fetch_evicted_withdrawals(const crypto::MerkleAccumulator& evicted) {
  WithdrawalLog& log = shared_.observations.log;
  std::string cause = "no other bridge process has reported its URL";
  for (const std::string& url : shared_.list_peer_urls()) {
    const auto fetched = fetch_from_peer(url, log.get_tree(), evicted);
    if (fetched) {
      const std::lock_guard lock(shared_.mutex);
      return log.append(*fetched);
    }
    cause = fmt::format("{}: {}", url, fetched.error().message);
  }
  return make_error("cannot fetch withdrawals {} to {}, which the chain has evicted: {}", log.get_count(),
                    evicted.get_leaf_count() - 1, cause);
}

void Watcher::prepare_report(const ContractState& contract, const BridgeView& view, const crypto::SigningKey& key) {
  if (!contract.final_governing_set || steady_clock::now() < report_repeat_time_) return;
  const auto& [epoch, set] = *contract.final_governing_set;
  const protocol::BridgeReport report{view.height,
                                      shared_.observations.is_genuine(epoch, set.members) ? epoch : Epoch(),
                                      view.withdrawal_count, shared_.config.public_url};
  const bool is_known = std::ranges::any_of(view.reports, [&](const auto& entry) {
    const protocol::BridgeReport& known = entry.second;
    return known.url == report.url && known.governing_epoch == report.governing_epoch &&
           known.stored_withdrawal_count + execution::BridgeLedger::eviction_count > report.stored_withdrawal_count &&
           known.height + max_report_age_blocks > report.height;
  });
  if (is_known) return;
  report_ = protocol::sign_record(view.chain_id, report, key);
  report_repeat_time_ = steady_clock::now() + report_repeat_interval;
}

}  // namespace tuvalo::bridge
