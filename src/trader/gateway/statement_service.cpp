#include "gateway/statement_service.hpp"

#include <boost/json/parse.hpp>

#include "statement/format.hpp"

namespace tuvalo::gateway {

constexpr size_t max_queued_count = 8;

ApiResult<> StatementService::read(std::function<void(ApiResult<json::value>)> on_read) {
  if (!observer_url_ || !viewer_key_) {
    return make_api_error(ErrorCode::unsupported, "The statement needs {} in the gateway's configuration.",
                          observer_url_ ? "viewer_key_file" : "observer_url");
  }
  if (queued_count_ >= max_queued_count) {
    return make_api_error(ErrorCode::too_many_requests, "{} statement requests are waiting.", max_queued_count);
  }
  ++queued_count_;
  runner_.post([this, on_read = std::move(on_read)] {
    on_read(update());
    --queued_count_;
  });
  return {};
}

ApiResult<json::value> StatementService::update() {
  api::ApiClient observer(*observer_url_);
  const Result<> updated = statement::update_statement(statement_, *viewer_key_, observer, {.chain_id = chain_id_});
  if (!updated) return make_api_error(ErrorCode::unavailable, "{}", updated.error().message);
  return json::parse(statement::format_entries(statement_.entries, *statement_.genesis, statement::Format::json));
}

}  // namespace tuvalo::gateway
