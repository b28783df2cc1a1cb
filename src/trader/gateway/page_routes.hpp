// The endpoints under /tuvalo, which Binance's API lacks.
#pragma once

#include "gateway/routes.hpp"

namespace tuvalo::gateway {

// What a trader needs to deposit to the account, and to withdraw from it with `tuvalo withdraw`.
struct AccountIdentity {
  protocol::AccountId account{};
  protocol::ChainId chain_id{};
  std::optional<Path> account_key_file;  // Absent if the gateway has a trade-only key.
  std::optional<Path> genesis_file;
};

void add_page_routes(Routes& routes);

}  // namespace tuvalo::gateway
