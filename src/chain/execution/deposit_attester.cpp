#include "execution/deposit_attester.hpp"

#include "execution/deposit_seal.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

constexpr uint64_t min_retry_blocks = 40;
constexpr uint64_t max_retry_blocks = 1'280;
// Bounds the time that one poll takes from execution.
constexpr size_t max_examined_count = 4 * max_attestation_deposit_count;

}  // namespace

Result<> DepositAttester::add_deposits(std::span<const Deposit> deposits) {
  std::map<uint64_t, Entry> added;
  for (const Deposit& deposit : deposits) {
    TUVALO_TRY(validate_deposit(deposit));
    const auto queued = entries_.find(deposit.id);
    const Entry& entry = queued != entries_.end()
                             ? queued->second
                             : added.try_emplace(deposit.id, Entry{deposit, min_retry_blocks}).first->second;
    if (entry.deposit != deposit) return make_error("deposit {} is already queued with other contents", deposit.id);
  }
  if (entries_.size() + added.size() > max_queued_deposit_count) {
    return make_error("the limit of {} queued deposits is reached", max_queued_deposit_count);
  }
  for (const auto& [id, entry] : added) schedule_.emplace(Height(), id);
  entries_.merge(added);
  return {};
}

std::optional<Bytes> DepositAttester::poll_attestation(const State& state, const KeyRing& keys) {
  const EpochKeyPtr key = keys.find_key(state.get_cursor().epoch);
  if (!key) return std::nullopt;
  const Height height = state.get_height();
  std::vector<Deposit> deposits;
  for (size_t count = 0; count < max_examined_count && deposits.size() < max_attestation_deposit_count; ++count) {
    if (schedule_.empty() || schedule_.begin()->first > height) break;
    const uint64_t id = schedule_.extract(schedule_.begin()).value().second;
    if (state.is_deposit_credited(id)) {
      entries_.erase(id);
      continue;
    }
    Entry& entry = entries_.at(id);
    deposits.push_back(entry.deposit);
    schedule_.emplace(height + entry.retry_blocks, id);
    entry.retry_blocks = std::min(2 * entry.retry_blocks, max_retry_blocks);
  }
  if (deposits.empty()) return std::nullopt;
  return sign_record(state.get_chain_id(), seal_deposits(*key, key_.get_public_key(), deposits, random_), key_);
}

}  // namespace tuvalo::execution
