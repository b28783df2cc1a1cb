#include "segments/archiver.hpp"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

namespace tuvalo::segments {
namespace {

using protocol::Height;
using storage::ErrorKind;
using storage::ResultPart;

constexpr uint64_t max_skipped_group_count = 1024;
// Archives that follow the chain on their own have this long to get a height before they are asked for it.
constexpr uint64_t archive_lag_blocks = 64;

uint64_t get_group_before(Height tip, uint64_t block_count) {
  return get_group(tip + 1 - std::min(tip.value + 1, block_count));
}

// The first group from `group` on of which any part is stored.
uint64_t find_stored_group(const storage::ResultStore& store, uint64_t group) {
  uint64_t height = UINT64_MAX;
  for (const ResultPart part : {ResultPart::block, ResultPart::certificate, ResultPart::outputs})
    height =
        std::min(height, store.get_heights(part).find_next_present(get_first_height(group).value).value_or(height));
  return get_group(Height(height));
}

}  // namespace

Archiver::Archiver(protocol::CommitteePtr genesis_committee, const storage::ResultStore& store,
                   std::vector<SegmentArchive> archives, uint64_t retention_blocks)
    : genesis_committee_(std::move(genesis_committee)), store_(store), retention_blocks_(retention_blocks) {
  const uint64_t group = get_group(store.get_first_result_height());
  kept_group_ = group;
  for (SegmentArchive& archive : archives) targets_.push_back({std::move(archive), group, 0, group});
}

ArchiverProgress Archiver::get_progress() const {
  return {get_first_height(archived_group_) - 1, get_first_height(kept_group_), get_first_height(needed_group_),
          error_count_};
}

bool Archiver::run_step(Height tip, Height first_held_height) {
  if (targets_.empty()) return false;
  const uint64_t end_group = get_group_before(tip, archive_lag_blocks);
  const uint64_t end_expired_group = std::min(end_group, get_group_before(tip, retention_blocks_));
  const uint64_t first_held_group = std::min(end_group, get_group(first_held_height));
  const uint64_t old_error_count = error_count_;
  bool has_advanced = false;
  for (Target& target : targets_) {
    const std::array outcomes{upload_groups(target, end_group), verify_newest_group(target, end_group),
                              verify_expired_group(target, end_expired_group, first_held_group)};
    std::string error;
    for (const StorageResult<bool>& outcome : outcomes) {
      has_advanced |= outcome.value_or(false);
      if (!outcome && error.empty()) error = outcome.error().message;
    }
    error_count_ += error.empty() ? 0 : 1;
    if (std::exchange(target.last_error, error) != error && !error.empty())
      spdlog::warn("archive {} failed, so history that it has not returned is kept: {}", target.archive.get_name(),
                   error);
  }
  archived_group_ = std::ranges::min(std::views::transform(targets_, &Target::archived_group));
  kept_group_ = std::ranges::min(std::views::transform(targets_, &Target::kept_group));
  needed_group_ = error_count_ == old_error_count ? end_expired_group : 0;
  return has_advanced;
}

// Groups are written in order, so that a directory with one group also has the lower ones. If files have
// disappeared, the upload starts again from the lowest stored group.
StorageResult<bool> Archiver::upload_groups(Target& target, uint64_t end_group) {
  target.upload_group = std::max(target.upload_group, target.kept_group);
  if (!target.archive.is_directory() || target.upload_group >= end_group) return false;
  for (uint64_t count = 0; count < max_skipped_group_count && target.upload_group < end_group; ++count) {
    const bool has_files = has_group_files(target.archive, target.upload_group);
    if (has_files) {
      ++target.upload_group;
      continue;
    }
    if (target.upload_group > target.kept_group && !has_group_files(target.archive, target.upload_group - 1)) {
      target.upload_group = target.kept_group;
      break;
    }
    TUVALO_TRY(check_lower_groups(target.archive, target.upload_group));
    TUVALO_TRY(verify_group(target.archive, target.upload_group, true));
    ++target.upload_group;
    break;
  }
  return true;
}

StorageResult<bool> Archiver::verify_newest_group(Target& target, uint64_t end_group) {
  for (uint64_t distance = 1; target.archived_group + distance <= end_group; distance *= 2) {
    StorageResult<> verified = verify_group(target.archive, end_group - distance, false);
    if (has_error(verified, ErrorKind::missing)) continue;
    TUVALO_TRY(verified);
    target.archived_group = end_group - distance + 1;
    return true;
  }
  return false;
}

StorageResult<bool> Archiver::verify_expired_group(Target& target, uint64_t end_expired_group,
                                                   uint64_t first_held_group) {
  // An archive waits for the slowest, so that each check is recent when its heights are deleted.
  if (target.kept_group > kept_group_) return false;
  // Groups that no validator holds can be neither lost nor fetched, so the last of them stands for all.
  const uint64_t end_absent_group = std::min(first_held_group, find_stored_group(store_, target.kept_group));
  if (target.kept_group >= std::max(end_expired_group, end_absent_group)) return false;
  const uint64_t next_group = std::max(end_absent_group, target.kept_group + 1);
  if (next_group > std::min(end_absent_group, target.archive.get_first_group())) {
    TUVALO_TRY(check_lower_groups(target.archive, next_group - 1));
    TUVALO_TRY(verify_group(target.archive, next_group - 1, next_group == target.kept_group + 1));
  }
  target.kept_group = next_group;
  return true;
}

StorageResult<> Archiver::check_lower_groups(SegmentArchive& archive, uint64_t group) {
  if (group <= archive.get_first_group()) return {};
  for (const uint64_t lower_group : std::set{archive.get_first_group(), group - 1}) {
    const auto segment = archive.read_segment(genesis_committee_->get_chain_id(), get_first_height(lower_group));
    if (segment) continue;
    if (segment.error().kind == ErrorKind::fatal) return tl::unexpected(segment.error());
    if (archive.is_directory() && verify_group(archive, lower_group, true)) continue;
    return make_storage_error(ErrorKind::fatal,
                              "it lacks older history ({}); mount it, fill it with `tuvalo archive copy`, or set its "
                              "first_height to {} if it need not hold lower heights",
                              segment.error().message, get_first_height(group));
  }
  return {};
}

bool Archiver::has_group_files(SegmentArchive& archive, uint64_t group) const {
  for (Height height = get_first_height(group); get_group(height) == group;) {
    const std::optional<SegmentHeader> header = archive.read_header(height);
    if (!header || header->chain_id != genesis_committee_->get_chain_id() || header->last_height < height ||
        get_group(header->last_height) != group) {
      return false;
    }
    height = header->last_height + 1;
  }
  return true;
}

StorageResult<> Archiver::verify_group(SegmentArchive& archive, uint64_t group, bool may_create) {
  for (Height height = get_first_height(group); get_group(height) == group;) {
    StorageResult<Segment> segment = read_back(archive, height);
    const bool is_damaged = has_error(segment, ErrorKind::damaged);
    if (archive.is_directory() && (is_damaged || (may_create && has_error(segment, ErrorKind::missing)))) {
      if (const StorageResult<> written = write_segment(archive, height); !written) {
        return make_storage_error(ErrorKind::fatal, "{}, and this node cannot write it: {}", segment.error().message,
                                  written.error().message);
      }
      if (is_damaged) spdlog::warn("{}; it was written again", segment.error().message);
      segment = read_back(archive, height);
    }
    if (!segment) return tl::unexpected(segment.error());
    height = segment->get_last_header().height + 1;
  }
  return {};
}

StorageResult<Segment> Archiver::read_back(SegmentArchive& archive, Height first_height) {
  if (archive.is_directory()) TUVALO_TRY(archive.sync_segment(first_height));
  Segment segment = TUVALO_TRY(archive.read_segment(genesis_committee_->get_chain_id(), first_height));
  TUVALO_TRY(verify_against_store(segment, store_, genesis_committee_, pool_));
  return segment;
}

StorageResult<> Archiver::write_segment(SegmentArchive& archive, Height first_height) {
  StorageResult<Segment> segment = build_segment(store_, genesis_committee_->get_chain_id(), first_height);
  if (!segment) {
    return make_storage_error(ErrorKind::fatal, "{}; `tuvalo archive copy` fills it from another archive",
                              segment.error().message);
  }
  // The file may replace a valid one that another node has just written and relies on.
  TUVALO_TRY(verify_against_store(*segment, store_, genesis_committee_, pool_));
  return archive.write_segment(std::move(*segment));
}

}  // namespace tuvalo::segments
