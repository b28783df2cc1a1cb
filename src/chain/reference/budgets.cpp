// The limits that an account's collateral sets.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Integer Model::get_collateral(AccountIndex account) const {
  Integer collateral = std::max<Integer>(get_equity(account, Group()), 0);
  for (const Holding& holding : traders_[account].holdings) collateral += std::max<Integer>(holding.margin, 0);
  return collateral;
}

bool Model::can_add_entry(AccountIndex account, int64_t entry_count) const {
  const Integer collateral = get_collateral(account);
  return entry_count < (collateral == 0 ? 2 : 16 + collateral / 1'000'000);
}

void Model::trim_unbacked_state() {
  const AccountIndex account = height_ % 1'024;
  if (account >= traders_.size() || get_collateral(account) >= 1'000'000) return;
  const bool has_position =
      std::ranges::any_of(traders_[account].holdings, [](const Holding& holding) { return holding.size != 0; });
  cancel_where(account, CancelReason::insufficient_collateral,
               [&](const PlaceOrder& /*order*/) { return !has_position; });
}

}  // namespace tuvalo::reference
