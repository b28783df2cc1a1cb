#include "verification/ranking.hpp"

namespace tuvalo::verification {
namespace {

using Ring = std::vector<const protocol::ValidatorInfo*>;

// Alternates large and small stakes, so that every run has about the same length and every validator the same load.
Ring interleave_by_stake(const std::vector<protocol::ValidatorInfo>& members) {
  Ring validators;
  for (const protocol::ValidatorInfo& member : members) validators.push_back(&member);
  std::ranges::stable_sort(validators, {}, &protocol::ValidatorInfo::stake);
  Ring ring;
  for (size_t i = 0; i < validators.size(); ++i) {
    ring.push_back(validators[i % 2 == 0 ? validators.size() - 1 - i / 2 : i / 2]);
  }
  return ring;
}

}  // namespace

Ranking::Ranking(const protocol::Committee& committee, protocol::ValidatorIndex own_index,
                 const std::vector<protocol::ValidatorIndex>& unavailable) {
  const Ring ring = interleave_by_stake(committee.get_validators());
  protocol::Stake available_stake = committee.get_total_stake();
  for (const protocol::ValidatorIndex index : unavailable) available_stake -= committee.get_stake(index);
  const bool skips_unavailable = committee.is_reached(protocol::Threshold::quorum, available_stake);

  // Unavailable validators keep their positions, so validators that disagree about one differ only in the runs near it.
  size_t total_checker_count = 0;
  for (size_t start = 0; start < ring.size(); ++start) {
    protocol::Stake stake;
    size_t step = 0;
    size_t own_step = ring.size();
    for (size_t offset = 0; offset < ring.size(); ++offset) {
      const protocol::ValidatorInfo& validator = *ring[(start + offset) % ring.size()];
      if (skips_unavailable && std::ranges::count(unavailable, validator.index) > 0) continue;
      ++(committee.is_reached(protocol::Threshold::one_honest, stake) ? step : total_checker_count);
      stake += validator.stake;
      if (validator.index == own_index) own_step = step;
    }
    steps_.push_back(own_step);
  }
  const size_t available_count = ring.size() - (skips_unavailable ? unavailable.size() : 0);
  mean_share_ = static_cast<double>(total_checker_count) / static_cast<double>(ring.size() * available_count);
}

size_t Ranking::get_step(const protocol::Hash& digest) const {
  return steps_[Decoder(digest).read<uint32_t>() % steps_.size()];
}

}  // namespace tuvalo::verification
