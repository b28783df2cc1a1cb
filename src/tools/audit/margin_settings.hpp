// Recomputes the actions that change a leverage, a margin mode or isolated margin.
#pragma once

#include "audit/entry_rules.hpp"

namespace tuvalo::audit {

Decision change_settings(ExchangeModel& model, Account& account, const SetLeverage& action);
Decision change_settings(ExchangeModel& model, Account& account, const SetMarginMode& action);
Decision change_settings(ExchangeModel& model, Account& account, const TransferIsolatedMargin& action);

// Returns false unless the settings of `market` are idle, and beyond what the account's collateral backs.
bool reset_settings(ExchangeModel& model, Account& account, MarketId market);

}  // namespace tuvalo::audit
