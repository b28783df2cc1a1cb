// The endpoints of the operator's listener: prices, deposits and the exchange's solvency.
#pragma once

#include "api/public_api.hpp"
#include "node/validator.hpp"

namespace tuvalo::node {

// `request` must have been authorized. `validator` and `api` must outlive the reply.
void route_operator_request(Validator& validator, const api::PublicApi& api, const net::HttpRequest& request,
                            const std::shared_ptr<net::HttpResponder>& responder);

}  // namespace tuvalo::node
