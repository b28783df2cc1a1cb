#include "segments/segment_reader.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::segments {

using protocol::Height;

SegmentReader::SegmentReader(protocol::CommitteePtr genesis_committee, storage::ResultStore& store,
                             std::vector<SegmentArchive> archives, WorkerPool& pool)
    : genesis_committee_(std::move(genesis_committee)),
      store_(store),
      archives_(std::move(archives)),
      pool_(pool),
      last_errors_(archives_.size()) {}

StorageResult<Segment> SegmentReader::find_segment(SegmentArchive& archive, Height height) {
  const bool is_next = segment_ && segment_->get_last_header().height + 1 == height;
  for (Height first_height = is_next ? height : get_first_height(get_group(height));;) {
    Segment segment = TUVALO_TRY(archive.read_segment(genesis_committee_->get_chain_id(), first_height));
    TUVALO_TRY(verify_against_store(segment, store_, genesis_committee_, pool_));
    if (segment.get_last_header().height >= height) return segment;
    first_height = segment.get_last_header().height + 1;
  }
}

StorageResult<std::span<const api::PublishedResult>> SegmentReader::read_results(Height height) {
  const auto has_height = [&] {
    return segment_ && segment_->get_first_header().height <= height && height <= segment_->get_last_header().height;
  };
  for (size_t attempt = 0; attempt < archives_.size() && !has_height(); ++attempt) {
    StorageResult<Segment> segment = find_segment(archives_[archive_index_], height);
    if (segment) {
      for (const protocol::EpochProof& proof : segment->epoch_proofs) {
        if (!store_.get_epoch_proof(proof.info.epoch)) TUVALO_TRY(store_.put_epoch_proof(proof));
      }
      segment_ = std::move(*segment);
      break;
    }
    if (const std::string& message = segment.error().message; segment.error().kind != storage::ErrorKind::missing) {
      if (std::exchange(last_errors_[archive_index_], message) != message)
        spdlog::warn("archive {} failed: {}", archives_[archive_index_].get_name(), message);
    }
    archive_index_ = (archive_index_ + 1) % archives_.size();
  }
  if (!has_height()) return std::span<const api::PublishedResult>();
  return std::span<const api::PublishedResult>(segment_->results)
      .subspan((height - segment_->get_first_header().height).value);
}

}  // namespace tuvalo::segments
