// The account's statement, rebuilt from an observer with the viewer key. Each request fetches only what is new.
#pragma once

#include <atomic>

#include "gateway/api_error.hpp"
#include "statement/statement.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::gateway {

class StatementService {
 public:
  // `runner` blocks while the observer answers, so it must serve nothing else.
  StatementService(TaskRunner& runner, const protocol::ChainId& chain_id, std::optional<std::string> observer_url,
                   std::optional<crypto::ViewerKey> viewer_key)
      : runner_(runner),
        chain_id_(chain_id),
        observer_url_(std::move(observer_url)),
        viewer_key_(std::move(viewer_key)) {}

  // Thread-safe. Unless it fails, calls `on_read` on the runner.
  [[nodiscard]] ApiResult<> read(std::function<void(ApiResult<json::value>)> on_read);

 private:
  ApiResult<json::value> update();

  TaskRunner& runner_;
  protocol::ChainId chain_id_;
  std::optional<std::string> observer_url_;
  std::optional<crypto::ViewerKey> viewer_key_;
  std::atomic<size_t> queued_count_ = 0;
  statement::Statement statement_;
};

}  // namespace tuvalo::gateway
