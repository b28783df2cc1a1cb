// Used and blocked client order ids.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

Refusal Model::check_id(AccountIndex account, ClientOrderId id) const {
  if (traders_[account].used_ids.contains(id)) return TradingRefusal::duplicate_client_order_id;
  if (traders_[account].blocked_at_height.contains(id)) return TradingRefusal::cancelled_before_arrival;
  return std::nullopt;
}

void Model::use_id(AccountIndex account, ClientOrderId id) { traders_[account].used_ids.insert(id); }

// A cancel that precedes its order blocks the order's id.
void Model::block_unused_id(AccountIndex account, ClientOrderId id) {
  if (!traders_[account].used_ids.contains(id) && bug_ != Bug::no_id_blocking)
    traders_[account].blocked_at_height[id] = height_;
}

void Model::expire_blocked_ids() {
  for (Trader& trader : traders_)
    std::erase_if(trader.blocked_at_height, [&](const auto& entry) { return height_ > entry.second + 40; });
}

}  // namespace tuvalo::reference
