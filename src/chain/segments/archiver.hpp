// Writes a node's history to its archive directories, and decides what the node may prune. A stored height becomes
// prunable only after every archive has returned a segment with it that passes verify_segment() and matches the store.
// So does a height that only peers store, because the node does not fetch what it may prune.
// The archiver keeps no state on disk, so after a restart it checks again whatever is not yet pruned.
//
// run_step() blocks on disks and the network, so it needs a thread of its own. get_progress() is thread-safe.
#pragma once

#include <atomic>

#include "segments/segment_archive.hpp"

namespace tuvalo::segments {

struct ArchiverProgress {
  protocol::Height archived_height;    // the end of the newest group that every archive has returned
  protocol::Height first_kept_height;  // lower heights may be pruned
  // Lower heights have passed their retention, and wait only for their check. It is 1 while an archive fails.
  protocol::Height first_needed_height;
  uint64_t error_count = 0;
};

class Archiver {
 public:
  // `store` outlives the Archiver. Without archives, nothing becomes prunable.
  Archiver(protocol::CommitteePtr genesis_committee, const storage::ResultStore& store,
           std::vector<SegmentArchive> archives, uint64_t retention_blocks);

  // Handles a few groups. `tip` is the newest certified height, and no validator holds a result below
  // `first_held_height`. Returns whether it advanced, so that more may remain.
  bool run_step(protocol::Height tip, protocol::Height first_held_height = {});

  // See SegmentArchive::set_stop_token(). Call it on the thread of run_step().
  void set_stop_token(const std::stop_token& stop_token) {
    for (Target& target : targets_) target.archive.set_stop_token(stop_token);
  }

  ArchiverProgress get_progress() const;

 private:
  struct Target {
    SegmentArchive archive;
    uint64_t upload_group = 0;    // a directory has the files of lower groups
    uint64_t archived_group = 0;  // the group below this one is the newest that was verified
    uint64_t kept_group = 0;      // lower groups were verified after their retention had ended
    std::string last_error{};     // so that a repeated error is logged once
  };

  StorageResult<bool> upload_groups(Target& target, uint64_t end_group);
  StorageResult<bool> verify_newest_group(Target& target, uint64_t end_group);
  StorageResult<bool> verify_expired_group(Target& target, uint64_t end_expired_group, uint64_t first_held_group);

  // Fails unless the archive still has its first group and the one below `group`, which an emptied disk has not.
  // A directory is repaired first, if the store holds the group.
  StorageResult<> check_lower_groups(SegmentArchive& archive, uint64_t group);
  bool has_group_files(SegmentArchive& archive, uint64_t group) const;
  // A directory's missing or damaged files are written from the store first, if `may_create` or if they exist.
  StorageResult<> verify_group(SegmentArchive& archive, uint64_t group, bool may_create);
  StorageResult<Segment> read_back(SegmentArchive& archive, protocol::Height first_height);
  StorageResult<> write_segment(SegmentArchive& archive, protocol::Height first_height);

  const protocol::CommitteePtr genesis_committee_;
  const storage::ResultStore& store_;
  const uint64_t retention_blocks_;
  std::vector<Target> targets_;
  InlinePool pool_;

  std::atomic<uint64_t> archived_group_ = 0;
  std::atomic<uint64_t> kept_group_ = 0;
  std::atomic<uint64_t> needed_group_ = 0;
  std::atomic<uint64_t> error_count_ = 0;
};

}  // namespace tuvalo::segments
