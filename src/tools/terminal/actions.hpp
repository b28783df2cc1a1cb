// The commands that change an account. Each returns once a final block has applied it.
#pragma once

#include "terminal/order_request.hpp"
#include "terminal/report.hpp"
#include "terminal/session.hpp"

namespace tuvalo::terminal {

// Nothing for an absent `name`.
[[nodiscard]] Result<std::optional<protocol::MarketId>> find_market_filter(Session& session,
                                                                           const std::optional<std::string>& name);

[[nodiscard]] Result<Report> place_order(Session& session, const OrderRequest& request);
[[nodiscard]] Result<Report> modify_order(Session& session, const ModifyRequest& request);
// Without `market_name`, the order must be among the account's open orders. With it, the cancel of an order that
// has not arrived blocks its id.
[[nodiscard]] Result<Report> cancel_order(Session& session, protocol::ClientOrderId id,
                                          const std::optional<std::string>& market_name);
[[nodiscard]] Result<Report> cancel_all_orders(Session& session, const std::optional<std::string>& market_name);
[[nodiscard]] Result<Report> set_dead_man_switch(Session& session, const std::optional<std::string>& market_name,
                                                 uint32_t timeout_ms, protocol::DeadManScope scope);
[[nodiscard]] Result<Report> set_maker_protection(Session& session, const ProtectionRequest& request);
[[nodiscard]] Result<Report> set_leverage(Session& session, std::string_view market_name, uint16_t leverage);
[[nodiscard]] Result<Report> withdraw_collateral(Session& session, const protocol::Withdraw& withdrawal);

}  // namespace tuvalo::terminal
