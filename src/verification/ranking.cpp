#include "verification/ranking.hpp"

namespace tuvalo::verification {
namespace {

using Ring = std::vector<const protocol::ValidatorInfo*>;

// Alternates large and small stakes, so that every run has about the same length and every validator the same load.
Ring interleave_by_stake(Ring validators) {
  std::ranges::stable_sort(validators, {}, &protocol::ValidatorInfo::stake);
  Ring ring;
  for (size_t i = 0; i < validators.size(); ++i) {
    ring.push_back(validators[i % 2 == 0 ? validators.size() - 1 - i / 2 : i / 2]);
  }
  return ring;
}

Ring build_ring(const protocol::Committee& committee, const std::vector<protocol::ValidatorIndex>& unavailable) {
  Ring all;
  Ring available;
  protocol::Stake available_stake;
  for (const protocol::ValidatorInfo& validator : committee.get_validators()) {
    all.push_back(&validator);
    if (std::ranges::count(unavailable, validator.index) > 0) continue;
    available.push_back(&validator);
    available_stake += validator.stake;
  }
  return interleave_by_stake(committee.is_reached(protocol::Threshold::quorum, available_stake) ? available : all);
}

}  // namespace

Ranking::Ranking(const protocol::Committee& committee, protocol::ValidatorIndex own_index,
                 const std::vector<protocol::ValidatorIndex>& unavailable) {
  const Ring ring = build_ring(committee, unavailable);
  const size_t size = ring.size();
  const size_t own_position = std::ranges::find(ring, own_index, &protocol::ValidatorInfo::index) - ring.begin();
  size_t total_checker_count = 0;
  for (size_t start = 0; start < size; ++start) {
    size_t checker_count = 0;
    for (protocol::Stake stake; !committee.is_reached(protocol::Threshold::one_honest, stake); ++checker_count) {
      stake += ring[(start + checker_count) % size]->stake;
    }
    const size_t own_rank = own_position == size ? size : (own_position + size - start) % size;
    steps_.push_back(own_rank < checker_count ? 0 : own_rank - checker_count + 1);
    total_checker_count += checker_count;
  }
  mean_share_ = static_cast<double>(total_checker_count) / static_cast<double>(size * size);
}

size_t Ranking::get_step(const protocol::Hash& digest) const {
  return steps_[Decoder(digest).read<uint32_t>() % steps_.size()];
}

}  // namespace tuvalo::verification
