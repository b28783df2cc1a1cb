// The public HTTP interface of a bridge process, for its peers and for traders. docs/bridge.md lists the endpoints.
#pragma once

#include "bridge/shared_state.hpp"

namespace tuvalo::bridge {

// Thread-safe.
net::HttpResponse answer_request(SharedState& shared, const net::HttpRequest& request);

}  // namespace tuvalo::bridge
