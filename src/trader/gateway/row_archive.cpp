#include "gateway/row_archive.hpp"

#include <mutex>

#include "crypto/aead.hpp"
#include "crypto/hash.hpp"

namespace tuvalo::gateway {
namespace {

using protocol::ClientOrderId;

// The kinds of keys differ in size: 8 bytes for a batch, 9 for a page, 10 for a higher node and 12 for an id.
constexpr size_t id_key_size = 12;

std::string encode_text(const auto&... values) { return std::string(to_text(encode(values...))); }
std::string make_node_key(uint8_t level, uint64_t batch_index) {
  return level == 1 ? encode_text(batch_index) : encode_text(uint16_t{level}, batch_index);
}
// Consecutive pages have adjacent keys, so compactions move them without rewriting them.
std::string make_page_key(uint64_t number) { return encode_text(uint8_t{0}, __builtin_bswap64(number)); }

template <class Row>
constexpr RowKind list_of = std::same_as<Row, Order>   ? RowKind::order
                            : std::same_as<Row, Trade> ? RowKind::trade
                                                       : RowKind::income;

uint8_t get_kind_bit(RowKind kind) { return 1U << static_cast<unsigned>(kind); }
uint64_t get_market_bit(protocol::MarketId market) { return uint64_t{1} << (market % 64); }

LocalOrderId get_order_id(const Order& order) { return order.id; }
LocalOrderId get_order_id(const Trade& trade) { return trade.order_id; }
LocalOrderId get_order_id(const Income& /*income*/) { return 0; }

// A trade that the gateway saw before its order has the chain id, which no query names.
bool has_local_order_id(const Trade& trade) { return trade.order_id != trade.fill.client_order_id; }
bool has_local_order_id(const auto& /*row*/) { return true; }

// The ids by which a request can name `order`.
std::set<ClientOrderId> list_chain_ids(const Order& order) {
  std::set<ClientOrderId> ids{derive_chain_order_id(order.name)};
  if (!order.forced_fill_type) ids.insert(order.terms.client_order_id);
  return ids;
}

}  // namespace

RowArchive::RowArchive(const Platform& platform, storage::Path directory, const crypto::SecretKey& key)
    : platform_(platform),
      directory_(std::move(directory)),
      key_(key),
      index_(
          [this](uint8_t level, uint64_t batch_index) {
            return read_node(level, batch_index).map([](StoredNode node) { return std::move(node.children); });
          },
          platform.row_limits.max_archived_count) {}

Result<std::shared_ptr<RowArchive>> RowArchive::open(const Platform& platform, const storage::Path& directory,
                                                     const crypto::SecretKey& key, ArchiveExtent extent) {
  const uint64_t batch_count = extent.batch_count;
  uint64_t batch_id_sum = 0;
  std::shared_ptr<RowArchive> archive(new RowArchive(platform, directory, key));
  archive->database_ = TUVALO_TRY(platform.open_database(directory, batch_count == 0));
  // With a truncated manifest or log, RocksDB opens without some of its writes.
  for (uint64_t index = 0; index < batch_count; ++index) {
    const StoredNode batch = TUVALO_TRY(archive->read_node(1, index).map_error([&](const Error& error) {
      return Error{fmt::format("{}; the journal counts {} batches", error.message, batch_count)};
    }));
    batch_id_sum += batch.batch_id;
    TUVALO_TRY(archive->index_.add_batch(index, batch.children));
  }
  if (batch_id_sum != extent.batch_id_sum)
    return make_error("{} is from another copy of the journal: it has other batches", directory.string());
  return archive;
}

Result<RowArchive::StoredNode> RowArchive::read_node(uint8_t level, uint64_t batch_index) const {
  const std::string key = make_node_key(level, batch_index);
  const std::optional<std::string> value = TUVALO_TRY(database_->read_value(key));
  if (!value) {
    return make_error("{} is damaged: it lacks {} {}", directory_.string(),
                      level == 1 ? "batch" : "an index node of batch", batch_index + 1);
  }
  if (value->empty()) return StoredNode{};  // Release 0.5.0 stored only ids.
  return decode<StoredNode>(TUVALO_TRY(open_value(key, *value)));
}

void RowArchive::add_node(uint8_t level, uint64_t batch_index, const StoredNode& node,
                          Database::Changes& changes) const {
  const std::string key = make_node_key(level, batch_index);
  changes.emplace_back(key, seal_value(key, encode(node)));
}

template <class Row>
void RowArchive::add_pages(uint64_t batch_index, const std::vector<Row>& rows, std::vector<PageSummary>& summaries,
                           Database::Changes& changes) const {
  for (std::span<const Row> rest = rows; !rest.empty();) {
    const std::span<const Row> page_rows = rest.first(std::min(rest.size(), platform_.row_limits.page_count));
    rest = rest.subspan(page_rows.size());
    PageSummary page{batch_index * max_batch_page_count + summaries.size(), list_of<Row>,
                     static_cast<uint32_t>(page_rows.size()), locate_row(page_rows.front())};
    for (const Row& row : page_rows) {
      page.range.merge(locate_row(row));
      page.min_order_id = has_local_order_id(row) ? std::min(page.min_order_id, get_order_id(row)) : 0;
      page.max_order_id = has_local_order_id(row) ? std::max(page.max_order_id, get_order_id(row)) : UINT64_MAX;
      page.market_mask |= get_market_bit(get_market_id(row));
      if constexpr (std::same_as<Row, Order>) {
        if (row.terms.trigger != protocol::TriggerType::none) page.kind_mask |= get_kind_bit(RowKind::trigger_order);
        if (row.forced_fill_type) page.kind_mask |= get_kind_bit(RowKind::forced_order);
        for (const ClientOrderId id : list_chain_ids(row))
          changes.emplace_back(make_id_key(id, row.had_no_effect()), encode_text(page.number));
      } else if constexpr (std::same_as<Row, Income>) {
        if (!row.market) page.kind_mask |= get_kind_bit(RowKind::transfer);
      }
    }
    const std::string key = make_page_key(page.number);
    const std::vector<Row> copied_rows(page_rows.begin(), page_rows.end());
    changes.emplace_back(key, seal_value(key, encode(OrderStore::format_version, copied_rows)));
    summaries.push_back(page);
  }
}

Result<> RowArchive::add_batch(uint64_t batch_index, const RowBatch& batch) {
  Database::Changes changes;
  for (const ClientOrderId id : batch.used_ids) {
    std::string key = make_id_key(id, false);
    if (!TUVALO_TRY(database_->read_value(key))) changes.emplace_back(std::move(key), "");
  }
  std::vector<PageSummary> summaries;
  add_pages(batch_index, batch.orders, summaries, changes);
  add_pages(batch_index, batch.trades, summaries, changes);
  add_pages(batch_index, batch.incomes, summaries, changes);
  add_node(1, batch_index, {batch.id, summaries}, changes);
  // Only this thread changes `index_`. Readers must not see a node before it is written.
  PageIndex index = index_;
  const PageIndex::Changes index_changes = TUVALO_TRY(index.add_batch(batch_index, summaries));
  for (const PageIndex::Node& node : index_changes.added_nodes)
    add_node(node.level, node.batch_index, {0, node.children}, changes);
  for (const uint64_t number : index_changes.removed_page_numbers)
    changes.emplace_back(make_page_key(number), std::nullopt);
  TUVALO_TRY(database_->write_changes(changes));
  const std::lock_guard lock(mutex_);
  index_ = std::move(index);
  return {};
}

template <class Row>
Result<std::optional<std::vector<Row>>> RowArchive::read_page(uint64_t number, ArchiveExtent extent) const {
  const std::string key = make_page_key(number);
  const std::optional<std::string> value = TUVALO_TRY(database_->read_value(key));
  if (!value) return std::nullopt;
  const Bytes bytes = TUVALO_TRY(open_value(key, *value));
  Decoder decoder(bytes);
  decoder.set_format_version(decoder.read<uint8_t>());
  auto rows = decoder.read<std::vector<Row>>();
  if (!decoder.is_valid())
    return make_error("page {} of {} is malformed: {}", number, directory_.string(), decoder.get_failure());
  if constexpr (std::same_as<Row, Order>) {
    const bool is_acknowledged = number / max_batch_page_count < extent.acknowledged_batch_count;
    for (Order& order : rows) order.is_outage_acknowledged |= is_acknowledged && order.status == OrderStatus::unknown;
  }
  return rows;
}

// `location` can be from a batch that was replaced, and then names a page without the order, or of another list.
Result<std::vector<Order>> RowArchive::read_order_page(std::string_view location, ArchiveExtent extent) const {
  if (location.empty()) return std::vector<Order>();
  const uint64_t number = TUVALO_TRY(decode<uint64_t>(to_bytes(location)));
  if (number / max_batch_page_count >= extent.batch_count) return std::vector<Order>();
  const std::vector<PageSummary> pages = TUVALO_TRY(read_node(1, number / max_batch_page_count)).children;
  const auto page = std::ranges::find(pages, number, &PageSummary::number);
  if (page == pages.end() || page->list != RowKind::order) return std::vector<Order>();
  return TUVALO_TRY(read_page<Order>(number, extent)).value_or(std::vector<Order>());
}

Result<std::optional<Order>> RowArchive::read_order(std::string_view location, ClientOrderId id, bool had_no_effect,
                                                    ArchiveExtent extent) const {
  const std::vector<Order> orders = TUVALO_TRY(read_order_page(location, extent));
  const auto found = std::find_if(orders.rbegin(), orders.rend(), [&](const Order& order) {
    return order.had_no_effect() == had_no_effect && list_chain_ids(order).contains(id);
  });
  return found != orders.rend() ? std::optional(*found) : std::nullopt;
}

Result<ArchivedId> RowArchive::find_accepted_order(ClientOrderId id, ArchiveExtent extent) const {
  const std::optional<std::string> location = TUVALO_TRY(database_->read_value(make_id_key(id, false)));
  if (!location) return ArchivedId{};
  return ArchivedId{true, TUVALO_TRY(read_order(*location, id, false, extent))};
}

Result<std::optional<Order>> RowArchive::find_ineffective_order(ClientOrderId id, ArchiveExtent extent) const {
  return read_order(TUVALO_TRY(database_->read_value(make_id_key(id, true))).value_or(""), id, true, extent);
}

Result<std::vector<ClientOrderId>> RowArchive::select_accepted_ids(const std::set<ClientOrderId>& ids,
                                                                   ArchiveExtent extent) const {
  std::set<std::string> locations;
  for (const ClientOrderId id : ids)
    locations.insert(TUVALO_TRY(database_->read_value(make_id_key(id, false))).value_or(""));
  std::vector<ClientOrderId> accepted_ids;
  for (const std::string& location : locations) {
    for (const Order& order : TUVALO_TRY(read_order_page(location, extent))) {
      if (order.had_no_effect()) continue;
      for (const ClientOrderId id : list_chain_ids(order)) {
        if (ids.contains(id)) accepted_ids.push_back(id);
      }
    }
  }
  return accepted_ids;
}

std::optional<MissingRows> RowArchive::find_removed_orders() const {
  const std::shared_lock lock(mutex_);
  return index_.get_list(RowKind::order).removed_rows;
}

Result<std::optional<Order>> RowArchive::find_order(LocalOrderId id, ArchiveExtent extent) const {
  const RowQuery<Order> query{.page = {.first_id = id, .end_time_ms = UINT64_MAX, .row_count = 1, .has_start = true},
                              .is_match = [id](const Order& order) { return order.id == id; },
                              .order_id = id};
  const std::vector<Order> orders = TUVALO_TRY(merge_rows(query, extent, {})).rows;
  return orders.empty() ? std::nullopt : std::optional(orders.front());
}

template <class Row>
Result<RowSelection<Row>> RowArchive::merge_rows(const RowQuery<Row>& query, ArchiveExtent extent,
                                                 std::vector<Row> rows) const {
  const Page& page = query.page;
  const auto may_match = [&](const PageSummary& summary) {
    return summary.get_batch_index() < extent.batch_count && page.overlaps(summary.range) &&
           (!page.market || (summary.market_mask & get_market_bit(*page.market)) != 0) &&
           (!query.kind || (summary.kind_mask & get_kind_bit(*query.kind)) != 0) &&
           (!query.order_id || (summary.min_order_id <= *query.order_id && *query.order_id <= summary.max_order_id));
  };
  std::shared_lock lock(mutex_);
  const PageIndex::List list = index_.get_list(list_of<Row>);
  lock.unlock();
  std::optional<MissingRows> removed_rows;
  if (list.removal_batch_index >= extent.acknowledged_batch_count) removed_rows = list.removed_rows;
  // A rank is the distance from the page's start. The ranges of pages overlap, since orders end in any order.
  const auto get_rank = [&](uint64_t id) { return page.has_start ? id : UINT64_MAX - id; };
  std::multimap<uint64_t, IndexEntry> entries_by_min_rank;
  const auto add_entry = [&](const IndexEntry& entry) {
    const MissingRows& range = entry.summary.range;
    if (entry.summary.list == list_of<Row> && entry.get_end_number() > list.first_number && may_match(entry.summary))
      entries_by_min_rank.emplace(get_rank(page.has_start ? range.previous_id + 1 : range.max_id), entry);
  };
  std::ranges::for_each(list.roots, add_entry);
  std::map<uint64_t, Row> rows_by_rank;
  for (Row& row : rows) rows_by_rank.emplace(get_rank(row.id), std::move(row));
  while (!entries_by_min_rank.empty()) {
    const auto entry = entries_by_min_rank.extract(entries_by_min_rank.begin());
    const bool is_full = rows_by_rank.size() >= page.get_end_index();
    if (is_full && (rows_by_rank.empty() || entry.key() > rows_by_rank.rbegin()->first)) break;
    const auto& [level, summary] = entry.mapped();
    if (level > 0) {
      const StoredNode node = TUVALO_TRY(read_node(level, summary.get_batch_index()));
      for (const PageSummary& child : node.children) add_entry({static_cast<uint8_t>(level - 1), child});
      continue;
    }
    std::optional<std::vector<Row>> stored = TUVALO_TRY(read_page<Row>(summary.number, extent));
    if (!stored) {
      removed_rows.emplace(removed_rows.value_or(summary.range)).merge(summary.range);
      continue;
    }
    for (Row& row : *stored) {
      if (query.is_match(row)) rows_by_rank.emplace(get_rank(row.id), std::move(row));
    }
    while (rows_by_rank.size() > page.get_end_index()) rows_by_rank.erase(std::prev(rows_by_rank.end()));
  }
  rows.clear();
  for (auto& [rank, row] : rows_by_rank) rows.push_back(std::move(row));
  if (!page.has_start) std::ranges::reverse(rows);
  return RowSelection<Row>{std::move(rows), removed_rows};
}

template Result<RowSelection<Order>> RowArchive::merge_rows(const RowQuery<Order>&, ArchiveExtent,
                                                            std::vector<Order>) const;
template Result<RowSelection<Trade>> RowArchive::merge_rows(const RowQuery<Trade>&, ArchiveExtent,
                                                            std::vector<Trade>) const;
template Result<RowSelection<Income>> RowArchive::merge_rows(const RowQuery<Income>&, ArchiveExtent,
                                                             std::vector<Income>) const;

std::string RowArchive::make_id_key(ClientOrderId id, bool had_no_effect) const {
  const crypto::Hash hash = had_no_effect ? crypto::compute_prf(key_.bytes, "gateway/unused-id-1", id)
                                          : crypto::compute_prf(key_.bytes, "gateway/used-id-1", id);
  return {hash.begin(), hash.begin() + id_key_size};
}

std::string RowArchive::seal_value(const std::string& key, ByteView plaintext) const {
  return std::string(
      to_text(crypto::seal_bytes(key_, to_bytes("gateway/archive-1" + key), plaintext, platform_.random)));
}

Result<Bytes> RowArchive::open_value(const std::string& key, const std::string& value) const {
  return crypto::open_bytes(key_, to_bytes("gateway/archive-1" + key), to_bytes(value))
      .map_error([&](const Error& error) {
        return Error{fmt::format("{} is damaged: {}", directory_.string(), error.message)};
      });
}

}  // namespace tuvalo::gateway
