#include "execution/deposit_tracker.hpp"

#include "execution/members.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

constexpr uint64_t page_id_count = 256;

// The checksum and its extension.
std::array<uint32_t, 2> compute_checksums(const Deposit& deposit) {
  return std::bit_cast<std::array<uint32_t, 2>>(
      crypto::truncate_bytes<sizeof(uint64_t)>(crypto::hash_encoded("tuvalo/deposit", deposit)));
}

// Returns nothing if `pages` lacks `id`.
std::optional<bool> matches_checksum(const auto& pages, uint64_t id, uint32_t checksum) {
  const auto page = pages.find(id / page_id_count);
  if (page == pages.end()) return std::nullopt;
  const auto entry = page->second.find(id % page_id_count);
  return entry != page->second.end() ? std::optional(entry->second == checksum) : std::nullopt;
}

}  // namespace

bool DepositTracker::advance_sequence(const PublicKey& attester, uint64_t sequence) {
  uint64_t& last_sequence = last_sequences[attester];
  if (sequence <= last_sequence) return false;
  last_sequence = sequence;
  return true;
}

bool DepositTracker::add_attestation(const Committee& committee, ValidatorIndex validator, const Deposit& deposit) {
  if (is_credited(deposit.id)) return false;
  remove_other_attestations(validator, deposit);
  if (deposit.is_retraction()) return false;
  uint32_t& open_count = open_counts_[validator];
  if (open_count >= max_open_attestation_count && !attesters_.contains(deposit)) return false;
  auto& attesters = attesters_[deposit];
  if (std::ranges::count(attesters, validator) == 0) {
    attesters.push_back(validator);
    ++open_count;
  }

  // A repeated attestation counts again, because stakes may have changed.
  Stake stake;
  for (const ValidatorIndex attester : attesters) stake += committee.get_stake(attester);
  if (!committee.is_reached(Threshold::quorum, stake)) return false;

  for (auto entry = attesters_.lower_bound(Deposit{deposit.id});
       entry != attesters_.end() && entry->first.id == deposit.id;) {
    for (const ValidatorIndex attester : entry->second) --open_counts_[attester];
    entry = attesters_.erase(entry);
  }
  credited_ids_.insert(deposit.id);

  checksum_pages_[deposit.id / page_id_count][deposit.id % page_id_count] = compute_checksums(deposit)[0];
  return true;
}

void DepositTracker::extend_checksum(const Deposit& deposit) {
  extension_pages_[deposit.id / page_id_count][deposit.id % page_id_count] = compute_checksums(deposit)[1];
}

void DepositTracker::remove_other_attestations(ValidatorIndex validator, const Deposit& kept) {
  for (auto entry = attesters_.lower_bound(Deposit{kept.id});
       entry != attesters_.end() && entry->first.id == kept.id;) {
    if (entry->first != kept && std::erase(entry->second, validator) > 0) --open_counts_[validator];
    entry = entry->second.empty() ? attesters_.erase(entry) : std::next(entry);
  }
}

std::optional<bool> DepositTracker::matches_credited(const Deposit& deposit) const {
  const auto [checksum, extension] = compute_checksums(deposit);
  if (matches_checksum(extension_pages_, deposit.id, extension) == false) return false;
  return matches_checksum(checksum_pages_, deposit.id, checksum);
}

bool DepositTracker::has_open_attestation(ValidatorIndex validator, uint64_t id) const {
  for (auto entry = attesters_.lower_bound(Deposit{id}); entry != attesters_.end() && entry->first.id == id; ++entry) {
    if (std::ranges::count(entry->second, validator) > 0) return true;
  }
  return false;
}

void DepositTracker::remove_non_members(const Committee& committee) {
  const auto is_non_member = [&](const auto& entry) { return committee.find_validator(entry.first) == nullptr; };
  for (const auto& count : open_counts_) {
    if (!is_non_member(count) || count.second == 0) continue;
    for (auto& [deposit, attesters] : attesters_) std::erase(attesters, count.first);
    std::erase_if(attesters_, [](const auto& entry) { return entry.second.empty(); });
  }
  std::erase_if(open_counts_, is_non_member);
  // By the time that a key can return, the epoch keys of its records are out of use.
  std::erase_if(last_sequences, [&](const auto& entry) { return !find_member(committee, entry.first); });
}

}  // namespace tuvalo::execution
