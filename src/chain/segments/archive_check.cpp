#include "segments/archive_check.hpp"

#include "protocol/signature_checker.hpp"

namespace tuvalo::segments {
namespace {

using protocol::Height;
using storage::ErrorKind;

// The archive lacks the segment after the cursor.
Result<> check_end(const ArchiveCursor& cursor, SegmentArchive& archive) {
  const Height height = cursor.get_last_height() + 1;
  if (const std::optional<Height> later_height = TUVALO_TRY(archive.find_later_segment(height))) {
    return make_error("{} has a gap: it lacks {}, and holds {}", archive.get_name(), format_segment_path(height),
                      format_segment_path(*later_height));
  }
  if (height == Height(1)) return make_error("{} holds no segment", archive.get_name());
  return {};
}

// An unmounted or emptied source must not pass for one that has nothing new. A source may start or end above the other.
Result<> check_shared_segment(const ArchiveCursor& cursor, SegmentArchive& source) {
  for (const Height height : {Height(1), get_first_height(get_group(cursor.get_last_height()))}) {
    const StorageResult<Segment> segment = source.read_segment(cursor.get_chain_id(), height);
    if (segment) return {};
    if (has_error(segment, ErrorKind::fatal)) return tl::unexpected(segment.error());
  }
  return make_error("{} holds no segment that starts or ends the copy; is it mounted?", source.get_name());
}

Result<> check_continuation(const ArchiveCursor& cursor, api::ApiClient& node) {
  const Height height = cursor.get_last_height() + 1;
  const auto results = node.get_results(height, 1, false);
  if (!results || results->empty()) {
    return make_error("the archive ends at height {}, and {} does not continue it: {}", height - 1, node.get_url(),
                      results ? "it lacks the next height" : results.error().message);
  }
  if (results->front().certificate.header.previous_root == cursor.get_last_root()) return {};
  return make_error("height {} of {} does not extend the archive", height, node.get_url());
}

}  // namespace

StorageResult<Segment> ArchiveCursor::read_next(SegmentArchive& archive, WorkerPool& pool) {
  Segment segment = TUVALO_TRY(archive.read_segment(chain_id_, last_height_ + 1));
  const protocol::Epoch epoch = segment.get_first_header().epoch;
  const auto trusted = committees_.find(std::max(epoch, protocol::Epoch(1)) - 1);
  Result<Committees> committees =
      trusted != committees_.end()
          ? verify_segment(segment, trusted->second, pool)
          : make_error("it starts in epoch {}, which does not follow the previous segment's", epoch);
  if (!committees) {
    return make_storage_error(ErrorKind::damaged, "{}/{} is invalid: {}", archive.get_name(),
                              format_segment_path(last_height_ + 1), committees.error().message);
  }
  if (segment.get_first_header().previous_root != last_root_) {
    return make_storage_error(ErrorKind::fatal, "{} holds a FORK: its certified height {} does not extend height {}",
                              archive.get_name(), last_height_ + 1, last_height_);
  }
  committees_ = std::move(*committees);
  last_root_ = segment.get_last_header().hash;
  last_height_ = segment.get_last_header().height;
  return segment;
}

Result<> verify_archive(ArchiveCursor& cursor, SegmentArchive& archive, WorkerPool& pool) {
  while (true) {
    const StorageResult<Segment> segment = cursor.read_next(archive, pool);
    if (has_error(segment, ErrorKind::missing)) {
      const Result<> checked = check_end(cursor, archive);
      // A writer may have added both segments in the meantime.
      if (checked || !cursor.read_next(archive, pool)) return checked;
    } else if (!segment) {
      return tl::unexpected(segment.error());
    }
  }
}

Result<uint64_t> copy_archive(ArchiveCursor& cursor, SegmentArchive& source, SegmentArchive& destination,
                              WorkerPool& pool) {
  for (uint64_t copied_count = 0;;) {
    const StorageResult<Segment> held = cursor.read_next(destination, pool);
    if (held) continue;
    if (has_error(held, ErrorKind::fatal)) return tl::unexpected(held.error());
    StorageResult<Segment> segment = cursor.read_next(source, pool);
    if (has_error(segment, ErrorKind::missing)) {
      if (has_error(held, ErrorKind::damaged))
        return make_error("{}, and {} lacks it", held.error().message, source.get_name());
      TUVALO_TRY(check_end(cursor, destination));
      const Result<> checked = check_end(cursor, source);
      if (checked && copied_count == 0) TUVALO_TRY(check_shared_segment(cursor, source));
      if (checked) return copied_count;
      segment = cursor.read_next(source, pool);
      if (!segment) return tl::unexpected(checked.error());
    }
    TUVALO_TRY(destination.write_segment(TUVALO_TRY(std::move(segment))));
    ++copied_count;
  }
}

Result<> check_against_node(const ArchiveCursor& cursor, api::ApiClient& node, const NodeConnector& connect) {
  TUVALO_TRY(check_continuation(cursor, node));
  // Only validators serve /v1/staking. An observer never prunes, so it continues any archive.
  if (TUVALO_TRY(node.fetch_body("/v1/staking", true))) return {};
  protocol::CommitteePtr committee = cursor.get_committee();
  protocol::SignatureChecker checker;
  while (true) {
    const auto proofs = TUVALO_TRY(node.get_epoch_proofs(committee->get_epoch() + 1));
    if (proofs.empty()) break;
    for (const protocol::EpochProof& proof : proofs)
      committee = TUVALO_TRY(protocol::verify_epoch_proof(*committee, proof, checker));
  }
  Result<> checked;
  for (const protocol::ValidatorInfo& validator : committee->get_validators()) {
    api::ApiClient client = connect("http://" + validator.addresses.http);
    checked = check_continuation(cursor, client);
    if (checked) return {};
  }
  return make_error("no validator continues the archive: {}", checked.error().message);
}

}  // namespace tuvalo::segments
