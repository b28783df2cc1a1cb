// What a read of an account returns.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

AccountView Model::get_view(AccountIndex account) const {
  Integer balance = traders_[account].cash;
  Integer equity;
  for (const Holding& holding : traders_[account].holdings) balance += holding.margin;
  for (const Group group : list_groups(account)) equity += get_equity(account, group);
  AccountView view{to_money(balance),
                   to_money(equity),
                   to_money(get_equity(account, Group())),
                   to_money(get_initial(account, Group())),
                   to_money(get_maintenance(account, Group())),
                   to_money(bad_debt_ > 0 || has_pending_bankruptcy() ? 0 : get_free_equity(account, Group()).first)};
  for (const OpenOrder& open : orders_) {
    if (open.owner == account) view.open_orders.push_back({open.order, Size(open.filled)});
  }
  std::ranges::sort(view.open_orders, {}, [](const OpenOrderView& open) { return open.order.client_order_id; });
  return view;
}

}  // namespace tuvalo::reference
