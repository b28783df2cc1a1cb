#include "gateway/statement_service.hpp"

#include <boost/json/parse.hpp>

#include "statement/format.hpp"

namespace tuvalo::gateway {

constexpr size_t max_queued_count = 8;

ApiResult<> StatementService::read(std::function<void(ApiResult<json::value>)> on_read) {
  return read_summary({}, [on_read = std::move(on_read)](ApiResult<json::value> summary) {
    on_read(summary.map([](json::value& value) { return std::move(value.as_object().at("entries")); }));
  });
}

ApiResult<> StatementService::read_summary(StatementQuery query, std::function<void(ApiResult<json::value>)> on_read) {
  if (!observer_url_ || !viewer_key_) {
    return make_api_error(ErrorCode::unsupported, "The statement needs {} in the gateway's configuration.",
                          observer_url_ ? "viewer_key_file" : "observer_url");
  }
  if (queued_count_ >= max_queued_count) {
    return make_api_error(ErrorCode::too_many_requests, "{} statement requests are waiting.", max_queued_count);
  }
  ++queued_count_;
  runner_.post([this, query, on_read = std::move(on_read)] {
    on_read(update(query));
    --queued_count_;
  });
  return {};
}

void StatementService::read_entries(protocol::Height min_height,
                                    std::function<void(Result<std::span<const statement::Entry>>)> on_read) {
  runner_.post([this, min_height, on_read = std::move(on_read)] {
    const Result<const statement::Statement*> current = fetch_statement(false);
    if (!current) return on_read(tl::unexpected(current.error()));
    if ((*current)->height < min_height) {
      return on_read(make_error("the observer is at height {}, expected {}", (*current)->height, min_height));
    }
    on_read(std::span((*current)->entries));
  });
}

Result<const statement::Statement*> StatementService::fetch_statement(bool proves_completeness) {
  api::ApiClient observer(*observer_url_);
  statement::Statement& current = proves_completeness ? proven_statement_ : statement_;
  TUVALO_TRY(statement::update_statement(current, *viewer_key_, observer,
                                         {.chain_id = chain_id_, .proves_completeness = proves_completeness}));
  return &current;
}

ApiResult<json::value> StatementService::update(const StatementQuery& query) {
  const Result<const statement::Statement*> updated = fetch_statement(query.proves_completeness);
  if (!updated) return make_api_error(ErrorCode::unavailable, "{}", updated.error().message);
  const statement::Statement& current = **updated;
  const auto entries =
      std::span(current.entries).last(std::min<uint64_t>(current.entries.size(), query.max_entry_count));
  return json::object{
      {"height", current.height.value},
      {"isProvenComplete", current.is_proven_complete},
      {"entryCount", current.entries.size()},
      {"entries", json::parse(statement::format_entries(entries, current.markets, statement::Format::json))}};
}

}  // namespace tuvalo::gateway
