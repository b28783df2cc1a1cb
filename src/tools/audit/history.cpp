#include "audit/history.hpp"

#include <zlib.h>

namespace tuvalo::audit {
namespace {

using RecordsByHeight = std::map<Height, HeightRecords>;

void add_record(RecordsByHeight& records, const OrderRecord& order) {
  records[order.expiry_height - std::min(order.expiry_height, max_expiry_blocks)].orders.push_back(order);
}
void add_record(RecordsByHeight& records, UpdateRecord& record) {
  const Height height = record.update.height.value;
  records[height].updates.push_back(std::move(record));
}
void add_record(RecordsByHeight& records, const ResultRecord& result) {
  records[result.height].results.push_back(result);
}
void add_record(RecordsByHeight& records, const DepositRecord& deposit) {
  records[deposit.height].deposits.push_back(deposit);
}
void add_record(RecordsByHeight& records, const StallRecord& stall) { records[stall.height].stalls.push_back(stall); }
void add_record(RecordsByHeight& records, const PromiseRecord& promise) {
  records[promise.height].promises.push_back(promise);
}

// Before version 3 an order has a TradingAction and no stream position. Before version 4 it ends with `saved_height`.
OrderRecord read_old_order(std::string_view& input, char version) {
  uint8_t record_index = 0;
  OrderRecord order{};
  read_values(input, record_index, order.id, order.trader, order.expiry_height, order.expiry_time_ms);
  if (version < '3') {
    read_values(input, std::get<TradingAction>(order.action));
  } else {
    read_values(input, order.action, order.stream);
  }
  read_values(input, order.intended_time_us, order.preconfirmation, order.refusal, order.resolution,
              order.resolution_time_us, order.saved_height);
  return order;
}

template <class T>
void append_elements(std::vector<T>& target, std::vector<T>& source) {
  if (target.empty()) return target.swap(source);
  std::ranges::move(source, std::back_inserter(target));
}

}  // namespace

uint32_t compute_frame_checksum(Height first_height, std::string_view records) {
  const uLong seed = crc32_z(0, reinterpret_cast<const Bytef*>(&first_height), sizeof first_height);
  return crc32_z(seed, reinterpret_cast<const Bytef*>(records.data()), records.size());
}

HistoryFile::HistoryFile(const std::filesystem::path& path) : path_(path), file_(path, std::ios::binary) {
  if (!file_) throw std::runtime_error(fmt::format("cannot read {}: {}", path.string(), std::strerror(errno)));
  std::string magic(history_magic.size(), '\0');
  file_.read(magic.data(), std::ssize(magic));
  version_ = magic.back();
  if (!magic.starts_with(history_magic.substr(0, magic.size() - 1)) || version_ < '1' ||
      version_ > history_magic.back()) {
    throw std::runtime_error(
        fmt::format("{} is not a history: it does not start with '{}'", path.string(), history_magic));
  }
  uint64_t offset = magic.size();
  for (FrameHeader header = read_header(offset); header.first_height != summary_frame_height;
       header = read_header(offset)) {
    unread_offsets_.emplace(header.first_height, offset);
    offset += sizeof header + header.size;
  }
  summary_ = decode_value<RunSummary>(read_frame(offset));
}

FrameHeader HistoryFile::read_header(uint64_t offset) {
  FrameHeader header{};
  if (file_.seekg(static_cast<std::streamoff>(offset)).read(reinterpret_cast<char*>(&header), sizeof header))
    return header;
  throw std::runtime_error(fmt::format("{} is truncated, or its run did not end", path_.string()));
}

std::string HistoryFile::read_frame(uint64_t offset) {
  const FrameHeader header = read_header(offset);
  std::string records(std::min<uint64_t>(header.size, std::filesystem::file_size(path_)), '\0');
  if (file_.read(records.data(), std::ssize(records)) &&
      compute_frame_checksum(header.first_height, records) == header.checksum) {
    return records;
  }
  throw std::runtime_error(fmt::format("the frame at offset {} of {} fails its checksum", offset, path_.string()));
}

HeightRecords HistoryFile::read_records(Height height) {
  while (!unread_offsets_.empty() && unread_offsets_.begin()->first <= height) {
    const std::string frame = read_frame(unread_offsets_.extract(unread_offsets_.begin()).mapped());
    for (std::string_view input = frame; !input.empty();) {
      HistoryRecord record;
      if (version_ < history_magic.back() && input.front() == 0) {
        record = read_old_order(input, version_);
      } else {
        read_values(input, record);
      }
      std::visit([this](auto& alternative) { add_record(records_, alternative); }, record);
    }
  }
  HeightRecords merged{.run = summary_};
  for (; !records_.empty() && records_.begin()->first <= height; records_.erase(records_.begin())) {
    HeightRecords& next = records_.begin()->second;
    append_elements(merged.orders, next.orders);
    append_elements(merged.updates, next.updates);
    append_elements(merged.results, next.results);
    append_elements(merged.deposits, next.deposits);
    append_elements(merged.stalls, next.stalls);
    append_elements(merged.promises, next.promises);
  }
  return merged;
}

}  // namespace tuvalo::audit
