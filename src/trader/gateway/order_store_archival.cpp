// Moves the rows that no later record can change out of the store, in batches for the RowArchive.
#include <ranges>

#include "exchange/id_runs.hpp"
#include "gateway/order_store.hpp"

namespace tuvalo::gateway {
namespace {

using namespace protocol;

// An update that ends an order can arrive after the snapshot that lacks it, and then gives that order its status.
constexpr uint64_t unknown_order_delay_ms = 10'000;
constexpr size_t max_buckets_per_order = 4;

bool is_final(const Order& order, const ArchivalQuery& query) {
  if (order.status == OrderStatus::unknown && order.update_time_ms + unknown_order_delay_ms > query.time_ms)
    return false;
  return order.is_filled_notional_known() && !order.is_acceptance_unknown && order.pending_cancel_count == 0 &&
         order.blocked_height <= query.height;
}

size_t count_excess_rows(size_t row_count, const ArchivalQuery& query) {
  return row_count - std::min(row_count, query.retained_count);
}

template <class Row>
std::vector<Row> copy_oldest_rows(const std::deque<Row>& rows, const ArchivalQuery& query) {
  const size_t row_count = std::min(count_excess_rows(rows.size(), query), query.max_count);
  return {rows.begin(), rows.begin() + static_cast<ptrdiff_t>(row_count)};
}

// Rows change only by insertion, which moves the last of `oldest_rows`.
template <class Row>
bool starts_with_rows(const std::deque<Row>& rows, const std::vector<Row>& oldest_rows) {
  return oldest_rows.empty() || rows.at(oldest_rows.size() - 1).id == oldest_rows.back().id;
}

template <class Row>
void erase_oldest_rows(std::deque<Row>& rows, size_t row_count) {
  rows.erase(rows.begin(), rows.begin() + static_cast<ptrdiff_t>(std::min(row_count, rows.size())));
}

}  // namespace

size_t OrderStore::get_longest_list_size() const {
  return std::max({ended_ids_.size(), trades_.size(), incomes_.size(), unseen_chain_ids_.size()});
}

RowBatch OrderStore::select_final_rows(const ArchivalQuery& query) const {
  RowBatch batch{.trades = copy_oldest_rows(trades_, query), .incomes = copy_oldest_rows(incomes_, query)};
  std::erase_if(batch.trades, [&](const Trade& trade) { return trade.height > query.max_trade_height; });
  for (const LocalOrderId id : ended_ids_ | std::views::take(count_excess_rows(ended_ids_.size(), query))) {
    if (batch.orders.size() == query.max_count) break;
    if (const Order& order = orders_.at(id); is_final(order, query)) batch.orders.push_back(order);
  }
  std::ranges::sort(batch.orders, {}, &Order::id);
  std::ranges::copy(unseen_chain_ids_ | std::views::take(query.max_count), std::back_inserter(batch.used_ids));
  return batch;
}

std::optional<RowsArchived> OrderStore::make_archival_record(const RowBatch& batch) const {
  if (!starts_with_rows(trades_, batch.trades) || !starts_with_rows(incomes_, batch.incomes)) return std::nullopt;
  RowsArchived record{{}, batch.trades.size(), batch.incomes.size(), batch.used_ids, batch.id};
  for (const Order& archived : batch.orders) {
    if (orders_.at(archived.id) != archived) return std::nullopt;
    record.order_ids.push_back(archived.id);
  }
  return record;
}

void OrderStore::apply_record(const RowsArchived& record) {
  for (const LocalOrderId id : record.order_ids) erase_order(id);
  std::erase_if(ended_ids_, [&](LocalOrderId id) { return std::ranges::binary_search(record.order_ids, id); });
  // A table keeps the size of the largest burst otherwise.
  if (ids_by_name_.bucket_count() > max_buckets_per_order * orders_.size()) {
    ids_by_name_.rehash(0);
    ids_by_chain_id_.rehash(0);
  }
  for (HistoryGap& gap : history_gaps_) gap.next_trade_id = find_next_trade_id(gap);
  erase_oldest_rows(trades_, record.trade_count);
  erase_oldest_rows(incomes_, record.income_count);
  batch_id_sum_ += record.batch_id;
  apply_record(UsedIdsArchived{record.used_ids});
}

void OrderStore::apply_record(const UsedIdsArchived& record) {
  for (const ClientOrderId id : record.ids) unseen_chain_ids_.erase(id);
  ++archived_batch_count_;
}

void OrderStore::apply_record(const ArchivedOrdersFound& record) {
  // A full set lacks further ids, of which nothing is known.
  if (unlisted_chain_ids_.size() >= max_unlisted_id_count) unlisted_chain_ids_.insert(exchange::forgotten_ids_marker);
  for (const ClientOrderId id : record.chain_ids) unlisted_chain_ids_.erase(id);
}

std::optional<uint64_t> OrderStore::find_next_trade_id(const HistoryGap& gap) const {
  const auto next = std::ranges::upper_bound(trades_, gap.last_height, {}, &Trade::height);
  return gap.next_trade_id || next == trades_.end() ? gap.next_trade_id : next->id;
}

}  // namespace tuvalo::gateway
