// Which validators check a batch. Its digest picks one of a fixed set of rank lists of the validators, and the shortest
// prefix with more than a third of stake checks first. Agreement on this affects only speed.
#pragma once

#include <boost/container/flat_set.hpp>

#include "protocol/committee.hpp"

namespace tuvalo::verification {

using ValidatorSet = boost::container::flat_set<protocol::ValidatorIndex>;

// The validators whose checks the others take over.
struct Availability {
  ValidatorSet down;  // silent, distant, behind or not voting
  // Skipped only while the rest are a quorum, because the rest would otherwise be overloaded in turn.
  ValidatorSet overloaded;
  bool operator==(const Availability&) const = default;
};

struct RankList {
  std::vector<protocol::ValidatorIndex> validators;  // every member, the skipped ones last
  size_t checker_count = 0;                          // these check at once, and the others step in
  size_t own_position = 0;                           // validators.size() for a non-member
};

class Ranking {
 public:
  Ranking(protocol::CommitteePtr committee, protocol::ValidatorIndex own_index);

  void set_availability(const Availability& availability);

  const RankList& get_rank_list(const protocol::Hash& digest) const;
  // The share of all batches that the average validator that is not skipped checks at once.
  double get_mean_share() const { return mean_share_; }

 private:
  protocol::CommitteePtr committee_;
  protocol::ValidatorIndex own_index_;
  std::vector<std::vector<protocol::ValidatorIndex>> full_lists_;  // with nobody skipped
  std::vector<RankList> lists_;
  double mean_share_ = 1;
};

}  // namespace tuvalo::verification
