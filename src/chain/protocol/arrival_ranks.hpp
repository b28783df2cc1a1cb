// The order in which a block's leader first saw the block's orders. They execute by ascending rank, and in the order
// of the block's batches within a rank.
//
// A block takes whole batches, so it may carry orders that its leader saw only after it had stopped promising. Those
// are deferred: they execute in the next block, whose leader ranks them among its own.
#pragma once

#include "protocol/version.hpp"
#include "util/codec.hpp"

namespace tuvalo::protocol {

using ArrivalRank = uint16_t;
inline constexpr ArrivalRank deferred_rank = UINT16_MAX;
// A rank is encoded in one byte, whose highest value is deferred_rank. From version 3, a list with a higher one takes
// two.
inline constexpr ArrivalRank max_narrow_rank = UINT8_MAX - 1;

constexpr ArrivalRank get_max_rank(ProtocolVersion version) {
  return version > 2 ? deferred_rank - 1 : max_narrow_rank;
}

// One rank per order, run-length encoded.
class RankList {
 public:
  void append(ArrivalRank rank);
  // Exactly `order_count` ranks. Those that the list lacks are 0.
  std::vector<ArrivalRank> expand(size_t order_count) const;
  size_t count_orders(ArrivalRank lowest_rank = 0) const;
  bool is_empty() const { return runs_.empty(); }

  // In the format of a block of `version`. No rank but deferred_rank may exceed get_max_rank(version).
  void write_runs(Encoder& encoder, ProtocolVersion version) const;
  void read_runs(Decoder& decoder, ProtocolVersion version);
  TUVALO_FIELDS(runs_)

 private:
  struct Run {
    ArrivalRank rank = 0;
    uint8_t repeat_count = 0;  // the run has one more order than this
    TUVALO_FIELDS(rank, repeat_count)
  };
  bool has_wide_rank() const;

  std::vector<Run> runs_;
};

struct ArrivalRanks {
  RankList inherited;  // of the orders that the parent deferred, which cannot be deferred again
  RankList carried;    // of the orders in the block's batches
  TUVALO_FIELDS(inherited, carried)

  bool is_empty() const { return inherited.is_empty() && carried.is_empty(); }
  // Whether no list is longer than its orders, which keeps a faulty leader from padding the chain.
  bool is_within(const ArrivalRanks& parent, size_t order_count) const;
};

}  // namespace tuvalo::protocol
