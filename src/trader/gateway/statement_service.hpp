// The account's statement, rebuilt from an observer with the viewer key. Each request fetches only what is new.
#pragma once

#include <atomic>

#include "gateway/api_error.hpp"
#include "statement/statement.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::gateway {

struct StatementQuery {
  uint64_t max_entry_count = UINT64_MAX;  // The newest are returned.
  bool proves_completeness = false;
};

class StatementService {
 public:
  // `runner` blocks while the observer answers, so it must serve nothing else.
  StatementService(TaskRunner& runner, const protocol::ChainId& chain_id, std::optional<std::string> observer_url,
                   std::optional<crypto::ViewerKey> viewer_key)
      : runner_(runner),
        chain_id_(chain_id),
        observer_url_(std::move(observer_url)),
        viewer_key_(std::move(viewer_key)) {}

  // Both are thread-safe and, unless they fail, call `on_read` on the runner. The first gives the array of all entries,
  // and the second an object that also says how far the entries reach and whether they are proven complete.
  [[nodiscard]] ApiResult<> read(std::function<void(ApiResult<json::value>)> on_read);
  [[nodiscard]] ApiResult<> read_summary(StatementQuery query, std::function<void(ApiResult<json::value>)> on_read);

  bool is_configured() const { return observer_url_ && viewer_key_; }
  // Calls `on_read` on the runner with all entries, valid during the call, or with an error unless the statement
  // reaches `min_height`. Needs is_configured().
  void read_entries(protocol::Height min_height,
                    std::function<void(Result<std::span<const statement::Entry>>)> on_read);

 private:
  Result<const statement::Statement*> fetch_statement(bool proves_completeness);
  ApiResult<json::value> update(const StatementQuery& query);

  TaskRunner& runner_;
  protocol::ChainId chain_id_;
  std::optional<std::string> observer_url_;
  std::optional<crypto::ViewerKey> viewer_key_;
  std::atomic<size_t> queued_count_ = 0;
  statement::Statement statement_;
  // Separate, because an update without a proof of completeness would discard the proof so far.
  statement::Statement proven_statement_;
};

}  // namespace tuvalo::gateway
