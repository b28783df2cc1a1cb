#include "sync/log_writer.hpp"

namespace tuvalo::sync {

void LogWriter::sync(Task on_synced) {
  sync_handlers_.push_back(std::move(on_synced));
  flush();
}

void LogWriter::flush() {
  if (is_writing_ || (records_.empty() && sync_handlers_.empty())) return;
  is_writing_ = true;
  const bool is_synced = !sync_handlers_.empty();
  context_.run_task(
      context_.runners.log,
      [this, is_synced, records = std::exchange(records_, {})] {
        return context_.check_write(write_records(records, is_synced));
      },
      [this, handlers = std::exchange(sync_handlers_, {})](bool is_written) {
        if (!is_written || context_.has_failed) return;
        is_writing_ = false;
        if (!sync_handlers_.empty()) flush();
        for (const Task& handler : handlers) handler();
      });
}

storage::StorageResult<> LogWriter::write_records(const Records& records, bool is_synced) const {
  for (const auto& record : records) {
    if (const auto* batch = std::get_if<protocol::BatchPtr>(&record)) {
      TUVALO_TRY(context_.log->append_batch(**batch));
    } else {
      TUVALO_TRY(context_.log->append_block(*std::get<protocol::BlockPtr>(record)));
    }
  }
  if (is_synced) return context_.log->sync();
  return {};
}

}  // namespace tuvalo::sync
