#include "check/registration_order.hpp"

#include <numeric>

namespace tuvalo::check {
namespace {

constexpr protocol::Height no_height{UINT64_MAX};

// By trader.
Result<std::vector<protocol::Height>> find_lowest_previous_heights(const std::filesystem::path& path,
                                                                   uint32_t trader_count) {
  std::vector heights(trader_count, no_height);
  load::HistoryReader reader = TUVALO_TRY(load::HistoryReader::open(path));
  TUVALO_TRY(reader.read_until(no_height, [&](const load::HistoryRecord& record) {
    const auto* entry = std::get_if<load::UpdateRecord>(&record);
    if (entry == nullptr || entry->trader >= trader_count) return;
    heights[entry->trader] = std::min(heights[entry->trader], entry->update.previous_height);
  }));
  return heights;
}

}  // namespace

Result<std::vector<uint32_t>> find_registration_order(std::span<const load::HistoryReader> histories,
                                                      uint32_t trader_count, WorkerPool& pool) {
  std::vector<Result<std::vector<protocol::Height>>> history_heights(histories.size());
  pool.run_for_each(histories.size(), 1, [&](size_t i) {
    history_heights[i] = find_lowest_previous_heights(histories[i].get_path(), trader_count);
  });
  std::vector heights(trader_count, no_height);
  for (const auto& lowest : history_heights) {
    if (!lowest) return tl::unexpected(lowest.error());
    for (uint32_t trader = 0; trader < trader_count; ++trader)
      heights[trader] = std::min(heights[trader], (*lowest)[trader]);
  }
  std::vector<uint32_t> traders(trader_count);
  std::iota(traders.begin(), traders.end(), 0);
  std::ranges::stable_sort(traders, {}, [&](uint32_t trader) { return heights[trader]; });
  return traders;
}

}  // namespace tuvalo::check
