#include "protocol/committee.hpp"

#include <set>

#include "protocol/limits.hpp"

namespace tuvalo::protocol {
namespace {

constexpr uint64_t max_total_stake = uint64_t{1} << 60;
constexpr size_t leader_cycle_rounds_per_validator = 64;

// Smooth weighted round robin: each round, every validator gains its stake in credit and the richest pays the total.
std::vector<ValidatorIndex> build_leader_cycle(const std::vector<ValidatorInfo>& validators, Stake total_stake) {
  std::vector<int64_t> credits(validators.size());
  std::vector<ValidatorIndex> leaders(leader_cycle_rounds_per_validator * validators.size());
  for (ValidatorIndex& leader : leaders) {
    for (size_t i = 0; i < validators.size(); ++i) credits[i] += static_cast<int64_t>(validators[i].stake.value);
    const auto richest = std::ranges::max_element(credits);
    *richest -= static_cast<int64_t>(total_stake.value);
    leader = validators[richest - credits.begin()].index;
  }
  return leaders;
}

}  // namespace

void EpochInfo::encode_to(Encoder& encoder) const {
  encoder.write(epoch, validators, keys ? version : ProtocolVersion{0});
  if (keys) encoder.write(*keys);
}

void EpochInfo::decode_from(Decoder& decoder) {
  decoder.read(epoch, validators, version);
  keys = version == 0 ? std::nullopt : std::optional(decoder.read<crypto::EpochPublicKeys>());
}

Result<CommitteePtr> Committee::create(const ChainId& chain_id, EpochInfo info) {
  const auto& validators = info.validators;
  if (validators.empty() || validators.size() > max_validator_count) {
    return make_error("validator count {} is outside 1 to {}", validators.size(), max_validator_count);
  }
  Stake total_stake;
  std::set<FixedBytes<32>> keys;
  for (size_t i = 0; i < validators.size(); ++i) {
    const ValidatorInfo& validator = validators[i];
    if (i > 0 && validator.index <= validators[i - 1].index) {
      return make_error("validator index {} is not in ascending order", validator.index);
    }
    if (validator.stake.value > max_total_stake - total_stake.value) {
      return make_error("stake {} of validator {} takes the total past 2^60", validator.stake, validator.index);
    }
    if (!keys.insert(validator.consensus_key).second) {
      return make_error("validator {} repeats a consensus key", validator.index);
    }
    total_stake += validator.stake;
  }
  if (total_stake.value == 0) return make_error("the total stake is zero");
  return CommitteePtr(new Committee(chain_id, std::move(info), total_stake));
}

Committee::Committee(const ChainId& chain_id, EpochInfo info, Stake total_stake)
    : chain_id_(chain_id),
      info_(std::move(info)),
      total_stake_(total_stake),
      leaders_(build_leader_cycle(info_.validators, total_stake)) {}

const ValidatorInfo* Committee::find_validator(ValidatorIndex index) const {
  const auto& validators = info_.validators;
  if (index < validators.size() && validators[index].index == index) return &validators[index];
  const auto found = std::ranges::lower_bound(validators, index, {}, &ValidatorInfo::index);
  return found != validators.end() && found->index == index ? &*found : nullptr;
}

Stake Committee::get_stake(ValidatorIndex index) const {
  const ValidatorInfo* validator = find_validator(index);
  return validator != nullptr ? validator->stake : Stake();
}

bool Committee::is_reached(Threshold threshold, Stake stake) const {
  return 3 * stake.value > (threshold == Threshold::quorum ? 2 : 1) * total_stake_.value;
}

}  // namespace tuvalo::protocol
