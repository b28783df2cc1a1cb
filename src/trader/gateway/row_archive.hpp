// The ended orders, trades and incomes that have left the OrderStore, on disk in encrypted pages, and the chain ids of
// accepted orders. Only the roots of a PageIndex are in memory. The oldest pages are removed past a limit, but the ids
// are kept for good: names have no order, so only an unbounded set can refuse every used name and accept every new one.
//
// The journal says how many batches count. A later batch is ignored, and is replaced by the next of its index.
#pragma once

#include <shared_mutex>

#include "crypto/secret.hpp"
#include "gateway/order_store.hpp"
#include "gateway/page_index.hpp"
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
  struct StoredNode {
    uint64_t batch_id = 0;  // Zero above level 1.
    std::vector<PageSummary> children;
    TUVALO_FIELDS(batch_id, children)
  };

  RowArchive(const Platform& platform, storage::Path directory, const crypto::SecretKey& key);

  Result<StoredNode> read_node(uint8_t level, uint64_t batch_index) const;
  void add_node(uint8_t level, uint64_t batch_index, const StoredNode& node, Database::Changes& changes) const;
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
  mutable std::shared_mutex mutex_;  // Guards `index_`.
  PageIndex index_;
};

}  // namespace tuvalo::gateway
