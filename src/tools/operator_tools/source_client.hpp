// Queries one price source, and sends nothing while the source or its provider is in backoff.
#pragma once

#include <future>

#include "operator_tools/price_reply.hpp"
#include "operator_tools/request_backoff.hpp"

namespace tuvalo::operator_tools {

// Not thread-safe.
class SourceClient {
 public:
  // `rate_limit` is shared by the sources of one provider. The references must outlive the client.
  SourceClient(const PriceSource& source, Duration timeout, RequestBackoff& rate_limit, const Clock& clock);

  // Returns at once, so that all sources can be queried together.
  void start_request();
  // Waits for the request. In backoff it repeats the last error. No error holds the URL's path or query.
  [[nodiscard]] Result<PriceReply> finish_request();

 private:
  const PriceSource& source_;
  RequestBackoff& rate_limit_;
  RequestBackoff failure_backoff_;
  net::HttpClient client_;
  std::optional<Error> last_error_;
  std::future<Result<net::HttpResponse>> response_;  // uses `client_`
};

}  // namespace tuvalo::operator_tools
