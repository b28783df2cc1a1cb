// Which validators check a batch. The validators form a ring, the batch's digest picks a starting point, and the
// shortest run from there with more than a third of stake checks first. Agreement on this affects only speed.
#pragma once

#include "protocol/committee.hpp"

namespace tuvalo::verification {

class Ranking {
 public:
  // `unavailable` validators are skipped, unless the rest would be no quorum.
  Ranking(const protocol::Committee& committee, protocol::ValidatorIndex own_index,
          const std::vector<protocol::ValidatorIndex>& unavailable);

  // 0 if this validator checks the batch at once; otherwise its position among those that step in.
  size_t get_step(const protocol::Hash& digest) const;
  // The share of all batches that the average validator in the ring checks at once.
  double get_mean_share() const { return mean_share_; }

 private:
  std::vector<size_t> steps_;  // by starting point
  double mean_share_ = 1;
};

}  // namespace tuvalo::verification
