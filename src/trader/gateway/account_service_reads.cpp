#include "gateway/account_service.hpp"

namespace tuvalo::gateway {

constexpr Duration max_markets_age = 5s;

bool AccountService::are_markets_outdated() const {
  return !markets_read_time_ || environment_.clock.get_now() - *markets_read_time_ > max_markets_age;
}

void AccountService::refresh_markets() {
  if (markets_ && are_markets_outdated()) markets_ = markets_->copy_with_stale_marks();
  if (get_status().state == client::ClientState::connecting || markets_read_.is_running()) return;
  markets_read_.add_reader([this](const ApiResult<>& read) {
    // Without a read, the genesis gives the names and units with which the gateway can start and send cancels.
    if (!read && !markets_) {
      if (const auto markets = Markets::create_from_genesis(*verifier_->get_genesis()))
        markets_ = (*markets)->copy_with_stale_marks();
    }
    // The markets come first, since every update needs them.
    if (markets_ && !std::exchange(is_account_added_, true)) add_account();
  });
}

Result<> AccountService::set_markets(const protocol::MarketsSnapshot& snapshot) {
  if (snapshot.height < markets_height_) return {};
  Result<MarketsPtr> markets = markets_ ? markets_ : Markets::create_from_genesis(*verifier_->get_genesis());
  if (markets) markets = Markets::create(snapshot.markets, markets->get());
  if (!markets) {
    on_connection_error(markets.error());
    return tl::unexpected(markets.error());
  }
  markets_ = std::move(*markets);
  markets_read_time_ = environment_.clock.get_now();
  if (std::exchange(markets_height_, snapshot.height) != snapshot.height) environment_.on_markets(markets_);
  if (!is_holding_updates_) release_held_events();
  return {};
}

// The first read adds the account, so the pushes wait for it.
void AccountService::on_markets(const protocol::MarketsSnapshot& snapshot) {
  if (is_account_added_) static_cast<void>(set_markets(snapshot));
}

void AccountService::start_markets_read(const CompletionHandler& on_read) {
  client_->read_markets([this, on_read](const Result<protocol::MarketsSnapshot>& snapshot) {
    const Result<> set = snapshot.and_then([this](const auto& markets) { return set_markets(markets); });
    if (!set) return on_read(make_api_error(ErrorCode::unavailable, "{}.", set.error().message));
    on_read({});
  });
}

void AccountService::require_market(protocol::MarketId market, CompletionHandler on_known) {
  if (markets_->has_market(market)) return on_known({});
  markets_read_.add_reader([this, market, on_known = std::move(on_known)](const ApiResult<>& /*read*/) {
    if (markets_->has_market(market)) return on_known({});
    on_known(make_api_error(ErrorCode::unavailable, "The parameters of market {} could not be read.", market));
  });
}

void AccountService::read_account(AccountHandler on_read) { account_read_.add_reader(std::move(on_read)); }

void AccountService::start_account_read(const AccountHandler& on_read) {
  client_->read_account_summary(account_, [this, on_read](Result<protocol::AccountSnapshot> snapshot) {
    if (!snapshot) {
      return on_read(make_api_error(unauthorized_since_ ? ErrorCode::not_authorized : ErrorCode::unavailable, "{}.",
                                    snapshot.error().message));
    }
    const auto view = std::make_shared<const protocol::AccountView>(std::move(snapshot->view));
    if (view->positions.empty()) return on_read(view);
    require_market(view->positions.back().market, [view, on_read](const ApiResult<>& known) {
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
    environment_.streams.publish_changes({}, std::move(unsynced_changes_.front().second), markets_);
    unsynced_changes_.pop_front();
  }
}

// An update holds neither isolated margins nor mark prices, so the events that need them wait for a read.
void AccountService::publish_account_changes(std::vector<AccountChange> changes) {
  if (changes.empty()) return;
  if (!store_.has_isolated_markets() && delayed_publication_count_ == 0 &&
      std::ranges::none_of(changes, has_positions)) {
    return environment_.streams.publish_changes(std::move(changes), {}, markets_);
  }
  ++delayed_publication_count_;
  read_account([this, changes = std::move(changes)](const ApiResult<AccountViewPtr>& view) mutable {
    --delayed_publication_count_;
    for (AccountChange& change : changes) set_account_details(change, view ? view->get() : nullptr);
    environment_.streams.publish_changes(std::move(changes), {}, markets_);
  });
}

}  // namespace tuvalo::gateway
