#include "gateway/account_service.hpp"

namespace tuvalo::gateway {
namespace {

constexpr size_t archive_batch_size = 8'192;

}  // namespace

ApiResult<const Order*> AccountService::resolve_order_name(const std::string& name, ErrorCode unseen_code) {
  const Order* order = store_.find_order_by_name(name);
  if (order == nullptr || order->had_no_effect() || order->is_queued) {
    if (store_.is_unseen_name(name) || TUVALO_TRY(is_archived_id(derive_chain_order_id(name)))) {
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

ApiResult<> AccountService::check_unused_chain_id(protocol::ClientOrderId id) {
  if (!store_.is_unseen_chain_id(id) && !TUVALO_TRY(is_archived_id(id))) {
    if (!store_.may_be_in_closed_gap(id)) return is_derived_chain_order_id(id) ? check_unused_names() : ApiResult<>();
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

ApiResult<bool> AccountService::is_archived_id(protocol::ClientOrderId id) {
  const Result<bool> is_archived = archive_ ? archive_->contains(id) : false;
  if (is_archived) return *is_archived;
  fail(is_archived.error());
  return make_api_error(ErrorCode::unavailable, "The account has stopped: {}.", is_archived.error().message);
}

// The ids leave the store only once the archive has them durably.
void AccountService::archive_used_ids() {
  const std::set<protocol::ClientOrderId>& ids = store_.get_unseen_chain_ids();
  if (ids.size() < archive_batch_size || std::exchange(is_archiving_, true)) return;
  UsedIdsArchived record{{ids.begin(), std::next(ids.begin(), archive_batch_size)}};
  environment_.disk.compaction_runner.post(
      [this, record = std::move(record), opened = archive_, index = store_.get_archived_batch_count()] {
        const Result<UsedIdArchive> archive = opened ? Result<UsedIdArchive>(*opened) : open_archive_(index);
        const Result<> added = archive ? archive->add_batch(index, record.ids) : tl::unexpected(archive.error());
        environment_.loop.post([this, record, archive, added] {
          if (!added) return fail(added.error());
          if (is_closed_) return;
          archive_ = *archive;
          is_archiving_ = false;
          apply(record);
          archive_used_ids();
        });
      });
}

tl::unexpected<ApiError> make_unknown_acceptance_error() {
  return make_api_error(ErrorCode::outcome_unknown,
                        "Execution status unknown: the earlier order with this client order id is not open, and "
                        "the chain no longer shows whether it was accepted. Nothing was sent.");
}

}  // namespace tuvalo::gateway
