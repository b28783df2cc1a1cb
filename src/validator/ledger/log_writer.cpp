#include "ledger/log_writer.hpp"

namespace tuvalo::ledger {

// Over 20 s of bodies at 400,000 orders/s.
constexpr size_t max_queued_bytes = size_t{4} << 30;
constexpr size_t record_overhead_bytes = 4 << 10;
constexpr size_t large_queue_bytes = 128 << 10;
constexpr Duration write_timeout = 3s;

void LogWriter::append(Record record) {
  const auto* batch = std::get_if<protocol::BatchPtr>(&record);
  queued_bytes_ += record_overhead_bytes + (batch != nullptr ? (*batch)->body.get_byte_count() : 0);
  if (const auto* stored = std::get_if<storage::WitnessRecord>(&record))
    queued_bytes_ += stored->witnesses->get_byte_count();
  records_.push_back(std::move(record));
  if (queued_bytes_ <= max_queued_bytes) return;
  context_.report_fatal_error({fmt::format("a write to {} has not finished while {} more bytes arrived",
                                           context_.options.log.directory.string(), queued_bytes_)});
}

void LogWriter::sync(Task on_synced) {
  sync_handlers_.push_back(std::move(on_synced));
  flush();
}

void LogWriter::flush() {
  if (is_writing_ || (records_.empty() && sync_handlers_.empty())) return;
  is_writing_ = true;
  write_started_at_ = context_.clock.get_now();
  queued_bytes_ = 0;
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

void LogWriter::flush_if_large() {
  if (queued_bytes_ >= large_queue_bytes) flush();
}

bool LogWriter::is_stuck() const {
  return is_writing_ && context_.clock.get_now() - write_started_at_ >= write_timeout;
}

storage::StorageResult<> LogWriter::write_records(const Records& records, bool is_synced) const {
  std::vector<protocol::BatchPtr> batches;
  std::vector<storage::WitnessRecord> witnesses;
  for (const auto& record : records) {
    if (const auto* batch = std::get_if<protocol::BatchPtr>(&record)) {
      batches.push_back(*batch);
    } else if (const auto* stored = std::get_if<storage::WitnessRecord>(&record)) {
      witnesses.push_back(*stored);
    } else {
      TUVALO_TRY(context_.log->append_block(*std::get<protocol::BlockPtr>(record)));
    }
  }
  TUVALO_TRY(context_.log->append_batches(batches));
  TUVALO_TRY(context_.log->append_witnesses(witnesses));
  if (is_synced) return context_.log->sync();
  return {};
}

}  // namespace tuvalo::ledger
