#include "execution/deposit_attester.hpp"

#include <spdlog/spdlog.h>

#include "block_io/deposit_seal.hpp"
#include "execution/members.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

constexpr uint64_t min_retry_blocks = 40;
constexpr uint64_t max_retry_blocks = 1'280;
constexpr uint64_t sequences_per_height = 1'024;
// Bounds the time that one poll takes from execution.
constexpr size_t max_examined_count = 4 * max_attestation_deposit_count;

// By id. A retraction is replaced by the request's deposit with its id.
Result<std::map<uint64_t, Deposit>> merge_request(const DepositRequest& request) {
  std::map<uint64_t, Deposit> merged;
  for (const Deposit& deposit : request.deposits) {
    TUVALO_TRY(validate_deposit(deposit));
    if (merged.try_emplace(deposit.id, deposit).first->second != deposit) {
      return make_error("deposit {} appears twice with different contents", deposit.id);
    }
  }
  for (const uint64_t id : request.retracted_ids) merged.try_emplace(id, Deposit{id});
  return merged;
}

}  // namespace

Result<DepositQueueStatus> DepositAttester::apply_request(const DepositRequest& request, const State* state) {
  if (state != nullptr) discard_credited(*state);
  const std::set<uint64_t> retracted_ids(request.retracted_ids.begin(), request.retracted_ids.end());
  const std::map<uint64_t, Deposit> merged = TUVALO_TRY(merge_request(request));
  std::vector<Deposit> changes;
  std::vector<uint64_t> unverified_ids;
  size_t queued_count = entries_.size();
  for (const auto& [id, deposit] : merged) {
    const auto queued = entries_.find(id);
    if (state != nullptr && state->is_deposit_credited(id)) {
      if (deposit.is_retraction()) return make_error("deposit {} is already credited and cannot be retracted", id);
      const std::optional<bool> is_match = state->matches_credited(deposit);
      const bool may_match =
          deposit.target != DepositTarget::account || state->may_have_deposited(deposit.account, deposit.amount);
      if (!is_match.value_or(may_match)) return make_error("deposit {} is already credited with other contents", id);
      if (!is_match.has_value()) unverified_ids.push_back(id);
    } else if (queued == entries_.end()) {
      ++queued_count;
      changes.push_back(deposit);
    } else if (queued->second.deposit != deposit) {
      if (!retracted_ids.contains(id) && !queued->second.deposit.is_retraction()) {
        return make_error("deposit {} is already queued with other contents; to correct it, list it in retracted_ids",
                          id);
      }
      changes.push_back(deposit);
    }
  }
  if (queued_count > std::max(max_queued_deposit_count, entries_.size())) {
    return make_error("the limit of {} queued deposits is reached", max_queued_deposit_count);
  }
  const bool is_refused = !unverified_ids.empty();
  if (!is_refused) std::ranges::for_each(changes, std::bind_front(&DepositAttester::add_entry, this));
  DepositQueueStatus status = get_status();
  status.unverified_ids = std::move(unverified_ids);
  status.is_refused = is_refused;
  return status;
}

void DepositAttester::add_entry(const Deposit& deposit) {
  Entry& entry = entries_[deposit.id];
  schedule_.erase({entry.due_height, deposit.id});
  entry = {deposit, min_retry_blocks};
  schedule_.emplace(entry.due_height, deposit.id);
}

void DepositAttester::discard_credited(const State& state) {
  if (!std::exchange(has_unchecked_entries_, false)) return;
  std::erase_if(entries_, [&](const auto& item) {
    const auto& [id, entry] = item;
    if (!state.is_deposit_credited(id) || !check_finished(entry, state)) return false;
    schedule_.erase({entry.due_height, id});
    return true;
  });
}

DepositQueueStatus DepositAttester::get_status() const {
  DepositQueueStatus status{entries_.size()};
  std::ranges::transform(conflicting_deposits_, std::back_inserter(status.conflicting_ids), &Deposit::id);
  return status;
}

DepositRequest DepositAttester::list_queue() const {
  DepositRequest queue;
  const auto add_deposit = [&](const Deposit& deposit) {
    deposit.is_retraction() ? queue.retracted_ids.push_back(deposit.id) : queue.deposits.push_back(deposit);
  };
  for (const auto& [id, entry] : entries_) add_deposit(entry.deposit);
  for (const Deposit& deposit : conflicting_deposits_) {
    if (!entries_.contains(deposit.id)) add_deposit(deposit);
  }
  return queue;
}

Result<> DepositAttester::restore_queue(const DepositRequest& queue) {
  const std::map<uint64_t, Deposit> merged = TUVALO_TRY(merge_request(queue));
  for (const auto& [id, deposit] : merged) add_entry(deposit);
  has_unchecked_entries_ = true;
  return {};
}

void DepositAttester::set_key(const crypto::SigningKey& consensus_key) {
  key_ = consensus_key;
  schedule_.clear();
  for (auto& [id, entry] : entries_) {
    entry = {entry.deposit, min_retry_blocks};
    schedule_.emplace(entry.due_height, id);
  }
}

bool DepositAttester::check_finished(const Entry& entry, const State& state) {
  const Deposit& deposit = entry.deposit;
  if (state.is_deposit_credited(deposit.id)) {
    if (state.matches_credited(deposit).value_or(!deposit.is_retraction())) return true;
    spdlog::error("a quorum credited deposit {} with other contents than this validator was given", deposit.id);
    std::erase_if(conflicting_deposits_, [&](const Deposit& other) { return other.id == deposit.id; });
    conflicting_deposits_.push_back(deposit);
    if (conflicting_deposits_.size() > max_conflicting_id_count) conflicting_deposits_.pop_front();
    return true;
  }
  // A retraction is sent at least once, because the attestation may still be in the lane.
  if (!deposit.is_retraction() || entry.due_height == Height()) return false;
  const auto member = find_member(*state.get_committee(), key_.get_public_key());
  return !member || !state.has_open_attestation(*member, deposit.id);
}

std::optional<Bytes> DepositAttester::poll_attestation(const State& state, const KeyRing& keys) {
  const EpochKeyPtr key = keys.find_key(state.get_cursor().epoch);
  if (!key) return std::nullopt;
  const Height height = state.get_height();
  std::vector<Deposit> deposits;
  for (size_t count = 0; count < max_examined_count && deposits.size() < max_attestation_deposit_count; ++count) {
    if (schedule_.empty() || schedule_.begin()->first > height) break;
    const uint64_t id = schedule_.extract(schedule_.begin()).value().second;
    Entry& entry = entries_.at(id);
    if (check_finished(entry, state)) {
      entries_.erase(id);
      continue;
    }
    deposits.push_back(entry.deposit);
    entry.due_height = height + entry.retry_blocks;
    schedule_.emplace(entry.due_height, id);
    entry.retry_blocks = std::min(2 * entry.retry_blocks, max_retry_blocks);
  }
  if (deposits.empty()) return std::nullopt;
  // The height keeps the sequence ascending across restarts.

  sequence_ = std::max(sequence_ + 1, height.value * sequences_per_height);

  return sign_record(state.get_chain_id(), seal_deposits(*key, key_.get_public_key(), deposits, random_, sequence_),
                     key_);
}

}  // namespace tuvalo::execution
