// Verifies and copies whole archives, from the genesis on, with one segment in memory at a time.
#pragma once

#include "segments/segment_archive.hpp"

namespace tuvalo::segments {

// Reads an archive's segments in order from the genesis, and checks that each extends the one before.
class ArchiveCursor {
 public:
  explicit ArchiveCursor(const protocol::CommitteePtr& genesis_committee)
      : chain_id_(genesis_committee->get_chain_id()),
        committees_{{protocol::Epoch(0), genesis_committee}},
        last_root_(chain_id_) {}

  // Advances only on success, so another archive can be tried.
  [[nodiscard]] StorageResult<Segment> read_next(SegmentArchive& archive, WorkerPool& pool);

  const protocol::ChainId& get_chain_id() const { return chain_id_; }
  // That of the last height.
  const protocol::CommitteePtr& get_committee() const { return committees_.rbegin()->second; }
  protocol::Height get_last_height() const { return last_height_; }
  const protocol::Hash& get_last_root() const { return last_root_; }

 private:
  protocol::ChainId chain_id_;
  Committees committees_;  // those that verified the last segment
  protocol::Hash last_root_;
  protocol::Height last_height_;
};

// Advances `cursor` to the archive's end. Fails if the archive is empty, or has a segment above a missing one.
[[nodiscard]] Result<> verify_archive(ArchiveCursor& cursor, SegmentArchive& archive, WorkerPool& pool);
// The same for `destination`, whose missing and damaged segments are taken from `source`. Returns their count.
[[nodiscard]] Result<uint64_t> copy_archive(ArchiveCursor& cursor, SegmentArchive& source, SegmentArchive& destination,
                                            WorkerPool& pool);

using NodeConnector = std::function<api::ApiClient(const std::string& url)>;
// Fails unless the history of `node`, and of some validator, continues from the cursor's with no height between them.
[[nodiscard]] Result<> check_against_node(const ArchiveCursor& cursor, api::ApiClient& node,
                                          const NodeConnector& connect);

}  // namespace tuvalo::segments
