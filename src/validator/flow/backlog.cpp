#include "flow/backlog.hpp"

#include <algorithm>
#include <span>

namespace tuvalo::flow {

void LaneProgress::complete_orders(Stage stage, uint64_t end_count) {
  for (int64_t& count : std::span(completed_counts).first(static_cast<size_t>(stage) + 1))
    count = std::max(count, static_cast<int64_t>(end_count));
}

Stage LaneProgress::find_fullest_stage() const {
  const auto count_orders = [this](Stage stage) {
    const auto index = static_cast<size_t>(stage);
    return (stage == Stage::consensus ? admitted_count : completed_counts.at(index - 1)) - completed_counts.at(index);
  };
  return std::ranges::max({Stage::consensus, Stage::verification, Stage::execution}, {}, count_orders);
}

}  // namespace tuvalo::flow
