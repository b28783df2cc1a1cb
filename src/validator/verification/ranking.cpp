#include "verification/ranking.hpp"

namespace tuvalo::verification {
namespace {

using protocol::Committee;
using protocol::Stake;
using protocol::Threshold;
using protocol::ValidatorIndex;
using Ring = std::vector<const protocol::ValidatorInfo*>;
using Positions = std::vector<size_t>;  // in the ring

// Enough to even out the validators' loads to a few percent.
constexpr size_t min_list_count = 256;
constexpr size_t balancing_pass_count = 3;
// Bounds the time that a large committee takes, on the consensus thread.
constexpr size_t max_candidate_count = 16;

// Alternates large and small stakes, so that every run has about the same length.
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

// Chooses the checkers of each rank list. They start as the shortest run of the ring with more than a third of stake.
// Runs overshoot that, and some validators are in a third more of them than the average, so each set then replaces or
// drops the one member that best evens out the loads (journal/decisions/verdict-latency.md).
class CheckerBalancer {
 public:
  CheckerBalancer(const Committee& committee, const Ring& ring, size_t list_count)
      : committee_(committee), ring_(ring), sets_(list_count), loads_(ring.size()) {
    for (size_t pass = 0; pass <= balancing_pass_count; ++pass) {
      for (size_t i = 0; i < list_count; ++i) {
        for (const size_t position : sets_[i]) --loads_[position];
        sets_[i] = find_run(i % ring.size());
        if (pass > 0) exchange_member(sets_[i]);
        for (const size_t position : sets_[i]) ++loads_[position];
      }
    }
  }

  const Positions& get_checkers(size_t list_index) const { return sets_[list_index]; }

 private:
  bool is_enough(Stake stake) const { return committee_.is_reached(Threshold::one_honest, stake); }
  // Steep, because the most loaded validator bounds the committee's capacity. An integer, so that all agree.
  int64_t get_cost(size_t position) const {
    const auto squared_load = static_cast<int64_t>(loads_[position] * loads_[position]);
    return squared_load * squared_load * squared_load;
  }

  Positions find_run(size_t start) const {
    Positions run;
    for (Stake stake; !is_enough(stake); stake += ring_[run.back()]->stake) {
      run.push_back((start + run.size()) % ring_.size());
    }
    return run;
  }

  void exchange_member(Positions& run) const {
    Stake run_stake;
    for (const size_t position : run) run_stake += ring_[position]->stake;
    int64_t best_gain = 0;
    size_t removed = 0;
    std::optional<size_t> added;
    for (const size_t member : run) {
      const Stake stake = run_stake - ring_[member]->stake;
      const auto consider = [&](int64_t gain, std::optional<size_t> replacement) {
        if (gain > best_gain) std::tie(best_gain, removed, added) = std::tuple(gain, member, replacement);
      };
      if (is_enough(stake)) consider(get_cost(member), std::nullopt);
      for (size_t offset = run.size(); offset < std::min(ring_.size(), run.size() + max_candidate_count); ++offset) {
        const size_t other = (run.front() + offset) % ring_.size();
        if (is_enough(stake + ring_[other]->stake)) consider(get_cost(member) - get_cost(other), other);
      }
    }
    if (best_gain == 0) return;
    std::erase(run, removed);
    if (added) run.push_back(*added);
  }

  const Committee& committee_;
  const Ring& ring_;
  std::vector<Positions> sets_;
  std::vector<size_t> loads_;
};

Positions list_other_positions(const Positions& excluded, size_t start, size_t ring_size) {
  Positions others;
  for (size_t offset = 0; offset < ring_size; ++offset) {
    const size_t position = (start + offset) % ring_size;
    if (std::ranges::count(excluded, position) == 0) others.push_back(position);
  }
  return others;
}

std::span<const ValidatorIndex> find_guards(const Committee& committee, std::span<const ValidatorIndex> ranks) {
  size_t count = 0;
  for (Stake stake; !committee.is_reached(Threshold::quorum, stake); ++count)
    stake += committee.get_stake(ranks[count]);
  return ranks.first(count);
}

}  // namespace

Ranking::Ranking(protocol::CommitteePtr committee, ValidatorIndex own_index)
    : committee_(std::move(committee)), own_index_(own_index) {
  const Ring ring = interleave_by_stake(committee_->get_validators());
  const size_t variant_count = (min_list_count + ring.size() - 1) / ring.size();
  const CheckerBalancer balancer(*committee_, ring, variant_count * ring.size());
  for (size_t variant = 0; variant < variant_count; ++variant) {
    for (size_t start = 0; start < ring.size(); ++start) {
      const Positions& checkers = balancer.get_checkers(full_lists_.size());
      Positions substitutes = list_other_positions(checkers, start, ring.size());
      // Each variant has other first substitutes, so that a failed validator's checks spread over everyone.
      std::ranges::rotate(substitutes, std::next(substitutes.begin(), variant * substitutes.size() / variant_count));
      std::vector<ValidatorIndex>& ranks = full_lists_.emplace_back();
      for (const size_t position : checkers) ranks.push_back(ring[position]->index);
      for (const size_t position : substitutes) ranks.push_back(ring[position]->index);
      lists_.push_back({.is_guard = std::ranges::count(find_guards(*committee_, ranks), own_index) > 0});
    }
  }
  set_availability({});
}

// The others keep their order, so validators that disagree about one differ only in the batches that it would check.
void Ranking::set_availability(const Availability& availability) {
  const auto leaves_quorum = [this](const ValidatorSet& skipped) {
    Stake stake = committee_->get_total_stake();
    for (const ValidatorIndex index : skipped) stake -= committee_->get_stake(index);
    return committee_->is_reached(Threshold::quorum, stake);
  };
  down_ = availability.down;
  ValidatorSet skipped = availability.down;
  ValidatorSet with_overloaded = skipped;
  with_overloaded.insert(availability.overloaded.begin(), availability.overloaded.end());
  if (leaves_quorum(with_overloaded)) skipped = std::move(with_overloaded);
  const auto is_available = [&](ValidatorIndex index) { return !skipped.contains(index); };

  size_t total_checker_count = 0;
  for (size_t i = 0; i < lists_.size(); ++i) {
    auto& [validators, checker_count, own_position, is_own_guard, guards_and_checkers] = lists_[i];
    validators = full_lists_[i];
    std::ranges::stable_partition(validators, is_available);
    checker_count = 0;
    for (Stake stake; !committee_->is_reached(Threshold::one_honest, stake); ++checker_count) {
      stake += committee_->get_stake(validators[checker_count]);
    }
    own_position = std::ranges::find(validators, own_index_) - validators.begin();
    total_checker_count += checker_count;
    const auto guards = find_guards(*committee_, full_lists_[i]);
    ValidatorSet holders(guards.begin(), guards.end());
    holders.insert(validators.begin(), validators.begin() + checker_count);
    guards_and_checkers.assign(holders.begin(), holders.end());
  }
  // Without a quorum nothing executes, so what counts is the capacity once it is back.
  if (!leaves_quorum(skipped)) return;
  const size_t available_count = std::ranges::count_if(full_lists_.front(), is_available);
  mean_share_ = static_cast<double>(total_checker_count) / static_cast<double>(lists_.size() * available_count);
}

const RankList& Ranking::get_rank_list(const protocol::Hash& digest) const {
  return lists_[Decoder(digest).read<uint32_t>() % lists_.size()];
}

}  // namespace tuvalo::verification
