// Reads verified results of any height from a node's archives. Its functions block. Not thread-safe.
#pragma once

#include "segments/segment_archive.hpp"

namespace tuvalo::segments {

class SegmentReader {
 public:
  // `store` and `pool` outlive the reader. The epoch proofs in `store` are trusted, and the reader adds to them.
  SegmentReader(protocol::CommitteePtr genesis_committee, storage::ResultStore& store,
                std::vector<SegmentArchive> archives, WorkerPool& pool);

  bool has_archives() const { return !archives_.empty(); }

  // The results from `height` to the end of its segment, which stay valid until the next call. They are empty if no
  // archive returns a valid segment; the log then names each cause other than absence. Only `store` can cause an error.
  [[nodiscard]] StorageResult<std::span<const api::PublishedResult>> read_results(protocol::Height height);

 private:
  StorageResult<Segment> find_segment(SegmentArchive& archive, protocol::Height height);

  const protocol::CommitteePtr genesis_committee_;
  storage::ResultStore& store_;
  std::vector<SegmentArchive> archives_;
  WorkerPool& pool_;
  std::vector<std::string> last_errors_;  // by archive, so that a repeated error is logged once
  size_t archive_index_ = 0;              // of the last that returned a segment
  std::optional<Segment> segment_;
};

}  // namespace tuvalo::segments
