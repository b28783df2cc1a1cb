// The endpoints of the operator's listener: prices, deposits and the exchange's solvency.
#pragma once

#include "api/public_api.hpp"
#include "node/feed_health.hpp"
#include "node/validator.hpp"

namespace tuvalo::node {

// Why the validator cannot give a true answer to a request for /v1/deposits.
std::optional<std::string> find_deposit_obstacle(const ValidatorStatus& status, std::string_view method);

// `request` must have been authorized. `validator` and `api` must outlive the reply.
void route_operator_request(Validator& validator, const api::PublicApi& api, FeedHealth& feed_health,
                            const net::HttpRequest& request, const std::shared_ptr<net::HttpResponder>& responder);

}  // namespace tuvalo::node
