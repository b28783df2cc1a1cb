#include "audit/read_log.hpp"

#include <fstream>
#include <thread>

#include "audit/parallel.hpp"

namespace tuvalo::audit {
namespace {

constexpr std::chrono::milliseconds poll_interval{200};
constexpr size_t max_record_bytes = 512;

}  // namespace

std::optional<ReadRecord> read_node_tip(const Node& node) {
  std::optional<ReadRecord> record;
  try {
    record = {node.name, node.read_status()};
    const auto results = node.read_range<PublishedResult>("results", record->status.height, 1, without_outputs);
    if (!results.empty()) record->header = results[0].certificate.header;
    return record;
  } catch (const NodeError&) {
    return record;
  }
}

void record_reads(const std::vector<Node>& nodes, const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) throw std::runtime_error(fmt::format("{} already exists", path.string()));
  std::ofstream file(path, std::ios::binary);
  std::mutex file_mutex;
  const auto append_bytes = [&](std::string_view bytes) {
    const std::lock_guard lock(file_mutex);
    if (!(file << bytes << std::flush)) throw std::runtime_error(fmt::format("cannot write {}", path.string()));
  };
  append_bytes(read_log_magic);
  run_parallel(nodes.size(), nodes.size(), [&](size_t index) {
    for (;; std::this_thread::sleep_for(poll_interval)) {
      const std::optional<ReadRecord> record = read_node_tip(nodes[index]);
      append_bytes(record ? encode_values(*record) : "");
    }
  });
}

std::vector<ReadRecord> load_read_log(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  const std::string bytes(std::istreambuf_iterator<char>(file), {});
  if (!bytes.starts_with(read_log_magic))
    throw std::runtime_error(fmt::format("{} does not start with '{}'", path.string(), read_log_magic));
  std::vector<ReadRecord> records;
  for (std::string_view input = std::string_view(bytes).substr(read_log_magic.size()); !input.empty();) {
    const size_t remaining_size = input.size();
    try {
      ReadRecord record;
      read_values(input, record);
      records.push_back(std::move(record));
    } catch (const DecodeError& error) {
      if (remaining_size < max_record_bytes) break;
      throw std::runtime_error(
          fmt::format("record {} of {} is damaged: {}", records.size(), path.string(), error.what()));
    }
  }
  if (records.empty()) throw std::runtime_error(fmt::format("{} holds no read", path.string()));
  return records;
}

}  // namespace tuvalo::audit
