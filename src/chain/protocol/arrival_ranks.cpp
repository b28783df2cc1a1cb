#include "protocol/arrival_ranks.hpp"

namespace tuvalo::protocol {

void RankList::append(ArrivalRank rank) {
  if (!runs_.empty() && runs_.back().rank == rank && runs_.back().repeat_count < UINT8_MAX) {
    ++runs_.back().repeat_count;
  } else {
    runs_.push_back({rank});
  }
}

std::vector<ArrivalRank> RankList::expand(size_t order_count) const {
  std::vector<ArrivalRank> ranks;
  ranks.reserve(order_count);
  for (auto run = runs_.begin(); run != runs_.end() && ranks.size() < order_count; ++run) {
    ranks.insert(ranks.end(), run->repeat_count + 1, run->rank);
  }
  ranks.resize(order_count);
  return ranks;
}

size_t RankList::count_orders(ArrivalRank lowest_rank) const {
  size_t order_count = 0;
  for (const Run& run : runs_) order_count += run.rank >= lowest_rank ? run.repeat_count + 1 : 0;
  return order_count;
}

bool RankList::has_wide_rank() const {
  return std::ranges::any_of(runs_,
                             [](const Run& run) { return run.rank > max_narrow_rank && run.rank != deferred_rank; });
}

void RankList::write_runs(Encoder& encoder, ProtocolVersion version) const {
  if (version < 2) return;
  const bool is_wide = version > 2 && has_wide_rank();
  if (version > 2) encoder.write(is_wide);
  if (is_wide) return encoder.write(runs_);
  encoder.write(static_cast<uint32_t>(runs_.size()));
  for (const Run& run : runs_) encoder.write(static_cast<uint8_t>(run.rank), run.repeat_count);
}

void RankList::read_runs(Decoder& decoder, ProtocolVersion version) {
  runs_.clear();
  if (version < 2) return;
  if (version > 2 && decoder.read<bool>()) {
    decoder.read(runs_);
    if (!has_wide_rank()) decoder.fail("a list of two-byte ranks holds only ranks that fit one byte");
    return;
  }
  for (const auto& [rank, repeat_count] : decoder.read<std::vector<FixedBytes<2>>>())
    runs_.push_back({rank > max_narrow_rank ? deferred_rank : ArrivalRank{rank}, repeat_count});
}

bool ArrivalRanks::is_within(const ArrivalRanks& parent, size_t order_count) const {
  return carried.count_orders() <= order_count &&
         inherited.count_orders() <= parent.carried.count_orders(deferred_rank);
}

}  // namespace tuvalo::protocol
