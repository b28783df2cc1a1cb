#include "operator_tools/source_client.hpp"

namespace tuvalo::operator_tools {
namespace {

constexpr size_t max_source_body_bytes = size_t{8} << 20;

Result<PriceReply> parse_response(const PriceSource& source, const Result<net::HttpResponse>& response) {
  if (!response) {
    // The client's error is "GET URL failed: CAUSE", and the URL has no space.
    const size_t offset = response.error().message.find(" failed: ");
    return make_error("the request{}",
                      offset != std::string::npos ? response.error().message.substr(offset) : " failed");
  }
  if (response->status != 200) return make_error("status {}", response->status);
  return PriceReply::parse(source, response->body);
}

}  // namespace

SourceClient::SourceClient(const PriceSource& source, Duration timeout, RequestBackoff& rate_limit, const Clock& clock)
    : source_(source),
      rate_limit_(rate_limit),
      failure_backoff_(clock),
      client_(source.get_origin(), {timeout, max_source_body_bytes, timeout}) {}

void SourceClient::start_request() {
  if (rate_limit_.get_remaining_delay() > 0s || failure_backoff_.get_remaining_delay() > 0s) return;
  response_ = std::async(std::launch::async,
                         [this] { return client_.send_request("GET", source_.url.target, {}, source_.headers); });
}

Result<PriceReply> SourceClient::finish_request() {
  if (!response_.valid()) return tl::unexpected(last_error_.value_or(Error{"its provider is rate limited"}));
  const Result<net::HttpResponse> response = response_.get();
  Result<PriceReply> reply = parse_response(source_, response);
  if (reply) {
    last_error_.reset();
    failure_backoff_.record_success();
    rate_limit_.record_success();
    return reply;
  }
  last_error_ = reply.error();
  if (response && rate_limit_.record_rate_limit(*response)) {
    last_error_->message +=
        fmt::format(", so its provider gets no request for {} s",
                    std::chrono::ceil<std::chrono::seconds>(rate_limit_.get_remaining_delay()).count());
  } else {
    failure_backoff_.record_failure();
  }
  return tl::unexpected(*last_error_);
}

}  // namespace tuvalo::operator_tools
