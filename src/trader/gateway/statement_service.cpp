#include "gateway/statement_service.hpp"

#include <boost/json/parse.hpp>

#include "statement/format.hpp"

namespace tuvalo::gateway {

constexpr size_t max_queued_count = 8;
constexpr uint64_t max_page_entry_count = 50'000;
// Below the HTTP server's reply timeout.
constexpr Duration update_timeout = 20s;

void StatementService::set_directory(const storage::Path& directory, const crypto::SecretKey& key) {
  file_.emplace(platform_, directory / "entries", key);
  proven_file_.emplace(platform_, directory / "proven-entries", key);
}

ApiResult<> StatementService::read_page(StatementQuery query, std::function<void(ApiResult<json::value>)> on_read) {
  if (!is_configured()) {
    return make_api_error(ErrorCode::unsupported, "The statement needs {} in the gateway's configuration.",
                          platform_.update_statement ? "viewer_key_file" : "observer_url");
  }
  if (queued_count_ >= max_queued_count) {
    return make_api_error(ErrorCode::too_many_requests,
                          "{} statement requests are waiting for its update, which has fetched {} entries.",
                          max_queued_count, fetched_entry_count_.load());
  }
  struct Request {
    std::function<void(ApiResult<json::value>)> on_read;
    std::atomic<bool> is_answered = false;
  };
  const auto request = std::make_shared<Request>(std::move(on_read));
  timer_runner_.post_after(update_timeout, [this, weak_request = std::weak_ptr(request)] {
    const auto waiting = weak_request.lock();
    if (!waiting || waiting->is_answered.exchange(true)) return;
    waiting->on_read(make_api_error(ErrorCode::unavailable,
                                    "The statement's update has fetched {} entries, and continues. Ask again.",
                                    fetched_entry_count_.load()));
  });
  ++queued_count_;
  runner_.post([this, query, request] {
    if (!request->is_answered) {
      ApiResult<json::value> page = describe_page(query);
      if (!request->is_answered.exchange(true)) request->on_read(std::move(page));
    }
    --queued_count_;
  });
  return {};
}

void StatementService::read_entries(protocol::Height min_height, std::function<void(const statement::Entry&)> on_entry,
                                    std::function<void(const Result<>&)> on_end) {
  runner_.post([this, min_height, on_entry = std::move(on_entry), on_end = std::move(on_end)] {
    on_end(update_file(false).and_then([&](EntryFile* file) -> Result<> {
      const statement::Statement& current = file->get_statement();
      if (current.height < min_height)
        return make_error("the observer is at height {}, expected {}", current.height, min_height);
      return file->read_entries(0, current.entry_count, on_entry);
    }));
  });
}

Result<EntryFile*> StatementService::update_file(bool proves_completeness) {
  EntryFile& file = proves_completeness ? *proven_file_ : *file_;
  statement::UpdateOptions options{.chain_id = chain_id_, .proves_completeness = proves_completeness};
  options.on_entry = [this](uint64_t index, const statement::Entry& /*entry*/) { fetched_entry_count_ = index + 1; };
  TUVALO_TRY(file.update_entries(*viewer_key_, std::move(options)));
  return &file;
}

ApiResult<json::value> StatementService::describe_page(const StatementQuery& query) {
  const auto convert_error = [](const Error& error) { return ApiError{ErrorCode::unavailable, error.message}; };
  EntryFile& file = *TUVALO_TRY(update_file(query.proves_completeness).map_error(convert_error));
  const statement::Statement& current = file.get_statement();
  const uint64_t total_count = current.entry_count;
  const uint64_t first_index =
      std::min(query.first_index.value_or(total_count - std::min(total_count, query.max_entry_count)), total_count);
  const uint64_t entry_count = std::min(total_count - first_index, query.max_entry_count);
  if (entry_count > max_page_entry_count) {
    return make_api_error(ErrorCode::invalid_parameter,
                          "The statement has {} entries, and a reply at most {}. Page with 'fromIndex' and 'limit'.",
                          total_count, max_page_entry_count);
  }
  std::vector<statement::Entry> entries;
  const auto add_entry = [&](const statement::Entry& entry) { entries.push_back(entry); };
  TUVALO_TRY(file.read_entries(first_index, first_index + entry_count, add_entry).map_error(convert_error));
  json::object page{{"height", current.height.value},
                    {"isProvenComplete", current.is_proven_complete},
                    {"entryCount", total_count},
                    {"firstIndex", first_index}};
  page["entries"] = json::parse(statement::format_entries(entries, current.markets, statement::Format::json));
  return page;
}

}  // namespace tuvalo::gateway
