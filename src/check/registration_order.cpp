#include "check/registration_order.hpp"

#include <numeric>

namespace tuvalo::check {

Result<std::vector<uint32_t>> find_registration_order(std::span<const load::HistoryReader> histories,
                                                      uint32_t trader_count) {
  constexpr protocol::Height no_height{UINT64_MAX};
  std::vector heights(trader_count, no_height);
  for (const load::HistoryReader& history : histories) {
    load::HistoryReader reader = TUVALO_TRY(load::HistoryReader::open(history.get_path()));
    TUVALO_TRY(reader.read_until(no_height, [&](const load::HistoryRecord& record) {
      const auto* entry = std::get_if<load::UpdateRecord>(&record);
      if (entry == nullptr || entry->trader >= trader_count) return;
      heights[entry->trader] = std::min(heights[entry->trader], entry->update.previous_height);
    }));
  }
  std::vector<uint32_t> traders(trader_count);
  std::iota(traders.begin(), traders.end(), 0);
  std::ranges::stable_sort(traders, {}, [&](uint32_t trader) { return heights[trader]; });
  return traders;
}

}  // namespace tuvalo::check
