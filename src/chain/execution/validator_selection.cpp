#include "execution/validator_selection.hpp"

#include <map>
#include <set>

#include "protocol/limits.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

struct Member {
  ValidatorInfo info;
  bool is_ready = false;
};
using Members = std::map<ValidatorIndex, Member>;

struct Tally {
  unsigned __int128 ready = 0;
  unsigned __int128 total = 0;
};

Tally count_stake(const Members& members) {
  Tally tally;
  for (const auto& [index, member] : members) {
    tally.total += member.info.stake.value;
    if (member.is_ready) tally.ready += member.info.stake.value;
  }
  return tally;
}

bool has_distinct_keys(const Members& members) {
  std::set<PublicKey> keys;
  for (const auto& [index, member] : members) keys.insert(member.info.consensus_key);
  return keys.size() == members.size();
}

// Replaces or removes one member, unless that endangers the quorum. Returns whether it did.
bool try_change(Members& members, ValidatorIndex index, const std::optional<Member>& member) {
  Members changed = members;
  changed.erase(index);
  if (member) changed.emplace(index, *member);
  if (changed.empty() || changed.size() > max_validator_count || !has_distinct_keys(changed)) return false;
  const Tally before = count_stake(members);
  const Tally after = count_stake(changed);
  const bool has_quorum = 3 * after.ready > 2 * after.total;
  const bool is_improvement = after.ready * before.total > before.ready * after.total;
  if (!has_quorum && !is_improvement) return false;
  members = std::move(changed);
  return true;
}

// Whether another member would hold a third of the stake without `leaver`.
bool concentrates_stake(Members members, ValidatorIndex leaver) {
  members.erase(leaver);
  const Tally tally = count_stake(members);
  return std::ranges::any_of(members, [&](const auto& entry) {
    return 3 * entry.second.info.stake.value >= static_cast<uint64_t>(tally.total);
  });
}

void update_stake(Members& members, const ValidatorInfo& requested) {
  Member member = members.at(requested.index);
  if (member.info.stake.value == 0 && !member.is_ready) return;
  const uint64_t others = static_cast<uint64_t>(count_stake(members).total) - member.info.stake.value;
  const Stake below_third(others == 0 ? 0 : (others - 1) / 2);
  const Stake stake = std::min(requested.stake, std::max(member.info.stake, below_third));
  if (std::exchange(member.info.stake, stake) != stake) try_change(members, requested.index, member);
}

// Applies every decrease before any increase, so that an increase is capped against the final stakes of the others.
void update_stakes(Members& members, std::span<const ValidatorInfo> requests) {
  for (const bool is_increase : {false, true}) {
    for (const ValidatorInfo& requested : requests) {
      const auto member = members.find(requested.index);
      if (member != members.end() && (requested.stake > member->second.info.stake) == is_increase)
        update_stake(members, requested);
    }
  }
}

void update_descriptor(Members& members, ValidatorInfo requested) {
  Member& member = members.at(requested.index);
  member.info.name = requested.name;
  requested.stake = member.info.stake;
  if (requested == member.info) return;
  const ValidatorIndex index = requested.index;
  try_change(members, index, Member{std::move(requested)});
}

}  // namespace

std::vector<ValidatorInfo> select_validators(const SelectionInput& input) {
  Members members;
  for (const ValidatorInfo& member : input.current) {
    members[member.index] = {member, std::ranges::count(input.present, member.index) > 0};
    members[member.index].info.legacy_tls_key = {};
  }
  const bool has_stakeless_entry = std::ranges::any_of(
      input.requested, [&](const ValidatorInfo& requested) { return !members.contains(requested.index); });
  for (const ValidatorInfo& member : input.current) {
    if (std::ranges::count(input.requested, member.index, &ValidatorInfo::index) > 0) continue;
    // It waits for one epoch only, so a newcomer that never starts cannot hold it back.
    const bool awaits_replacement = has_stakeless_entry && std::ranges::count(input.leaving, member.index) > 0 &&
                                    concentrates_stake(members, member.index);
    if (!awaits_replacement) try_change(members, member.index, std::nullopt);
  }
  update_stakes(members, input.requested);
  std::vector<ValidatorInfo> newcomers;
  for (const ValidatorInfo& requested : input.requested) {
    if (!members.contains(requested.index)) {
      newcomers.push_back(requested);
      continue;
    }
    update_descriptor(members, requested);
  }
  for (ValidatorInfo& newcomer : newcomers) {
    newcomer.stake = Stake();
    try_change(members, newcomer.index, Member{newcomer});
  }
  std::vector<ValidatorInfo> validators;
  for (auto& [index, member] : members) validators.push_back(std::move(member.info));
  return validators;
}

}  // namespace tuvalo::execution
