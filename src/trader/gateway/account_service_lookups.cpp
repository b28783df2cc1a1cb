// Finds orders in the store and in the archive, decides whether a name is taken, and moves rows to the archive.
#include "gateway/account_service.hpp"

namespace tuvalo::gateway {
namespace {

// After a search that found too few final rows for a batch.
constexpr Duration archival_retry_delay = 1s;
constexpr size_t max_loaded_order_count = 16;

}  // namespace

template <class T>
ApiResult<T> AccountService::check_archive_read(Result<T> result) {
  if (result) return std::move(*result);
  fail(result.error());
  return make_api_error(ErrorCode::unavailable, "The account has stopped: {}.", result.error().message);
}

Order* AccountService::keep_loaded_order(std::optional<Order> order) {
  if (!order) return nullptr;
  if (loaded_orders_.size() == max_loaded_order_count) loaded_orders_.pop_front();
  return &loaded_orders_.emplace_back(std::move(*order));
}

ApiResult<const Order*> AccountService::find_order(LocalOrderId id) {
  if (const Order* order = store_.find_order(id); order != nullptr || !archive_) return order;
  return keep_loaded_order(TUVALO_TRY(check_archive_read(archive_->find_order(id, ArchiveExtent::create(store_)))));
}

ApiResult<const Order*> AccountService::find_order_by_any_id(uint64_t local_or_chain_id) {
  if (const Order* order = TUVALO_TRY(find_order(local_or_chain_id))) return order;
  // An attempt that had no effect can be in the store while the accepted order is in the archive.
  const Order* stored = store_.find_order_by_chain_id(local_or_chain_id);
  if (stored != nullptr && !stored->had_no_effect()) return stored;
  if (Order* order = keep_loaded_order(TUVALO_TRY(find_archived_id(local_or_chain_id)).order)) return order;
  return stored != nullptr ? stored : find_ineffective_order(local_or_chain_id);
}

ApiResult<const Order*> AccountService::resolve_order_id(uint64_t local_or_chain_id) {
  if (const Order* order = TUVALO_TRY(find_order_by_any_id(local_or_chain_id))) return order;
  if (store_.is_skipped_id(local_or_chain_id)) {
    return make_api_error(ErrorCode::outcome_unknown,
                          "The journal has no record of order {} from before a restart. Use its client order id.",
                          local_or_chain_id);
  }
  TUVALO_TRY(check_unevicted_id(local_or_chain_id));
  TUVALO_TRY(check_unused_chain_id(local_or_chain_id));
  return nullptr;
}

ApiResult<const Order*> AccountService::find_ineffective_order(protocol::ClientOrderId id) {
  if (!archive_) return nullptr;
  return keep_loaded_order(
      TUVALO_TRY(check_archive_read(archive_->find_ineffective_order(id, ArchiveExtent::create(store_)))));
}

ApiResult<ArchivedId> AccountService::find_archived_id(protocol::ClientOrderId id) {
  return archive_ ? check_archive_read(archive_->find_accepted_order(id, ArchiveExtent::create(store_))) : ArchivedId{};
}

ApiResult<const Order*> AccountService::resolve_order_name(const std::string& name, ErrorCode unseen_code) {
  const Order* order = store_.find_order_by_name(name);
  if (order == nullptr || order->had_no_effect() || order->is_queued) {
    ArchivedId archived = TUVALO_TRY(find_archived_id(derive_chain_order_id(name)));
    if (const auto number = parse_numbered_name(name); number && !archived.is_used)
      archived = TUVALO_TRY(find_archived_id(*number));
    if (Order* loaded = keep_loaded_order(std::move(archived.order))) {
      loaded->name = name;
      return loaded;
    }
    if (archived.is_used || store_.is_unseen_name(name)) {
      return make_api_error(unseen_code,
                            "An order with this client order id was accepted and has ended, but its updates are not "
                            "available. The statement has its fills.");
    }
    if (store_.is_uncertain_name(name)) return make_unknown_acceptance_error();
  }
  if (order == nullptr || order->name == name) return order;
  apply(OrderNamed{order->id, name});
  return store_.find_order_by_name(name);
}

ApiResult<> AccountService::check_unevicted_id(LocalOrderId id) const {
  if (id < OrderStore::min_order_id || id >= store_.get_next_order_id()) return {};
  const auto has_id = [id](const MissingRows& rows) { return id > rows.previous_id && id <= rows.max_id; };
  const std::optional<MissingRows> removed = archive_ ? archive_->find_removed_orders() : std::nullopt;
  const bool is_evicted = std::ranges::any_of(store_.get_evicted_rows().ranges, [&](const auto& entry) {
    return entry.first.first == RowKind::order && has_id(entry.second);
  });
  if (!is_evicted && !(removed && has_id(*removed))) return {};
  return make_api_error(ErrorCode::outcome_unknown,
                        "Order {} has ended, and the gateway keeps only newer ones. The statement has its fills.", id);
}

ApiResult<> AccountService::check_unused_chain_id(protocol::ClientOrderId id) {
  if (!store_.is_unseen_chain_id(id) && !TUVALO_TRY(find_archived_id(id)).is_used) {
    if (!store_.may_be_omitted_from_runs(id))
      return is_derived_chain_order_id(id) ? check_unused_names() : ApiResult<>();
    return make_api_error(
        ErrorCode::outcome_unknown,
        "No open order has chainOrderId {}, and the chain does not show whether an earlier one had it.", id);
  }
  return make_api_error(ErrorCode::outcome_unknown,
                        "The order with chainOrderId {} was accepted and has ended, but its updates are not available. "
                        "The statement has its fills.",
                        id);
}

ApiResult<> AccountService::check_unused_names() const {
  if (store_.get_lost_orders() != LostOrders::unprovable && !store_.has_forgotten_names()) return {};
  if (store_.needs_reload()) return make_synchronization_error();
  return make_api_error(ErrorCode::outcome_unknown,
                        "Execution status unknown: the gateway's journal may lack earlier orders, and the chain no "
                        "longer shows their client order ids. No order with a client order id is sent. Check the "
                        "statement, stop retrying earlier orders, then POST /tuvalo/v1/acknowledgeOutage.");
}

bool AccountService::needs_outage_acknowledgement() const { return !store_.needs_reload() && !check_unused_names(); }

void AccountService::acknowledge_outage() {
  if (store_.get_lost_orders() == LostOrders::unprovable) apply(LostOrdersChecked{LostOrders::resolved});
  apply(HistoryGapsAcknowledged{});
  journal_.flush();
}

// The store takes the ids of archived orders for those of orders that it has never seen.
void AccountService::find_unlisted_orders_in_archive() {
  if (!archive_) return;
  const auto found_ids =
      check_archive_read(archive_->select_accepted_ids(store_.get_unlisted_chain_ids(), ArchiveExtent::create(store_)));
  if (found_ids) apply(ArchivedOrdersFound{*found_ids});
}

RowLimits AccountService::get_row_limits() const {
  return environment_.platform.row_limits.divide_memory(connection_->get_account_count());
}

void AccountService::report_row_count(size_t row_count) {
  connection_->replace_row_count(std::exchange(reported_row_count_, row_count), row_count);
}

// The rows leave the store only once the archive has them durably.
void AccountService::start_archival() {
  if (connection_ == nullptr || is_closed_) return;
  report_row_count(store_.get_longest_list_size());
  const RowLimits limits = get_row_limits();
  const Instant now = get_now();
  if (store_.get_longest_list_size() < limits.retained_count + limits.min_batch_count) return;
  if (is_archiving_ || has_failed_ || !is_ready_ || is_reloading() || now < next_archival_time_) return;
  // A recovery sums the trades that follow its statement.
  const protocol::Height max_trade_height =
      history_recovery_ ? history_recovery_->query.height : protocol::Height(UINT64_MAX);
  const auto batch = std::make_shared<RowBatch>(store_.select_final_rows(
      {limits.retained_count, limits.max_batch_count, get_status().height, get_time_ms(), max_trade_height}));
  if (batch->get_longest_list_size() < limits.min_batch_count) {
    next_archival_time_ = now + archival_retry_delay;
    return;
  }
  is_archiving_ = true;
  batch->id = get_random().generate_u64();
  environment_.compaction_runner.post([this, batch, opened = archive_, index = store_.get_archived_batch_count()] {
    const Result<std::shared_ptr<RowArchive>> archive = opened ? opened : open_archive_({});
    const Result<> added = archive.and_then([&](const auto& target) { return target->add_batch(index, *batch); });
    environment_.loop.post(
        [this, batch, archive, added] { added ? finish_archival(*archive, *batch) : fail(added.error()); });
  });
}

void AccountService::finish_archival(std::shared_ptr<RowArchive> archive, const RowBatch& batch) {
  if (is_closed_) return;
  archive_ = std::move(archive);
  is_archiving_ = false;
  const bool has_needed_trades =
      history_recovery_ && !batch.trades.empty() && batch.trades.back().height > history_recovery_->query.height;
  if (const std::optional<RowsArchived> record = store_.make_archival_record(batch); record && !has_needed_trades)
    apply(*record);
  start_archival();
}

tl::unexpected<ApiError> make_unknown_acceptance_error() {
  return make_api_error(ErrorCode::outcome_unknown,
                        "Execution status unknown: the earlier order with this client order id is not open, and "
                        "the chain no longer shows whether it was accepted. Nothing was sent.");
}

}  // namespace tuvalo::gateway
