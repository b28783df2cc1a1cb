// Reads the history files of `tuvalo load` (docs/benchmarking.md) in order of height, holding only a few frames.
#pragma once

#include <filesystem>
#include <fstream>
#include <map>

#include "audit/chain_types.hpp"

namespace tuvalo::audit {

inline constexpr std::string_view history_magic = "tuvalo-history-4";
inline constexpr Height summary_frame_height = UINT64_MAX;

TUVALO_NAMED_ENUM(Resolution, unresolved, finalized, dropped, unknown, not_sent)

struct FrameHeader {
  Height first_height;
  uint32_t size;
  uint32_t checksum;
  TUVALO_FIELDS(first_height, size, checksum)
};

struct Preconfirmation {
  int64_t time_us;
  uint32_t epoch;
  uint64_t round;
  TUVALO_FIELDS(time_us, epoch, round)
};

struct OrderRecord {
  Hash id;
  TraderIndex trader;
  Height expiry_height;
  uint64_t expiry_time_ms;
  AccountOperation action;
  StreamPosition stream;
  int64_t intended_time_us;
  std::optional<Preconfirmation> preconfirmation;
  std::optional<uint8_t> refusal;
  Resolution resolution;
  int64_t resolution_time_us;
  Height saved_height;
  std::optional<Preconfirmation> sequencing{};
  std::optional<Hash> atomic_bundle_id{};
  TUVALO_FIELDS(id, trader, expiry_height, expiry_time_ms, action, stream, intended_time_us, preconfirmation, refusal,
                resolution, resolution_time_us, saved_height, sequencing, atomic_bundle_id)
};

struct UpdateRecord {
  TraderIndex trader;
  AccountUpdate update;
  TUVALO_FIELDS(trader, update)
};

struct ResultRecord {
  Height height;
  Hash block_hash;
  Hash result_root;
  TUVALO_FIELDS(height, block_hash, result_root)
};

struct DepositRecord {
  Height height;
  TraderIndex trader;
  int64_t amount;
  TUVALO_FIELDS(height, trader, amount)
};

struct StallRecord {
  Height height;
  int64_t duration_us;
  bool was_reported;
  TUVALO_FIELDS(height, duration_us, was_reported)
};

// A promise of a whole batch, as protocol version 1 made them.
struct PromiseRecord {
  Height height;
  uint32_t epoch;
  uint64_t round;
  LaneTip batch;
  Hash previous_digest;
  TUVALO_FIELDS(height, epoch, round, batch, previous_digest)
};

using HistoryRecord = std::variant<OrderRecord, UpdateRecord, ResultRecord, DepositRecord, StallRecord, PromiseRecord>;

struct RunSummary {
  Hash chain_id;
  Height last_height;
  uint64_t end_time_ms;
  TUVALO_FIELDS(chain_id, last_height, end_time_ms)
};

// One history's records for one height. An order belongs to the first height at which it may execute.
struct HeightRecords {
  RunSummary run{};
  std::vector<OrderRecord> orders;
  std::vector<UpdateRecord> updates;
  std::vector<ResultRecord> results;
  std::vector<DepositRecord> deposits;
  std::vector<StallRecord> stalls;
  std::vector<PromiseRecord> promises;
};

uint32_t compute_frame_checksum(Height first_height, std::string_view records);

// Throws std::runtime_error if the file is unreadable, incomplete or damaged.
class HistoryFile {
 public:
  explicit HistoryFile(const std::filesystem::path& path);

  const RunSummary& get_summary() const { return summary_; }
  // Each call takes a greater `height`, and returns the records up to it that no earlier call returned.
  HeightRecords read_records(Height height);

 private:
  FrameHeader read_header(uint64_t offset);
  std::string read_frame(uint64_t offset);

  std::filesystem::path path_;
  std::ifstream file_;
  char version_ = 0;  // The last character of the magic.
  RunSummary summary_{};
  std::multimap<Height, uint64_t> unread_offsets_;
  std::map<Height, HeightRecords> records_;
};

}  // namespace tuvalo::audit
