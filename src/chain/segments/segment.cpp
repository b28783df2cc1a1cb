#include "segments/segment.hpp"

#include <zlib.h>

#include <charconv>
#include <ranges>

#include "api/range_endpoints.hpp"
#include "protocol/signature_checker.hpp"
#include "segments/result_verification.hpp"
#include "storage/format.hpp"
#include "util/assert.hpp"

namespace tuvalo::segments {
namespace {

using protocol::Epoch;
using protocol::Height;
using storage::ErrorKind;

// Finds the last height of a segment. Its constants are part of the format.
class SegmentBoundary {
 public:
  // Returns whether `header` is the segment's last.
  bool add_height(const protocol::ResultHeader& header) {
    constexpr uint64_t max_weight = 16 << 20;
    weight_ += uint64_t{header.output_count} * 160 + uint64_t{header.order_count} * 8;
    return weight_ >= max_weight || get_group(header.height + 1) != get_group(header.height);
  }

 private:
  uint64_t weight_ = 0;
};

// Outputs are ciphertext, so only the rest is compressed.
struct SegmentFile {
  SegmentHeader header;
  uint32_t index_size = 0;
  Bytes compressed_index;
  std::vector<crypto::StealthOutput> outputs;
  TUVALO_FIELDS(header, index_size, compressed_index, outputs)
};

struct SegmentIndex {
  std::vector<protocol::EpochProof> epoch_proofs;
  std::vector<api::PublishedResult> results;  // without outputs
  TUVALO_FIELDS(epoch_proofs, results)
};

// A later block carries a quorum's certificate of most heights. It also proves withdrawals, and a second copy of it
// compresses to a few bytes.
void adopt_carried_certificates(std::vector<api::PublishedResult>& results) {
  const Height first_height = results.front().block->height;
  for (const api::PublishedResult& result : results) {
    const auto& carried = result.block->payload.result_certificate;
    if (!carried || carried->header.height < first_height || carried->header.height >= result.block->height) continue;
    protocol::ResultCertificate& own = results[(carried->header.height - first_height).value].certificate;
    if (own.header.hash == carried->header.hash) own = *carried;
  }
}

// Nothing in the index is verified yet. A valid one is mostly hashes and signatures, which decode to their own size.
Result<SegmentIndex> unpack_index(const SegmentFile& file) {
  constexpr size_t base_memory_bytes = size_t{64} << 20;
  Bytes bytes(file.index_size);
  uLongf size = bytes.size();
  if (uncompress(bytes.data(), &size, file.compressed_index.data(), file.compressed_index.size()) != Z_OK ||
      size != bytes.size()) {
    return make_error("the index does not decompress to {} bytes", file.index_size);
  }
  return codec_detail::decode_whole<SegmentIndex>(Decoder(bytes, base_memory_bytes + bytes.size()));
}

Result<Segment> unpack_segment(ByteView payload) {
  const SegmentFile file = TUVALO_TRY(decode<SegmentFile>(payload));
  if (payload.size() + file.index_size > max_segment_bytes) {
    return make_error("it has {} bytes and index_size {}, expected at most {} together", payload.size(),
                      file.index_size, max_segment_bytes);
  }
  SegmentIndex index = TUVALO_TRY(unpack_index(file));
  Segment segment{file.header.chain_id, std::move(index.epoch_proofs), std::move(index.results)};
  if (segment.results.empty() || segment.get_first_header().height != file.header.first_height ||
      segment.get_last_header().height != file.header.last_height) {
    return make_error("it does not hold heights {} to {}", file.header.first_height, file.header.last_height);
  }
  std::span remaining(file.outputs);
  for (api::PublishedResult& result : segment.results) {
    const size_t output_count = result.certificate.header.output_count;
    if (output_count > remaining.size()) return make_error("it lacks outputs of height {}", result.block->height);
    result.outputs.assign(remaining.begin(), remaining.begin() + output_count);
    remaining = remaining.subspan(output_count);
  }
  if (!remaining.empty()) return make_error("it has {} outputs of no height", remaining.size());
  return segment;
}

Result<> check_links(const Segment& segment) {
  SegmentBoundary boundary;
  const protocol::Hashed<protocol::ResultHeader>* previous = nullptr;
  for (const api::PublishedResult& result : segment.results) {
    const protocol::Hashed<protocol::ResultHeader>& header = result.certificate.header;
    if (previous != nullptr && (header.previous_root != previous->hash || header.height != previous->height + 1))
      return make_error("the result after height {} does not extend it", previous->height);
    if (boundary.add_height(header) != (&result == &segment.results.back()))
      return make_error("height {} is not the end of a segment", segment.get_last_header().height);
    previous = &header;
  }
  return {};
}

}  // namespace

std::string format_segment_path(Height first_height) {
  return fmt::format("{:06}/{:012}.segment", first_height.value / heights_per_directory, first_height.value);
}

std::optional<Height> parse_segment_path(std::string_view path) {
  const std::string_view name = path.substr(path.find('/') + 1);
  Height height;
  std::from_chars(name.begin(), name.end(), height.value);
  return height > Height(0) && format_segment_path(height) == path ? std::optional(height) : std::nullopt;
}

StorageResult<Segment> build_segment(const storage::ResultStore& store, const protocol::ChainId& chain_id,
                                     Height first_height) {
  Segment segment{chain_id};
  SegmentBoundary boundary;
  do {
    segment.results.push_back(TUVALO_TRY(api::read_published_result(store, first_height + segment.results.size())));
  } while (!boundary.add_height(segment.get_last_header()));
  for (Epoch epoch = std::max(Epoch(1), segment.get_first_header().epoch); epoch <= segment.get_last_header().epoch;
       ++epoch) {
    segment.epoch_proofs.push_back(TUVALO_TRY(store.get_epoch_proof(epoch)));
  }
  adopt_carried_certificates(segment.results);
  return segment;
}

StorageResult<bool> is_segment_start(const storage::ResultStore& store, Height height) {
  bool is_start = true;
  SegmentBoundary boundary;
  for (Height lower = get_first_height(get_group(height)); lower < height; ++lower) {
    is_start = boundary.add_height(TUVALO_TRY(store.get_certificate(lower)).header);
    if (is_start) boundary = {};
  }
  return is_start;
}

Bytes encode_segment(Segment segment) {
  SegmentFile file{{segment.chain_id, segment.get_first_header().height, segment.get_last_header().height}};
  for (api::PublishedResult& result : segment.results)
    std::ranges::copy(std::exchange(result.outputs, {}), std::back_inserter(file.outputs));
  const Bytes index = encode(SegmentIndex{std::move(segment.epoch_proofs), std::move(segment.results)});
  file.index_size = index.size();
  uLongf size = compressBound(index.size());
  file.compressed_index.resize(size);
  const int status = compress(file.compressed_index.data(), &size, index.data(), index.size());
  TUVALO_ASSERT(status == Z_OK);
  file.compressed_index.resize(size);
  return storage::make_frame(storage::FrameType::history_segment, encode(file));
}

StorageResult<Segment> decode_segment(ByteView bytes, const std::string& name) {
  Result<Segment> segment =
      unpack_segment(TUVALO_TRY(storage::open_frame(storage::FrameType::history_segment, bytes, name)));
  if (!segment) return make_storage_error(ErrorKind::damaged, "{} is damaged: {}", name, segment.error().message);
  return std::move(*segment);
}

Result<Committees> verify_segment(const Segment& segment, protocol::CommitteePtr committee, WorkerPool& pool) {
  TUVALO_TRY(check_links(segment));
  Committees committees{{committee->get_epoch(), committee}};
  protocol::SignatureChecker proof_checker;
  for (const protocol::EpochProof& proof : segment.epoch_proofs) {
    committee = TUVALO_TRY(protocol::verify_epoch_proof(*committee, proof, proof_checker));
    committees.emplace(committee->get_epoch(), committee);
  }
  TUVALO_TRY(verify_results(segment.results, committees, pool));
  return committees;
}

StorageResult<> verify_against_store(const Segment& segment, const storage::ResultStore& store,
                                     const protocol::CommitteePtr& genesis_committee, WorkerPool& pool) {
  const std::string path = format_segment_path(segment.get_first_header().height);
  Result<protocol::CommitteePtr> committee = genesis_committee;
  if (const Epoch epoch = segment.get_first_header().epoch; epoch > Epoch(1)) {
    const StorageResult<protocol::EpochProof> proof = store.get_epoch_proof(epoch - 1);
    if (!proof)
      return make_storage_error(ErrorKind::fatal, "{} needs the proof of epoch {}, which this node lacks", path,
                                epoch - 1);
    committee = protocol::Committee::create(genesis_committee->get_chain_id(), proof->info);
  }
  const Result<Committees> verified =
      committee.and_then([&](const auto& trusted) { return verify_segment(segment, trusted, pool); });
  if (!verified) return make_storage_error(ErrorKind::damaged, "{} is invalid: {}", path, verified.error().message);
  // Each root commits to the lower ones, so the highest that is stored decides.
  for (const api::PublishedResult& result : std::views::reverse(segment.results)) {
    const auto stored = store.get_certificate(result.certificate.header.height);
    if (!stored) continue;
    if (stored->header.hash == result.certificate.header.hash) break;
    return make_storage_error(ErrorKind::fatal, "{} holds a FORK: its certified result of height {} differs", path,
                              stored->header.height);
  }
  return {};
}

}  // namespace tuvalo::segments
