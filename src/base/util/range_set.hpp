// A set of integers held as ranges, so that its size follows the number of gaps and not the number of elements.
#pragma once

#include <map>

#include "util/codec.hpp"

namespace tuvalo {

class RangeSet {
 public:
  void insert(uint64_t value);
  // Removes [first, last].
  void erase(uint64_t first, uint64_t last);

  bool contains(uint64_t value) const;
  std::optional<uint64_t> get_first() const;
  std::optional<uint64_t> get_last() const;
  // The lowest value at or above `value` that is not in the set.
  uint64_t find_next_absent(uint64_t value) const;
  // The lowest value at or above `value` that is in the set.
  std::optional<uint64_t> find_next_present(uint64_t value) const;
  // From first to last, both inclusive. No two ranges are adjacent.
  const std::map<uint64_t, uint64_t>& get_ranges() const { return ranges_; }

  void encode_to(Encoder& encoder) const { encoder.write(ranges_); }
  void decode_from(Decoder& decoder) { decoder.read(ranges_); }
  bool operator==(const RangeSet&) const = default;

 private:
  std::map<uint64_t, uint64_t> ranges_;
};

}  // namespace tuvalo
