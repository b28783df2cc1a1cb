#include "util/range_set.hpp"

namespace tuvalo {

void RangeSet::insert(uint64_t value) {
  if (contains(value)) return;
  uint64_t last = value;
  auto next = ranges_.upper_bound(value);
  if (next != ranges_.end() && next->first == value + 1) {
    last = next->second;
    next = ranges_.erase(next);
  }
  if (next != ranges_.begin() && std::prev(next)->second + 1 == value) {
    std::prev(next)->second = last;
  } else {
    ranges_.emplace(value, last);
  }
}

void RangeSet::erase(uint64_t first, uint64_t last) {
  auto range = ranges_.upper_bound(first);
  if (range != ranges_.begin() && std::prev(range)->second >= first) --range;
  while (range != ranges_.end() && range->first <= last) {
    const auto [range_first, range_last] = *range;
    range = ranges_.erase(range);
    if (range_first < first) ranges_.emplace(range_first, first - 1);
    if (range_last > last) ranges_.emplace(last + 1, range_last);
  }
}

bool RangeSet::contains(uint64_t value) const {
  const auto next = ranges_.upper_bound(value);
  return next != ranges_.begin() && std::prev(next)->second >= value;
}

std::optional<uint64_t> RangeSet::get_first() const {
  if (ranges_.empty()) return std::nullopt;
  return ranges_.begin()->first;
}

std::optional<uint64_t> RangeSet::get_last() const {
  if (ranges_.empty()) return std::nullopt;
  return ranges_.rbegin()->second;
}

std::optional<uint64_t> RangeSet::find_next_present(uint64_t value) const {
  if (contains(value)) return value;
  const auto next = ranges_.upper_bound(value);
  return next != ranges_.end() ? std::optional(next->first) : std::nullopt;
}

uint64_t RangeSet::find_next_absent(uint64_t value) const {
  return contains(value) ? std::prev(ranges_.upper_bound(value))->second + 1 : value;
}

}  // namespace tuvalo
