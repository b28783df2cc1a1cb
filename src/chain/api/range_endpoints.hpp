// The binary endpoints that serve ranges of heights.
#pragma once

#include "api/public_api.hpp"

namespace tuvalo::api {

[[nodiscard]] storage::StorageResult<PublishedResult> read_published_result(const storage::ResultStore& results,
                                                                            protocol::Height height);

HttpResult serve_epoch_proofs(const PublicApiSources& sources, const net::HttpRequest& request);
HttpResult serve_results(const PublicApiSources& sources, const net::HttpRequest& request);
HttpResult serve_full_blocks(const PublicApiSources& sources, const net::HttpRequest& request);
HttpResult serve_witnesses(const PublicApiSources& sources, const net::HttpRequest& request);
HttpResult serve_complete_buckets(const PublicApiSources& sources, const net::HttpRequest& request);

}  // namespace tuvalo::api
