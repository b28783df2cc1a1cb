#include "api/range_endpoints.hpp"

#include <charconv>

#include "storage/format.hpp"

namespace tuvalo::api {
namespace {

using protocol::Height;
using storage::ErrorKind;
using storage::StorageResult;

// Bounds the hashing that one request for buckets can cause.
constexpr size_t max_scanned_output_count = 200'000;

using ItemEncoder = std::function<StorageResult<>(uint64_t index, Bytes& body)>;

// Encodes a vector of the requested items, up to the first that `encode_item` cannot supply.
Result<Bytes, HttpError> encode_range(const net::HttpRequest& request, const ItemEncoder& encode_item) {
  const uint64_t first = TUVALO_TRY(get_integer_parameter(request, "from"));
  const uint64_t requested_count = TUVALO_TRY(get_integer_parameter(request, "count", 1));
  if (requested_count == 0) return tl::unexpected(HttpError(400, "the parameter count must be at least 1"));
  Bytes body(sizeof(uint32_t));
  uint32_t count = 0;
  for (; count < std::min(requested_count, max_range_count) && body.size() < max_range_bytes; ++count) {
    const size_t old_size = body.size();
    const StorageResult<> encoded = encode_item(first + count, body);
    if (encoded) continue;
    if (count == 0) return tl::unexpected(encoded.error());
    body.resize(old_size);
    break;
  }
  std::memcpy(body.data(), &count, sizeof count);
  return body;
}

net::HttpResponse make_raw_response(ByteView body) {
  return {200, "application/octet-stream", std::string(to_text(body))};
}

// Encodes a FullBlock, copying each batch as it is stored.
StorageResult<> encode_full_block(const PublicApiSources& sources, Height height, Bytes& body) {
  const storage::StoredBlock stored = TUVALO_TRY(sources.results.get_block(height));
  const protocol::ResultCertificate certificate = TUVALO_TRY(sources.results.get_certificate(height));
  protocol::FullBlock verdicts;
  for (const protocol::Verdict& verdict : stored.verdicts) verdicts.batches.push_back({nullptr, verdict});
  if (verdicts.compute_verdict_hash() != certificate.header.verdict_hash) {
    return storage::make_storage_error(ErrorKind::missing, "the bodies of height {} were never stored", height);
  }
  const std::vector<Bytes> batches = TUVALO_TRY(storage::read_encoded_batches(stored, sources.log));
  size_t size = body.size();
  for (const storage::LogLocation& location : stored.locations) size += location.size;
  if (size > body.capacity()) body.reserve(std::max(size + (64 << 10), 2 * body.capacity()));
  Encoder encoder(body);
  encoder.write(stored.block, static_cast<uint32_t>(stored.locations.size()));
  for (size_t index = 0; index < stored.locations.size(); ++index) {
    encoder.write_bytes(batches[index]);
    encoder.write(stored.verdicts[index]);
  }
  return {};
}

// A location may hold another block's witnesses after the log's disk was replaced. `parent` is null if it is not
// stored.
bool is_in_block(const protocol::LaneTip& batch, const protocol::Block& block, const protocol::BlockPtr& parent) {
  const protocol::LaneTip tip = protocol::get_lane_tip(block.payload.lane_tips, batch.lane);
  if (batch.sequence >= tip.sequence && batch != tip) return false;
  return !parent || batch.sequence > protocol::get_lane_tip(parent->payload.lane_tips, batch.lane).sequence;
}

// Removes a number and the `separator` after it from `text`. The separator may be absent at the end.
bool consume_number(std::string_view& text, auto& value, int base, char separator) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || (end != text.end() && *end != separator)) return false;
  text = {end == text.end() ? end : end + 1, text.end()};
  return true;
}

Result<std::vector<BatchRange>, HttpError> parse_batch_ranges(std::string_view text) {
  std::vector<BatchRange> ranges;
  while (ranges.empty() || !text.empty()) {
    BatchRange& range = ranges.emplace_back();
    if (ranges.size() <= max_batch_range_count && consume_number(text, range.height.value, 10, '.') &&
        consume_number(text, range.first_index, 10, '.') && consume_number(text, range.mask, 16, ',')) {
      continue;
    }
    return tl::unexpected(HttpError(
        400, fmt::format("the parameter batches must have 1 to {} comma-separated items HEIGHT.FIRST_INDEX.HEX_MASK",
                         max_batch_range_count)));
  }
  return ranges;
}

}  // namespace

StorageResult<PublishedResult> read_published_result(const storage::ResultStore& results, Height height) {
  PublishedResult result;
  result.certificate = TUVALO_TRY(results.get_certificate(height));
  result.block = TUVALO_TRY(results.get_block(height)).block;
  storage::StoredOutputs stored = TUVALO_TRY(results.get_outputs(height));
  result.public_result =
      TUVALO_TRY(storage::decode_stored<protocol::PublicResult>(stored.public_result, "a stored public result"));
  result.outputs = std::move(stored.outputs);
  return result;
}

HttpResult serve_epoch_proofs(const PublicApiSources& sources, const net::HttpRequest& request) {
  const auto encode_proof = [&](uint64_t epoch, Bytes& body) -> StorageResult<> {
    if (epoch > UINT32_MAX) return storage::make_storage_error(ErrorKind::missing, "epoch {} is out of range", epoch);
    Encoder(body).write(TUVALO_TRY(sources.results.get_epoch_proof(protocol::Epoch(epoch))));
    return {};
  };
  return encode_range(request, encode_proof).map(make_raw_response);
}

HttpResult serve_results(const PublicApiSources& sources, const net::HttpRequest& request) {
  const uint64_t outputs_flag = TUVALO_TRY(get_integer_parameter(request, "outputs", 1));
  if (outputs_flag > 1) return tl::unexpected(HttpError(400, "the parameter outputs must be 0 or 1"));
  const bool has_outputs = outputs_flag == 1;
  size_t output_count = 0;
  const auto encode_result = [&](uint64_t height, Bytes& body) -> StorageResult<> {
    if (output_count >= max_scanned_output_count)
      return storage::make_storage_error(ErrorKind::missing, "limit reached");
    PublishedResult result = TUVALO_TRY(read_published_result(sources.results, Height(height)));
    output_count += result.outputs.size();
    if (!has_outputs) result.outputs.clear();
    Encoder(body).write(result);
    return {};
  };
  return encode_range(request, encode_result).map(make_raw_response);
}

HttpResult serve_full_blocks(const PublicApiSources& sources, const net::HttpRequest& request) {
  const auto encode_block = [&](uint64_t height, Bytes& body) {
    return encode_full_block(sources, Height(height), body);
  };
  return encode_range(request, encode_block).map(make_raw_response);
}

HttpResult serve_witnesses(const PublicApiSources& sources, const net::HttpRequest& request) {
  const auto ranges = TUVALO_TRY(parse_batch_ranges(net::find_parameter(request.query, "batches").value_or("")));
  std::vector<std::vector<crypto::SealedWitness>> found;
  size_t byte_count = 0;
  storage::StoredBlock stored;
  protocol::BlockPtr parent;
  for (const auto& [height, first_index, mask] : ranges) {
    if (!stored.block || stored.block->height != height) {
      stored = sources.results.get_block(height).value_or(storage::StoredBlock());
      parent = sources.results.get_block(height - 1).value_or(storage::StoredBlock()).block;
    }
    for (const auto& [index, location] : stored.witness_locations) {
      const bool is_requested =
          index >= first_index && index - first_index < 64 && (mask >> (index - first_index) & 1U) != 0;
      if (!is_requested || byte_count >= max_range_bytes) continue;
      const auto record = sources.log.read_witness_record(location);
      if (record && is_in_block(record->batch, *stored.block, parent))
        byte_count += std::span(found.emplace_back(record->witnesses->items)).size_bytes();
    }
  }
  return make_raw_response(encode(found));
}

HttpResult serve_complete_buckets(const PublicApiSources& sources, const net::HttpRequest& request) {
  const uint64_t bit_count = TUVALO_TRY(get_integer_parameter(request, "bit_count"));
  const uint64_t bits = TUVALO_TRY(get_integer_parameter(request, "prefix"));
  const TagPrefix prefix{static_cast<uint8_t>(std::min<uint64_t>(bit_count, UINT8_MAX)), bits};
  if (!prefix.is_valid()) {
    return tl::unexpected(HttpError(
        400,
        fmt::format("bit_count must be at most {}, and prefix must fit in that many bits", TagPrefix::max_bit_count)));
  }
  size_t output_count = 0;
  protocol::SignatureSet last_signatures;
  const auto encode_bucket = [&](uint64_t height, Bytes& body) -> StorageResult<> {
    if (output_count >= max_scanned_output_count)
      return storage::make_storage_error(ErrorKind::missing, "limit reached");
    protocol::ResultCertificate certificate = TUVALO_TRY(sources.results.get_certificate(Height(height)));
    const storage::StoredOutputs stored = TUVALO_TRY(sources.results.get_outputs(Height(height)));
    output_count += stored.outputs.size();
    Encoder(body).write(make_complete_bucket(certificate.header, stored.outputs, prefix));
    last_signatures = std::move(certificate.signatures);
    return {};
  };
  Bytes body = TUVALO_TRY(encode_range(request, encode_bucket));
  Encoder(body).write(last_signatures);
  return make_raw_response(body);
}

}  // namespace tuvalo::api
