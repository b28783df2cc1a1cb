#include "load/history.hpp"

#include <zlib.h>

#include "protocol/limits.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::load {
namespace {

using protocol::Height;

// The digit is the format version.
constexpr std::string_view file_magic = "tuvalo-history-4";
constexpr size_t target_frame_bytes = 256 << 10;
constexpr size_t max_queued_frame_count = 2048;
// No record concerns this height, so it marks the frame that holds the RunSummary.
constexpr Height summary_frame_height{UINT64_MAX};

struct FrameHeader {
  uint64_t first_height = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;  // CRC-32 of `first_height` and the records.
};

uint32_t compute_checksum(uint64_t first_height, ByteView records) {
  const uLong seed = crc32_z(0, std::bit_cast<FixedBytes<8>>(first_height).data(), sizeof first_height);
  return crc32_z(seed, records.data(), records.size());
}

}  // namespace

Height OrderRecord::get_first_height() const {
  return expiry.height - std::min(expiry.height.value, protocol::max_expiry_blocks);
}

bool is_counted_fill(const protocol::TradingEvent& event) {
  const auto* fill = std::get_if<protocol::FillEvent>(&event);
  return fill != nullptr && (fill->type == protocol::FillType::taker || fill->type == protocol::FillType::liquidation);
}

void HistoryFrame::add_record(const HistoryRecord& record) {
  const Height height = std::visit(Overloaded{[](const OrderRecord& order) { return order.get_first_height(); },
                                              [](const UpdateRecord& entry) { return entry.update.height; },
                                              [](const auto& other) { return other.height; }},
                                   record);
  first_height = std::min(first_height, height);
  Encoder(records).write(record);
}

HistoryWriter::HistoryWriter(const std::filesystem::path& path) : path_(path), file_(path, std::ios::binary) {}

HistoryWriter::~HistoryWriter() { stop_thread(); }

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::create(const std::filesystem::path& path) {
  std::unique_ptr<HistoryWriter> writer(new HistoryWriter(path));
  if (!(writer->file_ << file_magic << std::flush)) {
    return make_error("cannot write the history {}: {}", path.string(), std::strerror(errno));
  }
  writer->thread_ = std::thread(&HistoryWriter::write_queued_frames, writer.get());
  return writer;
}

void HistoryWriter::write_frame(HistoryFrame frame) {
  std::unique_lock lock(mutex_);
  queue_changed_.wait(lock, [this] { return queue_.size() < max_queued_frame_count; });
  queue_.push_back(std::move(frame));
  queue_changed_.notify_all();
}

void HistoryWriter::write_queued_frames() {
  while (true) {
    std::unique_lock lock(mutex_);
    queue_changed_.wait(lock, [this] { return !queue_.empty() || is_stopping_; });
    if (queue_.empty()) return;
    const HistoryFrame frame = std::move(queue_.front());
    queue_.pop_front();
    queue_changed_.notify_all();
    lock.unlock();

    const FrameHeader header{frame.first_height.value, static_cast<uint32_t>(frame.records.size()),
                             compute_checksum(frame.first_height.value, frame.records)};
    file_.write(reinterpret_cast<const char*>(&header), sizeof header) << to_text(frame.records) << std::flush;
    if (!file_ && status_)
      status_ = make_error("cannot write the history {}: {}", path_.string(), std::strerror(errno));
  }
}

void HistoryWriter::stop_thread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  queue_changed_.notify_all();
  if (thread_.joinable()) thread_.join();
}

Result<> HistoryWriter::finish(const RunSummary& summary) {
  write_frame({summary_frame_height, encode(summary)});
  stop_thread();
  return status_;
}

void HistoryBuffer::add_record(const HistoryRecord& record) {
  if (!is_enabled()) return;
  if (frame_.records.empty()) frame_.records.reserve(target_frame_bytes + (4 << 10));
  frame_.add_record(record);
  if (frame_.records.size() >= target_frame_bytes) flush();
}

void HistoryBuffer::flush() {
  if (!frame_.records.empty()) writer_->write_frame(std::exchange(frame_, {}));
}

}  // namespace tuvalo::load
