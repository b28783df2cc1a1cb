// The endpoints under /v1/explorer/, which give the explorer page bounded summaries of public data.
#pragma once

#include "api/public_api.hpp"

namespace tuvalo::observer {

void add_explorer_routes(api::PublicApi& public_api, const api::PublicApiSources& sources);

}  // namespace tuvalo::observer
