// A segment is an immutable file with everything that is published about consecutive heights, apart from order bodies.
// It is verified from the validator set alone, so whoever holds it needs no trust. docs/archives.md has the format.
//
// The heights form groups of storage::group_height_count. A segment ends with its group, or earlier at a size that
// follows from the result headers, so every writer cuts the chain at the same heights.
#pragma once

#include "api/messages.hpp"

namespace tuvalo::segments {

using storage::StorageResult;

// Of a file and its decompressed part together.
inline constexpr size_t max_segment_bytes = size_t{192} << 20;
inline constexpr uint64_t heights_per_directory = uint64_t{1} << 20;

constexpr uint64_t get_group(protocol::Height height) { return height.value / storage::group_height_count; }
constexpr protocol::Height get_first_height(uint64_t group) {
  return protocol::Height(std::max<uint64_t>(1, group * storage::group_height_count));
}

// The start of a file, which can be read without the rest.
struct SegmentHeader {
  protocol::ChainId chain_id{};
  protocol::Height first_height;
  protocol::Height last_height;
  TUVALO_FIELDS(chain_id, first_height, last_height)
};

struct Segment {
  protocol::ChainId chain_id{};
  std::vector<protocol::EpochProof> epoch_proofs;  // of each epoch above 0 that has a height here, ascending
  std::vector<api::PublishedResult> results;       // at least one

  const protocol::Hashed<protocol::ResultHeader>& get_first_header() const {
    return results.front().certificate.header;
  }
  const protocol::Hashed<protocol::ResultHeader>& get_last_header() const { return results.back().certificate.header; }
};

// The path of the segment inside an archive, such as "000001/000001049600.segment".
std::string format_segment_path(protocol::Height first_height);
std::optional<protocol::Height> parse_segment_path(std::string_view path);

// Reads the segment that starts at `first_height`. Fails with ErrorKind::missing if `store` lacks a part of it.
[[nodiscard]] StorageResult<Segment> build_segment(const storage::ResultStore& store, const protocol::ChainId& chain_id,
                                                   protocol::Height first_height);

// Whether a segment starts at `height`.
[[nodiscard]] StorageResult<bool> is_segment_start(const storage::ResultStore& store, protocol::Height height);

Bytes encode_segment(Segment segment);
// Accepts untrusted bytes. A later format version is ErrorKind::fatal. `name` is for error messages.
[[nodiscard]] StorageResult<Segment> decode_segment(ByteView bytes, const std::string& name);

using Committees = std::map<protocol::Epoch, protocol::CommitteePtr>;

// Checks every hash, link and signature, and that the segment ends where it must. `committee` is trusted, and is of the
// epoch before the first height's, or of epoch 0. Returns the committees from that one to the last height's.
[[nodiscard]] Result<Committees> verify_segment(const Segment& segment, protocol::CommitteePtr committee,
                                                WorkerPool& pool);
// The same from the epoch proofs in `store`. An invalid segment is ErrorKind::damaged. One of an epoch that `store`
// cannot reach, or of another branch, is ErrorKind::fatal.
[[nodiscard]] StorageResult<> verify_against_store(const Segment& segment, const storage::ResultStore& store,
                                                   const protocol::CommitteePtr& genesis_committee, WorkerPool& pool);

}  // namespace tuvalo::segments
