// The audit's model of a chain that started before protocol version 4. No independent model has the earlier rules, so
// it is the node's own exchange: the frozen one, and the live one after the migration. It shows that the updates follow
// from the recorded orders, and cannot find a mistake in the trading rules themselves.
#pragma once

#include "audit/exchange_model.hpp"

namespace tuvalo::load {

std::unique_ptr<audit::ExchangeModel> make_upgrade_model(const protocol::Genesis& genesis, uint32_t account_count);

}  // namespace tuvalo::load
