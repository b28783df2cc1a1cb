// The endpoints under /v1/explorer/, which give the explorer page bounded summaries of public data.
#pragma once

#include "observer/archive.hpp"
#include "observer/upstream_probe.hpp"

namespace tuvalo::observer {

void add_explorer_routes(api::PublicApi& public_api, const api::PublicApiSources& sources, const Archive& archive,
                         UpstreamProbe& probe);

}  // namespace tuvalo::observer
