#include "gateway/account_service.hpp"

namespace tuvalo::gateway {

void AccountService::read_account(AccountHandler on_read) { account_read_.add_reader(std::move(on_read)); }

void AccountService::start_account_read(const AccountHandler& on_read) {
  connection_->get_client().read_account_summary(account_, [this, on_read](Result<protocol::AccountSnapshot> snapshot) {
    if (!snapshot) {
      return on_read(make_api_error(unauthorized_since_ ? ErrorCode::not_authorized : ErrorCode::unavailable, "{}.",
                                    snapshot.error().message));
    }
    const auto view = std::make_shared<const protocol::AccountView>(std::move(snapshot->view));
    if (view->positions.empty()) return on_read(view);
    connection_->require_market(view->positions.back().market, [view, on_read](const ApiResult<>& known) {
      on_read(known ? ApiResult<AccountViewPtr>(view) : tl::unexpected(known.error()));
    });
  });
}

void AccountService::publish_order_changes(std::vector<OrderChange> changes) {
  if (!changes.empty()) unsynced_changes_.emplace_back(store_.get_next_order_id(), std::move(changes));
  publish_durable_changes();
}

void AccountService::publish_durable_changes() {
  while (!unsynced_changes_.empty() && unsynced_changes_.front().first <= first_unsynced_order_id_) {
    environment_.streams.publish_changes({}, std::move(unsynced_changes_.front().second), get_markets());
    unsynced_changes_.pop_front();
  }
}

// An update holds neither isolated margins nor mark prices, so the events that need them wait for a read.
void AccountService::publish_account_changes(std::vector<AccountChange> changes) {
  if (changes.empty()) return;
  if (!store_.has_isolated_markets() && delayed_publication_count_ == 0 &&
      std::ranges::none_of(changes, has_positions)) {
    return environment_.streams.publish_changes(std::move(changes), {}, get_markets());
  }
  ++delayed_publication_count_;
  read_account([this, changes = std::move(changes)](const ApiResult<AccountViewPtr>& view) mutable {
    --delayed_publication_count_;
    for (AccountChange& change : changes) set_account_details(change, view ? view->get() : nullptr);
    environment_.streams.publish_changes(std::move(changes), {}, get_markets());
  });
}

}  // namespace tuvalo::gateway
