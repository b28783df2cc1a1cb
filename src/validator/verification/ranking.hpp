// Which validators check a batch. Its digest picks one of a fixed set of rank lists of the validators, and the shortest
// prefix with more than a third of stake checks first. Agreement on that affects only speed.
//
// A batch's guards are the shortest prefix with more than two thirds of stake, with nobody skipped. They follow from
// the committee alone, and all validators must agree on them (witness_pool.hpp).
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
  size_t checker_count = 0;                          // these check at once, and the others hedge
  size_t own_position = 0;                           // validators.size() for a non-member
  bool is_guard = false;                             // of this validator
  std::vector<protocol::ValidatorIndex> guards_and_checkers;

  std::span<const protocol::ValidatorIndex> get_checkers() const { return std::span(validators).first(checker_count); }
};

class Ranking {
 public:
  Ranking(protocol::CommitteePtr committee, protocol::ValidatorIndex own_index);

  void set_availability(const Availability& availability);

  const protocol::CommitteePtr& get_committee() const { return committee_; }
  protocol::ValidatorIndex get_own_index() const { return own_index_; }
  bool is_down(protocol::ValidatorIndex validator) const { return down_.contains(validator); }
  const RankList& get_rank_list(const protocol::Hash& digest) const;
  // The share of all batches that the average validator that is not skipped checks at once.
  double get_mean_share() const { return mean_share_; }

 private:
  protocol::CommitteePtr committee_;
  protocol::ValidatorIndex own_index_;
  std::vector<std::vector<protocol::ValidatorIndex>> full_lists_;  // with nobody skipped
  std::vector<RankList> lists_;
  ValidatorSet down_;
  double mean_share_ = 1;
};

}  // namespace tuvalo::verification
