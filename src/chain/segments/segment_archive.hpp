// An archive is a tree of segment files, in a directory or behind any HTTP server. It is never trusted.
#pragma once

#include <future>
#include <stop_token>

#include "api/api_client.hpp"
#include "segments/archive_location.hpp"
#include "segments/segment.hpp"

namespace tuvalo::segments {

// Its functions block, for at most `timeout` per file. Not thread-safe, but any number of processes may use one
// directory.
class SegmentArchive {
 public:
  SegmentArchive(storage::FileSystem& file_system, const ArchiveLocation& location, Duration timeout = 20s);
  SegmentArchive(std::string url, api::ApiClient::Transport transport);

  const std::string& get_name() const { return name_; }
  // The group of ArchiveLocation::first_height.
  uint64_t get_first_group() const { return first_group_; }
  bool is_directory() const { return file_system_ != nullptr; }
  // Once a stop is requested, a call that waits for the archive fails within a tenth of a second.
  void set_stop_token(std::stop_token stop_token) { stop_token_ = std::move(stop_token); }

  // Decodes the segment that starts at `first_height`, and does not verify it. ErrorKind::damaged means that a valid
  // file may replace this one, and ErrorKind::fatal that the archive is unreachable, of another chain or of a later
  // format.
  [[nodiscard]] StorageResult<Segment> read_segment(const protocol::ChainId& chain_id, protocol::Height first_height);

  // The first height of some segment above `height`, if one is found. A directory is listed. An HTTP server has no
  // listing, so the next 64 groups are tried, and later ones in steps of a 64th of their distance. Only an answer that
  // a file is absent counts as its absence.
  [[nodiscard]] StorageResult<std::optional<protocol::Height>> find_later_segment(protocol::Height height);

  // The rest requires is_directory().

  // Atomic and durable. It fails if the archive's directory does not exist, as when its disk is not mounted.
  [[nodiscard]] StorageResult<> write_segment(Segment segment);
  // Makes a file of another writer durable, and evicts it from the page cache, so that the next read tests the disk.
  [[nodiscard]] StorageResult<> sync_segment(protocol::Height first_height);
  // Reads only the start of the file, and checks nothing.
  std::optional<SegmentHeader> read_header(protocol::Height first_height);

 private:
  std::string get_path(protocol::Height first_height) const;
  StorageResult<Bytes> read_file(protocol::Height first_height);
  // Calls `access` on another thread, because a call to a network file system may never return. It may outlive this
  // object. After a timeout, later calls fail at once until it has returned.
  template <class Value>
  StorageResult<Value> run_detached(std::function<StorageResult<Value>()> access, Duration timeout);
  template <class Value>
  StorageResult<Value> access_directory(std::function<StorageResult<Value>(storage::FileSystem&)> access);

  std::string name_;
  uint64_t first_group_ = 0;
  storage::FileSystem* file_system_ = nullptr;
  api::ApiClient::Transport transport_;
  Duration timeout_{};
  std::shared_future<void> last_access_;
  std::stop_token stop_token_;
};

std::vector<SegmentArchive> open_archives(std::span<const ArchiveLocation> locations);

}  // namespace tuvalo::segments
