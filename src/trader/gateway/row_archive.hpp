// The ended orders, trades and incomes that have left the OrderStore, on disk in encrypted pages, and the chain ids of
// accepted orders. Only a summary of each page is in memory. The oldest pages are removed past a limit, but the ids are
// kept for good: names have no order, so only an unbounded set can refuse every used name and accept every new one.
//
// The journal says how many batches count. A later batch is ignored, and is replaced by the next of its index.
#pragma once

#include <shared_mutex>

#include "crypto/secret.hpp"
#include "gateway/order_store.hpp"
#include "gateway/paging.hpp"
#include "gateway/platform.hpp"

namespace tuvalo::gateway {

// The part of the archive that belongs to one state of the OrderStore.
struct ArchiveExtent {
  uint64_t batch_count = 0;
  uint64_t acknowledged_batch_count = 0;  // At the last HistoryGapsAcknowledged.
  uint64_t batch_id_sum = 0;

  static ArchiveExtent create(const OrderStore& store) {
    return {store.get_archived_batch_count(), store.get_acknowledged_batch_count(), store.get_batch_id_sum()};
  }
};

template <class Row>
struct RowQuery {
  Page page;
  std::function<bool(const Row&)> is_match;  // Includes the conditions of `page`.
  // These two only let the archive skip pages. The second is the id of an order, or of a trade's order.
  std::optional<RowKind> kind{};
  std::optional<LocalOrderId> order_id{};
};

template <class Row>
struct RowSelection {
  std::vector<Row> rows;                      // Ascending.
  std::optional<MissingRows> removed_rows{};  // Those that the archive has removed, unless that is acknowledged.
};

struct ArchivedId {
  bool is_used = false;  // The chain has accepted an order with it.
  std::optional<Order> order{};
};

// Thread-safe, with one writer.
class RowArchive {
 public:
  // Fails unless the archive has the very batches of `extent`. If that has none, it starts empty.
  [[nodiscard]] static Result<std::shared_ptr<RowArchive>> open(const Platform& platform,
                                                                const storage::Path& directory,
                                                                const crypto::SecretKey& key, ArchiveExtent extent);

  // The batch is durable when this returns. Do not call it after a failure.
  [[nodiscard]] Result<> add_batch(uint64_t batch_index, const RowBatch& batch);

  // Each looks for the latest order with `id` as its chain id, or as the id that follows from its name.
  [[nodiscard]] Result<ArchivedId> find_accepted_order(protocol::ClientOrderId id, ArchiveExtent extent) const;
  [[nodiscard]] Result<std::optional<Order>> find_ineffective_order(protocol::ClientOrderId id,
                                                                    ArchiveExtent extent) const;
  // Those of `ids` for which find_accepted_order() has an order. It reads each page once.
  [[nodiscard]] Result<std::vector<protocol::ClientOrderId>> select_accepted_ids(
      const std::set<protocol::ClientOrderId>& ids, ArchiveExtent extent) const;
  std::optional<MissingRows> find_removed_orders() const;
  [[nodiscard]] Result<std::optional<Order>> find_order(LocalOrderId id, ArchiveExtent extent) const;

  // Merges the archive's matches into `rows`, which has the store's. It keeps the Page::get_end_index() rows that are
  // nearest to the page's start.
  template <class Row>
  [[nodiscard]] Result<RowSelection<Row>> merge_rows(const RowQuery<Row>& query, ArchiveExtent extent,
                                                     std::vector<Row> rows) const;

 private:
  struct PageSummary {
    uint64_t number = 0;  // The batch's index times max_batch_page_count, plus the page's index in the batch.
    RowKind list = RowKind::order;
    uint32_t row_count = 0;
    MissingRows range;
    uint64_t min_order_id = UINT64_MAX;
    uint64_t max_order_id = 0;
    uint64_t market_mask = 0;  // A bit for each market id modulo 64.
    uint8_t kind_mask = 0;     // A bit for each RowKind.
    TUVALO_FIELDS(number, list, row_count, range, min_order_id, max_order_id, market_mask, kind_mask)

    uint64_t get_batch_index() const { return number / max_batch_page_count; }
  };
  struct PageList {
    std::deque<PageSummary> pages;  // Ascending by number.
    uint64_t row_count = 0;
    std::optional<MissingRows> removed_rows;
    uint64_t removal_batch_index = 0;  // Of the batch that last caused a removal.
  };

  static constexpr uint64_t max_batch_page_count = 1 << 16;

  RowArchive(const Platform& platform, storage::Path directory, const crypto::SecretKey& key)
      : platform_(platform), directory_(std::move(directory)), key_(key) {}

  // Returns the numbers of the pages that are past the limit now.
  std::vector<uint64_t> add_summaries(uint64_t batch_index, const std::vector<PageSummary>& summaries);
  template <class Row>
  void add_pages(uint64_t batch_index, const std::vector<Row>& rows, std::vector<PageSummary>& summaries,
                 Database::Changes& changes) const;
  // Empty if the page was removed.
  template <class Row>
  Result<std::optional<std::vector<Row>>> read_page(uint64_t number, ArchiveExtent extent) const;
  Result<std::vector<Order>> read_order_page(std::string_view location, ArchiveExtent extent) const;
  Result<std::optional<Order>> read_order(std::string_view location, protocol::ClientOrderId id, bool had_no_effect,
                                          ArchiveExtent extent) const;
  std::string make_id_key(protocol::ClientOrderId id, bool had_no_effect) const;
  std::string seal_value(const std::string& key, ByteView plaintext) const;
  Result<Bytes> open_value(const std::string& key, const std::string& value) const;

  const Platform& platform_;
  storage::Path directory_;
  crypto::SecretKey key_;
  std::shared_ptr<Database> database_;
  mutable std::shared_mutex mutex_;  // Guards `lists_`.
  std::map<RowKind, PageList> lists_{{RowKind::order, {}}, {RowKind::trade, {}}, {RowKind::income, {}}};
};

}  // namespace tuvalo::gateway
