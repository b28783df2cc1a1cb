// Appends to the batch log with group commit: one write or sync is in progress at a time, and everything that arrives
// meanwhile forms the next.
#pragma once

#include "ledger/context.hpp"

namespace tuvalo::ledger {

class LogWriter {
 public:
  using Record = std::variant<protocol::BatchPtr, storage::WitnessRecord, protocol::BlockPtr>;

  explicit LogWriter(Context& context) : context_(context) {}

  // Stops the node if the disk has fallen so far behind that the records no longer fit in memory.
  void append(Record record);
  void sync(Task on_synced);
  // Starts writing the appended records.
  void flush();
  // Keeps the work of a later sync small, without waking the log's thread for a few records.
  void flush_if_large();
  // Whether the current write or sync has taken seconds. No vote leaves meanwhile.
  bool is_stuck() const;

 private:
  using Records = std::vector<Record>;

  storage::StorageResult<> write_records(const Records& records, bool is_synced) const;

  Context& context_;
  Records records_;
  size_t queued_bytes_ = 0;
  std::vector<Task> sync_handlers_;
  bool is_writing_ = false;
  Instant write_started_at_{};
};

}  // namespace tuvalo::ledger
