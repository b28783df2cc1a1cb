#include "bridge/watcher.hpp"

#include <spdlog/spdlog.h>

#include <thread>

#include "bridge/stored_file.hpp"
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
// A head may be this old, or a quarter of the dispute period if that is more.
constexpr uint64_t max_head_age_s = 30;
constexpr const char* timers_file_name = "timers";
// A restart loses at most this much of a timer.
constexpr Duration timer_resolution = 250ms;
// Added to the id of a deposit that the chain has credited with other contents. No contract gets that many deposits.
constexpr uint64_t displaced_id_offset = uint64_t{1} << 40;
constexpr Duration max_answer_age = 1s;
constexpr size_t max_peer_page_bytes = size_t{1} << 20;
constexpr size_t max_peer_retry_count = 50;
constexpr Duration peer_retry_interval = 100ms;
constexpr Duration skipped_retry_interval = 10s;

uint64_t get_unix_time_s() { return net::SystemClock().get_wall_time_ms() / 1000; }

// A process whose EVM node has stalled would miss a forged checkpoint.
Result<> check_head_age(const ContractState& contract) {
  const uint64_t max_age_s = std::max(max_head_age_s, contract.summary.dispute_s / 4);
  if (get_unix_time_s() <= contract.head.time_s + max_age_s) return {};
  return make_error("the EVM node's latest block is more than {} s old", max_age_s);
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
  const auto times = read_stored_value<SuspicionTimes>(shared_.config.data_directory / timers_file_name);
  if (!times) spdlog::warn("the timers start at 0: {}", times.error().message);
  const std::lock_guard lock(shared_.mutex);
  shared_.membership = stored_membership_ = stored.value_or(Membership());
  detector_ = AlarmDetector(stored_times_ = times.value_or(SuspicionTimes()));
}

Result<> Watcher::store_timers() {
  std::unique_lock lock(shared_.mutex);
  SuspicionTimes times = detector_.get_times(timer_resolution);
  lock.unlock();
  if (times == stored_times_) return {};
  TUVALO_TRY(write_stored_bytes(shared_.config.data_directory / timers_file_name, encode(times)));
  stored_times_ = std::move(times);
  return {};
}

Result<> Watcher::poll() {
  std::unique_lock lock(shared_.mutex);
  const ContractStatePtr contract = shared_.latest_contract;
  lock.unlock();
  if (!contract) return {};
  shared_.report_outcome("evm_head", check_head_age(*contract));
  const Result<ValidatorState> state = compare_chains(contract);
  lock.lock();
  validator_state_ = state.value_or(ValidatorState::unreachable);
  answer_time_ = steady_clock::now();
  lock.unlock();
  update_verdict();
  if (!state) return tl::unexpected(state.error());
  return is_view_current_ ? Result<>() : make_error("it is catching up, or is not in the validator set");
}

void Watcher::update_deficit(const ContractState& contract) {
  const Deficit deficit = deficit_tracker_.compute_deficit(contract);
  shared_.observations.deficit_micro_usd = deficit.amount_micro_usd;
  shared_.observations.deficit_cause = deficit.cause;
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
  observations.removed_deposit_id = contract.removed_deposits.empty() ? std::nullopt : removed_deposit_id_;
  update_deficit(contract);
  const bool is_contract_current = check_head_age(contract).has_value();
  ValidatorState validator_state = validator_state_;
  if (steady_clock::now() - answer_time_ > max_answer_age) validator_state = ValidatorState::unreachable;
  observations.is_validator_live = validator_state == ValidatorState::live;
  if (!observations.is_validator_live && has_resigned()) validator_state = ValidatorState::resigned;
  const auto [alarm, hold_reason] =
      detector_.judge_observations(observations, validator_state, is_contract_current, steady_clock::now());
  if (std::exchange(observations.alarm, alarm) != alarm && alarm) spdlog::error("locking the contract: {}", *alarm);
  if (!std::exchange(observations.hold_reason, hold_reason) && hold_reason)
    spdlog::warn("holding the contract: {}", *hold_reason);
}

Result<ValidatorState> Watcher::compare_chains(const ContractStatePtr& contract) {
  if (std::exchange(scan_number_, contract->scan_number) != contract->scan_number) {
    credited_count_ = attested_count_ = matched_conflict_count_ = 0;
    conflict_indexes_.clear();
    displaced_deposits_.clear();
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
  const std::optional<uint64_t> removed_deposit_id = TUVALO_TRY(find_credited_id(contract->removed_deposits));
  const std::vector<protocol::Deposit> displaced_deposits = TUVALO_TRY(attest_displaced_deposits(*contract));

  const std::lock_guard lock(shared_.mutex);
  if (!observations.contract) observations.contract = contract;
  observations.has_validator_state = true;
  conflict_.reset();
  if (const auto last = conflict_indexes_.rbegin(); last != conflict_indexes_.rend())
    conflict_.emplace(*last, contract->history.deposits.at(*last).id);
  observations.withdrawal_count = std::max(observations.withdrawal_count, view.withdrawal_count);
  observations.sets.insert(view.sets.begin(), view.sets.end());
  removed_deposit_id_ = removed_deposit_id;
  deficit_tracker_.record_view(*contract, first_index, view, get_unix_time_s());
  for (const protocol::Deposit& deposit : displaced_deposits) deficit_tracker_.add_displaced_deposit(deposit);
  update_deficit(*contract);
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

Result<std::optional<uint64_t>> Watcher::find_credited_id(const std::vector<protocol::Deposit>& deposits) {
  if (deposits.empty()) return std::nullopt;
  const std::vector<DepositStatus> statuses = TUVALO_TRY(fetch_view(deposits)).deposit_statuses;
  const auto credited = std::ranges::find(statuses, DepositStatus::credited);
  return credited != statuses.end() ? std::optional(deposits[credited - statuses.begin()].id) : std::nullopt;
}

// A reorganization may only have changed the order of deposits, each of which is then credited under another's id.
Result<> Watcher::find_displaced_deposits(const ContractState& contract) {
  std::vector<protocol::Deposit> candidates;  // one for each conflicting id whose credit is not matched yet
  candidates.reserve(conflict_indexes_.size());
  for (const size_t index : conflict_indexes_) candidates.push_back(contract.history.deposits.at(index));
  std::vector<protocol::Deposit> displaced;
  for (const size_t index : conflict_indexes_) {
    const protocol::Deposit& deposit = contract.history.deposits[index];
    for (protocol::Deposit& candidate : candidates)
      candidate = {candidate.id, deposit.target, deposit.account, deposit.amount};
    if (const std::optional<uint64_t> id = TUVALO_TRY(find_credited_id(candidates))) {
      candidates.erase(std::ranges::find(candidates, *id, &protocol::Deposit::id));
    } else {
      displaced.emplace_back(deposit).id += displaced_id_offset;
    }
  }
  displaced_deposits_ = std::move(displaced);
  matched_conflict_count_ = conflict_indexes_.size();
  return {};
}

// They are attested only after a recovery, because until then the other credit of the id is an alarm. The operators of
// a contract of release 0.6.0 may have repaid them by hand.
Result<std::vector<protocol::Deposit>> Watcher::attest_displaced_deposits(const ContractState& contract) {
  std::vector<protocol::Deposit> uncredited;
  if (conflict_indexes_.empty() || contract.summary.dispute_blocks == 0) return uncredited;
  if (matched_conflict_count_ != conflict_indexes_.size() && is_view_current_)
    TUVALO_TRY(find_displaced_deposits(contract));
  const BridgeView view = TUVALO_TRY(fetch_view(displaced_deposits_));
  for (size_t index = 0; index < view.deposit_statuses.size(); ++index) {
    if (view.deposit_statuses[index] == DepositStatus::uncredited) uncredited.push_back(displaced_deposits_[index]);
  }
  const bool is_recovered = *conflict_indexes_.rbegin() < contract.history.earlier_generations_deposit_count;
  if (is_recovered && view.is_current && !uncredited.empty() && steady_clock::now() >= displaced_repeat_time_) {
    const auto page = std::span(uncredited).first(std::min(uncredited.size(), execution::max_bridge_page_count));
    shared_.report_outcome("displaced_deposits", validator_.attest_deposits(page));
    displaced_repeat_time_ = steady_clock::now() + attestation_repeat_interval;
  }
  return uncredited;
}

void Watcher::update_membership(const BridgeView& view, bool is_member) {
  Membership membership = shared_.membership;
  for (const auto& [validator, report] : view.reports)
    membership.peer_urls.try_emplace(validator, report.url, "").first->second.second = report.url;
  // A validator that has lost its disk shows itself as a member again, but executes no new blocks.
  if (is_member && view.is_current && view.is_live) membership.resigned_key.reset();
  for (const crypto::SigningKey& own : shared_.consensus_keys) {
    if (std::ranges::count(view.resigned_keys, own.get_public_key()) > 0)
      membership.resigned_key = own.get_public_key();
  }
  if (membership != stored_membership_ || !has_membership_file(shared_.config.data_directory)) {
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
    if (status == DepositStatus::conflicting) conflict_indexes_.insert(index);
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
    const Result<> fetched = fetch_evicted_withdrawals(view.evicted_withdrawals);
    if (!fetched && ++fetch_failure_count_ < max_fetch_failure_count) return tl::unexpected(fetched.error());
    fetch_failure_count_ = 0;
    if (fetched) return false;
    const std::lock_guard lock(shared_.mutex);
    shared_.observations.has_validator_state = false;
    shared_.observations.withdrawal_count = 0;
    TUVALO_TRY(log.skip_leaves(view.evicted_withdrawals));
    return false;
  }
  shared_.report_outcome("withdrawals", fetch_skipped_withdrawals());
  const std::lock_guard lock(shared_.mutex);
  TUVALO_TRY(log.append(view.withdrawals));
  if (log.get_count() < view.withdrawal_count || view.withdrawal_count < log.get_first_index()) return false;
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

Result<> Watcher::fetch_skipped_withdrawals() {
  WithdrawalLog& log = shared_.observations.log;
  if (log.get_first_index() == 0) return {};
  if (!skipped_withdrawals_.valid() && steady_clock::now() >= skipped_retry_time_) {
    skipped_withdrawals_ =
        std::async(std::launch::async, [urls = shared_.list_peer_urls(), skipped = log.get_skipped_tree()] {
          for (const std::string& url : urls) {
            if (auto fetched = fetch_from_peer(url, {}, skipped)) return std::move(*fetched);
          }
          return std::vector<WithdrawalAuthorization>();
        });
  }
  if (skipped_withdrawals_.valid() && skipped_withdrawals_.wait_for(0s) == std::future_status::ready) {
    skipped_retry_time_ = steady_clock::now() + skipped_retry_interval;
    if (std::vector<WithdrawalAuthorization> fetched = skipped_withdrawals_.get(); !fetched.empty()) {
      const std::lock_guard lock(shared_.mutex);
      return log.fill_skipped_leaves(std::move(fetched));
    }
  }
  return make_error("no bridge has the first {} withdrawals; restore the file `withdrawals` of any",
                    log.get_first_index());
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
