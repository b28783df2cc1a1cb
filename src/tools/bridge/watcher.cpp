#include "bridge/watcher.hpp"

#include <spdlog/spdlog.h>

#include <thread>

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
constexpr Duration max_answer_age = 1s;
constexpr size_t max_peer_page_bytes = size_t{1} << 20;
constexpr size_t max_peer_retry_count = 50;
constexpr Duration peer_retry_interval = 100ms;

// A process whose EVM node has stalled would miss a forged checkpoint.
Result<> check_head_age(const ContractState& contract, uint64_t now_s) {
  const uint64_t max_age_s = std::max(max_head_age_s, contract.summary.dispute_s / 4);
  if (now_s <= contract.head.time_s + max_age_s) return {};
  return make_error("the EVM node's latest block is more than {} s old", max_age_s);
}

// `view` has the statuses of the deposits from `first_index`. An uncredited one is owed too, and so backs nothing. So
// is a conflicting one until it is final and raises the alarm itself, because finality may outlast the dispute period.
uint64_t compute_deficit(const ContractState& contract, size_t first_index, const BridgeView& view) {
  unsigned __int128 owed = view.inflow_micro_usd;
  for (size_t index = first_index; index < first_index + view.deposit_statuses.size(); ++index) {
    const DepositStatus status = view.deposit_statuses[index - first_index];
    if (status == DepositStatus::uncredited ||
        (status == DepositStatus::conflicting && index >= contract.final_deposit_count))
      owed += contract.history.deposits[index].amount.value;
  }
  owed -= std::min<decltype(owed)>(owed, contract.summary.balance_micro_usd);
  owed -= std::min<decltype(owed)>(owed, contract.history.total_paid_micro_usd);
  return static_cast<uint64_t>(std::min<decltype(owed)>(owed, UINT64_MAX));
}

// Waits while the peer's rate limit refuses the request.
Result<std::string> fetch_peer_page(net::HttpClient& client, uint64_t first_index) {
  for (size_t retry_count = 0;; ++retry_count) {
    net::HttpResponse response = TUVALO_TRY(client.get(fmt::format("/v1/raw/withdrawals?from={}", first_index)));
    if (response.status != 429 || retry_count == max_peer_retry_count) return get_body(std::move(response));
    std::this_thread::sleep_for(peer_retry_interval);
  }
}

// Returns the authorizations that extend `tree` to `evicted`.
Result<std::vector<WithdrawalAuthorization>> fetch_from_peer(const std::string& url, crypto::MerkleAccumulator tree,
                                                             const crypto::MerkleAccumulator& evicted) {
  net::HttpClient client(url, {.max_body_bytes = max_peer_page_bytes});
  std::vector<WithdrawalAuthorization> fetched;
  while (tree.get_leaf_count() < evicted.get_leaf_count()) {
    const uint64_t missing_count = evicted.get_leaf_count() - tree.get_leaf_count();
    const std::string body = TUVALO_TRY(fetch_peer_page(client, tree.get_leaf_count()));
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

// The validator's next answer replaces a damaged file.
Watcher::Watcher(SharedState& shared, ValidatorClient validator) : shared_(shared), validator_(std::move(validator)) {
  const Result<Membership> stored = read_membership(shared_.config.data_directory);
  shared_.report_outcome("membership", stored.map([](const Membership&) {}));
  const std::lock_guard lock(shared_.mutex);
  shared_.membership = stored_membership_ = stored.value_or(Membership());
}

Result<> Watcher::poll() {
  std::unique_lock lock(shared_.mutex);
  const ContractStatePtr contract = shared_.latest_contract;
  lock.unlock();
  if (!contract) return {};
  const uint64_t now_s = net::SystemClock().get_wall_time_ms() / 1000;
  shared_.report_outcome("evm_head", check_head_age(*contract, now_s));
  const Result<ValidatorState> state = compare_chains(contract);
  lock.lock();
  validator_state_ = state.value_or(ValidatorState::unreachable);
  answer_time_ = steady_clock::now();
  lock.unlock();
  update_verdict();
  if (!state) return tl::unexpected(state.error());
  return is_view_current_ ? Result<>() : make_error("it is catching up, or is not in the validator set");
}

// What the validator has shown stays true while it does not answer, so relaying and traders' reads go on.
void Watcher::update_verdict() {
  const std::lock_guard lock(shared_.mutex);
  Observations& observations = shared_.observations;
  if (!shared_.latest_contract) return;
  const ContractState& contract = *(observations.contract = shared_.latest_contract);
  observations.conflicting_deposit_id.reset();
  if (conflict_ && conflict_->first >= contract.history.earlier_generations_deposit_count)
    observations.conflicting_deposit_id = conflict_->second;
  const bool is_contract_current = !shared_.problems.contains("evm") && net::SystemClock().get_wall_time_ms() / 1000 <=
                                                                            contract.head.time_s + max_head_age_s;
  ValidatorState validator_state = validator_state_;
  if (steady_clock::now() - answer_time_ > max_answer_age) validator_state = ValidatorState::unreachable;
  if (has_resigned()) validator_state = ValidatorState::resigned;
  const auto [alarm, hold_reason] =
      detector_.judge_observations(observations, validator_state, is_contract_current, steady_clock::now());
  if (std::exchange(observations.alarm, alarm) != alarm && alarm) spdlog::error("locking the contract: {}", *alarm);
  if (!std::exchange(observations.hold_reason, hold_reason) && hold_reason)
    spdlog::warn("holding the contract: {}", *hold_reason);
}

Result<ValidatorState> Watcher::compare_chains(const ContractStatePtr& contract) {
  if (std::exchange(scan_number_, contract->scan_number) != contract->scan_number) {
    credited_count_ = attested_count_ = 0;
    last_conflict_index_.reset();
  }
  Observations& observations = shared_.observations;
  const size_t first_index = credited_count_;
  const BridgeView view = TUVALO_TRY(fetch_view(std::span(contract->history.deposits).subspan(first_index)));
  is_view_current_ = view.is_current;
  if (view.chain_id != contract->summary.identity.chain_id) {
    return make_error("the contract is for the chain {}, but the validator runs {}",
                      to_hex(contract->summary.identity.chain_id), to_hex(view.chain_id));
  }
  shared_.report_outcome("deposits", attest_deposits(*contract, first_index, view));
  const crypto::SigningKey* member_key = find_member_key(view);
  update_membership(view, member_key != nullptr);
  shared_.report_outcome("consensus_key", member_key != nullptr
                                              ? Result<>()
                                              : make_error("the chain's newest set has none of this process's keys"));
  if (!TUVALO_TRY(store_withdrawals(view))) return ValidatorState::unreachable;

  const std::lock_guard lock(shared_.mutex);
  if (!observations.contract) observations.contract = contract;
  observations.has_validator_state = true;
  conflict_.reset();
  if (last_conflict_index_)
    conflict_.emplace(*last_conflict_index_, contract->history.deposits.at(*last_conflict_index_).id);
  observations.withdrawal_count = std::max(observations.withdrawal_count, view.withdrawal_count);
  observations.sets.insert(view.sets.begin(), view.sets.end());
  observations.deficit_micro_usd = compute_deficit(*contract, first_index, view);
  if (member_key == nullptr) return ValidatorState::behind;
  if (view.is_current) prepare_report(*contract, view, *member_key);
  return view.is_current && view.is_live ? ValidatorState::live : ValidatorState::behind;
}

// A deposit that a later page shows as uncredited was so in the first view too, so no amount is counted twice.
Result<BridgeView> Watcher::fetch_view(std::span<const protocol::Deposit> deposits) {
  const auto copy_page = [&](size_t first_index) {
    const auto page =
        deposits.subspan(first_index, std::min(deposits.size() - first_index, execution::max_bridge_page_count));
    return std::vector(page.begin(), page.end());
  };
  BridgeView view = TUVALO_TRY(validator_.fetch_view(
      {shared_.observations.log.get_count(), copy_page(0), std::exchange(report_, std::nullopt)}));
  std::vector<DepositStatus>& statuses = view.deposit_statuses;
  while (view.is_current && statuses.size() < deposits.size()) {
    const BridgeView later = TUVALO_TRY(validator_.fetch_view({view.withdrawal_count, copy_page(statuses.size())}));
    statuses.insert(statuses.end(), later.deposit_statuses.begin(), later.deposit_statuses.end());
  }
  return view;
}

void Watcher::update_membership(const BridgeView& view, bool is_member) {
  Membership membership = shared_.membership;
  for (const auto& [validator, report] : view.reports)
    membership.peer_urls.try_emplace(validator, report.url, "").first->second.second = report.url;
  // A validator that has lost its disk shows itself as a member again, but executes no new blocks.
  if (is_member && view.is_current && view.is_live) membership.resigned_key.reset();
  for (const crypto::SigningKey& own : shared_.consensus_keys) {
    if (!is_member && std::ranges::count(view.resigned_keys, own.get_public_key()) > 0)
      membership.resigned_key = own.get_public_key();
  }
  if (membership != stored_membership_) {
    const Result<> written = write_membership(shared_.config.data_directory, membership);
    if (written) stored_membership_ = membership;
    shared_.report_outcome("membership", written);
  }
  const std::lock_guard lock(shared_.mutex);
  shared_.membership = std::move(membership);
}

// The file may be from an earlier validator of the same operator, with other keys.
bool Watcher::has_resigned() const {
  return std::ranges::any_of(shared_.consensus_keys, [&](const crypto::SigningKey& own) {
    return shared_.membership.resigned_key == own.get_public_key();
  });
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
  size_t attested_count = attested_count_;
  for (size_t index = first_index; index < end_index; ++index) {
    const DepositStatus status = view.deposit_statuses[index - first_index];
    if (status == DepositStatus::conflicting) last_conflict_index_ = std::max(last_conflict_index_.value_or(0), index);
    if (status != DepositStatus::uncredited) {
      if (credited_count_ == index) ++credited_count_;
    } else if ((index >= attested_count_ || is_repetition) && due.size() < execution::max_bridge_page_count) {
      due.push_back(contract.history.deposits[index]);
      attested_count = std::max(attested_count, index + 1);
    }
  }
  if (due.empty() || !view.is_current) return {};
  TUVALO_TRY(validator_.attest_deposits(due));
  attested_count_ = attested_count;
  if (is_repetition) attestation_repeat_time_ = steady_clock::now() + attestation_repeat_interval;
  return {};
}

Result<bool> Watcher::store_withdrawals(const BridgeView& view) {
  WithdrawalLog& log = shared_.observations.log;
  if (log.get_count() < view.evicted_withdrawals.get_leaf_count()) {
    TUVALO_TRY(fetch_evicted_withdrawals(view.evicted_withdrawals));
    return false;
  }
  const std::lock_guard lock(shared_.mutex);
  TUVALO_TRY(log.append(view.withdrawals));
  if (log.get_count() < view.withdrawal_count) return false;
  if (log.compute_root(view.withdrawal_count) == view.withdrawal_root) return true;
  TUVALO_TRY(discard_withdrawals());
  return make_error("the stored withdrawals do not match the chain's root, and are fetched again");
}

Result<> Watcher::discard_withdrawals() {
  Observations& observations = shared_.observations;
  observations.has_validator_state = false;
  observations.withdrawal_count = 0;
  return observations.log.discard();
}

Result<> Watcher::fetch_evicted_withdrawals(const crypto::MerkleAccumulator& evicted) {
  WithdrawalLog& log = shared_.observations.log;
  std::string cause = "no other bridge process has reported its URL";
  for (const std::string& url : shared_.list_peer_urls()) {
    auto fetched = fetch_from_peer(url, log.get_tree(), evicted);
    // The chain has no root of the stored prefix, which may be the damaged part.
    const bool is_replacement = !fetched && log.get_count() > 0;
    if (is_replacement) fetched = fetch_from_peer(url, {}, evicted);
    if (fetched) {
      const std::lock_guard lock(shared_.mutex);
      if (is_replacement) TUVALO_TRY(discard_withdrawals());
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
    const auto& [validator, known] = entry;
    return validator == view.validator_index && known.url == report.url &&
           known.governing_epoch == report.governing_epoch &&
           known.stored_withdrawal_count + execution::BridgeLedger::eviction_count > report.stored_withdrawal_count &&
           known.height + max_report_age_blocks > report.height;
  });
  if (is_known) return;
  report_ = protocol::sign_record(view.chain_id, report, key);
  report_repeat_time_ = steady_clock::now() + report_repeat_interval;
}

}  // namespace tuvalo::bridge
