// What a read of an account returns.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Integer Model::get_balance(AccountIndex account) const {
  return traders_[account].cash + get_valuation(account).isolated_margin;
}

bool Model::is_due_for_backstop(AccountIndex account) const {
  return std::ranges::any_of(list_groups(account), [&](Group group) {
    return needs_backstop(account, group) && !list_fresh_markets(account, group).empty();
  });
}

bool Model::has_negative_equity(AccountIndex account) const {
  return std::ranges::any_of(list_groups(account), [&](Group group) { return get_equity(account, group) < 0; });
}

Model Model::copy_at_reports() const {
  Model copy = *this;
  for (size_t market = 0; market < listings_.size(); ++market) {
    if (is_fresh(market)) copy.listings_[market].mark = listings_[market].report;
  }
  copy.invalidate_valuations();
  return copy;
}

AccountView Model::get_view(AccountIndex account) const {
  Integer equity;
  for (const Group group : list_groups(account)) equity += get_equity(account, group);
  AccountView view{to_money(get_balance(account)),
                   to_money(equity),
                   to_money(get_equity(account, Group())),
                   to_money(get_initial(account, Group())),
                   to_money(get_maintenance(account, Group())),
                   to_money(get_free_equity(account, Group()).first),
                   to_money(std::max<Integer>(get_usable_equity(account, Group()) - get_initial(account, Group()), 0))};
  view.rolling_volume = to_money(sum_volume(traders_[account].volumes));
  for (const auto* orders : {&traders_[account].resting_orders, &traders_[account].triggers}) {
    for (const auto& [id, open] : *orders) {
      PlaceOrder order = open.order;
      if (open.has_fired)
        std::tie(order.trigger, order.trigger_price, order.trailing_bps) = std::tuple(TriggerType::none, Price(0), 0);
      view.open_orders.push_back({order, Size(open.filled)});
    }
  }
  std::ranges::sort(view.open_orders, {}, [](const OpenOrderView& open) { return open.order.client_order_id; });
  return view;
}

}  // namespace tuvalo::reference
