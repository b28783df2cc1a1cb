// The file in which a load run records what its clients sent and received. It is a sequence of checksummed frames, each
// naming the lowest height that its records concern, so a reader can follow the chain without holding the whole file.
// The reader is the auditor's, in audit/history.hpp.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <fstream>
#include <thread>

#include "protocol/action.hpp"
#include "protocol/client_messages.hpp"
#include "util/time.hpp"

namespace tuvalo::load {

// `not_sent`: the SDK itself rejected the order. `unknown`: the SDK said that it can never learn the outcome.
TUVALO_NAMED_ENUM(Resolution, unresolved, finalized, dropped, unknown, not_sent)

struct PreconfirmationRecord {
  Duration time{};
  protocol::Epoch epoch;
  protocol::Round round;
  TUVALO_FIELDS(time, epoch, round)
};

// The whole life of one order. Every time in a record counts from the start of the run.
struct OrderRecord {
  protocol::OrderId id{};
  uint32_t trader = 0;
  protocol::Expiry expiry;
  protocol::AccountOperation action;
  protocol::StreamPosition stream;
  Duration intended_time{};
  std::optional<PreconfirmationRecord> preconfirmation;
  std::optional<protocol::AdmissionRefusal> refusal;
  Resolution resolution = Resolution::unresolved;
  Duration resolution_time{};
  protocol::Height saved_height;                      // If `resolution` is finalized.
  std::optional<PreconfirmationRecord> sequencing;    // The promise that fixed its priority.
  std::optional<protocol::OrderId> atomic_bundle_id;  // The first id of its bundle, if that is atomic.
  TUVALO_FIELDS(id, trader, expiry, action, stream, intended_time, preconfirmation, refusal, resolution,
                resolution_time, saved_height, sequencing, atomic_bundle_id)

  // The lowest height at which the order may execute.
  protocol::Height get_first_height() const;
};

struct UpdateRecord {
  uint32_t trader = 0;
  protocol::AccountUpdate update;
  TUVALO_FIELDS(trader, update)
};

// A result that a client verified.
struct ResultRecord {
  protocol::Height height;
  protocol::Hash block_hash{};
  protocol::Hash result_root{};
  TUVALO_FIELDS(height, block_hash, result_root)
  bool operator==(const ResultRecord&) const = default;
};

// A deposit that the run asked the validators to attest when its clients had seen `height`.
struct DepositRecord {
  protocol::Height height;
  uint32_t trader = 0;
  protocol::Money amount;
  TUVALO_FIELDS(height, trader, amount)
};

// A period in which no client verified a new block. It began at `height`.
struct StallRecord {
  protocol::Height height;
  Duration duration{};
  bool was_reported = false;  // Whether the SDK said `stalled` in it.
  TUVALO_FIELDS(height, duration, was_reported)
};

using HistoryRecord = std::variant<OrderRecord, UpdateRecord, ResultRecord, DepositRecord, StallRecord>;

// The last frame of a complete history.
struct RunSummary {
  protocol::ChainId chain_id{};
  protocol::Height last_height;  // The highest that a client verified.
  uint64_t end_time_ms = 0;      // Unix time.
  TUVALO_FIELDS(chain_id, last_height, end_time_ms)
};

// True for exactly one side of each trade: the taker or the liquidated account.
bool is_counted_fill(const protocol::TradingEvent& event);

struct HistoryFrame {
  protocol::Height first_height{UINT64_MAX};
  Bytes records;

  void add_record(const HistoryRecord& record);
};

// Writes on a thread of its own. Thread-safe.
class HistoryWriter {
 public:
  [[nodiscard]] static Result<std::unique_ptr<HistoryWriter>> create(const std::filesystem::path& path);
  ~HistoryWriter();

  // Blocks while too many frames are queued.
  void write_frame(HistoryFrame frame);
  // The last call. Returns the first failure of any write.
  [[nodiscard]] Result<> finish(const RunSummary& summary);

 private:
  explicit HistoryWriter(const std::filesystem::path& path);
  void write_queued_frames();
  void stop_thread();

  std::filesystem::path path_;
  std::ofstream file_;
  Result<> status_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<HistoryFrame> queue_;
  bool is_stopping_ = false;
  std::thread thread_;
};

// Collects one thread's records into frames. With a null `writer` it discards them.
class HistoryBuffer {
 public:
  explicit HistoryBuffer(HistoryWriter* writer) : writer_(writer) {}

  bool is_enabled() const { return writer_ != nullptr; }
  void add_record(const HistoryRecord& record);
  void flush();

 private:
  HistoryWriter* writer_;
  HistoryFrame frame_;
};

}  // namespace tuvalo::load
