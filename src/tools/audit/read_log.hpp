// What nodes answered to reads while the run was in progress. A log is its magic, then consecutive ReadRecords.
#pragma once

#include <filesystem>

#include "audit/node.hpp"

namespace tuvalo::audit {

inline constexpr std::string_view read_log_magic = "tuvalo-reads-1";

struct ReadRecord {
  std::string node_name;
  NodeStatus status;
  std::optional<ResultHeader> header;  // That of the reported height, if the node served it.
  TUVALO_FIELDS(node_name, status, header)
};

// Returns nothing if the node does not answer.
std::optional<ReadRecord> read_node_tip(const Node& node);
// Polls every node until the process is killed. Throws std::runtime_error if `path` exists or cannot be written.
void record_reads(const std::vector<Node>& nodes, const std::filesystem::path& path);
// Ignores a last record that is incomplete. Throws std::runtime_error if `path` is no read log, or holds no record.
std::vector<ReadRecord> load_read_log(const std::filesystem::path& path);

}  // namespace tuvalo::audit
