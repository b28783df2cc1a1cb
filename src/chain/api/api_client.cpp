#include "api/api_client.hpp"

#include <bit>
#include <boost/json.hpp>
#include <charconv>

#include "protocol/limits.hpp"

namespace tuvalo::api {
namespace {

using protocol::Height;

// Parsed JSON takes up to 24 times the memory of its text. The largest, /v1/staking, has under 1 KiB for each operator.
constexpr size_t max_json_bytes = 4 << 20;
// Bounds an epoch proof, a block without its batches, and the witnesses of one batch.
constexpr size_t max_small_item_bytes = 2 << 20;
// Bounds any binary reply but those with many outputs or orders.
constexpr size_t max_binary_bytes = 16 << 20;
// Each output may come with a header and two Merkle paths.
constexpr size_t max_lookup_bytes = max_lookup_output_count * 4096;
// A batch's header, signature, counts and verdict, and the lengths of its records.
constexpr size_t max_batch_overhead_bytes = 1024;

uint64_t get_integer_header(const net::HttpResponse& response, std::string_view name) {
  const std::string_view text = net::find_header(response.headers, name).value_or("");
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

template <class T, class GetIndex>
Result<> check_range(const std::vector<T>& items, uint64_t first, uint64_t count, GetIndex get_index) {
  for (size_t offset = 0; offset < items.size(); ++offset) {
    if (offset >= count || get_index(items[offset]).value != first + offset) {
      return make_error("the reply is not the range that starts at {}", first);
    }
  }
  return {};
}

}  // namespace

// The server's text reaches terminals and logs, so it is shortened and limited to printable characters.
std::string get_error_cause(const net::HttpResponse& response) {
  boost::json::error_code error;
  const boost::json::value body = boost::json::parse(
      std::string_view(response.body).substr(0, net::HttpClientOptions::max_error_body_bytes), error);
  const boost::json::value* cause = body.find_pointer("/error", error);
  if (cause == nullptr || !cause->is_string()) return "it is not a Tuvalo node's reply";
  std::string text(cause->get_string().subview(0, 400));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

size_t compute_max_body_bytes(const protocol::ResultHeader& header, const protocol::Block& block,
                              const protocol::Block& parent) {
  uint64_t batch_count = 0;
  for (const protocol::LaneTip& tip : block.payload.lane_tips)
    batch_count += tip.sequence - get_lane_tip(parent.payload.lane_tips, tip.lane).sequence;
  constexpr size_t order_bytes =
      std::max(sizeof(crypto::SealedEntry), sizeof(crypto::MaskedEnvelope)) + sizeof(uint16_t);
  return max_small_item_bytes + header.order_count * order_bytes + batch_count * max_batch_overhead_bytes +
         std::min<uint64_t>(batch_count * protocol::max_batch_record_bytes, max_reply_bytes);
}

ApiClient::ApiClient(std::string url, Duration timeout, std::function<bool()> is_cancelled)
    : url_(std::move(url)), http_(std::make_shared<net::HttpClient>(url_, net::HttpClientOptions{timeout})) {
  http_->set_cancellation_check(std::move(is_cancelled));
}

void ApiClient::set_timeouts(Duration timeout, Duration max_duration) {
  if (!http_) return;
  http_->edit_options().timeout = timeout;
  http_->edit_options().max_duration = max_duration;
}

Result<net::HttpResponse> ApiClient::send_request(const Request& request) {
  const std::string_view method = request.body.empty() ? "GET" : "POST";
  if (!http_) return transport_(method, request.target, to_text(request.body));
  http_->edit_options().max_body_bytes = request.max_reply_bytes;
  auto response = http_->send_request(
      method, request.target, to_text(request.body),
      request.body.empty() ? net::HttpFields{} : net::HttpFields{{"Content-Type", "application/octet-stream"}});
  has_exceeded_limit_ = http_->has_exceeded_body_limit();
  return response;
}

Result<std::optional<std::string>> ApiClient::fetch_body(const std::string& target, bool may_be_absent, ByteView body) {
  return fetch_reply({.target = target,
                      .max_reply_bytes = target.starts_with("/v1/raw/") ? max_binary_bytes : max_json_bytes,
                      .may_be_absent = may_be_absent,
                      .body = body});
}

Result<std::optional<std::string>> ApiClient::fetch_reply(const Request& request) {
  status_ = 0;
  net::HttpResponse response = TUVALO_TRY(send_request(request));
  status_ = response.status;
  const bool has_tip = net::find_header(response.headers, "X-Age-Ms").has_value();
  tip_ = {Height(get_integer_header(response, "X-Finalized-Height")), get_integer_header(response, "X-Age-Ms"),
          !has_tip || get_integer_header(response, "X-Age-Estimated") != 0};
  if (response.status == 404 && request.may_be_absent && has_tip) return std::nullopt;
  if (response.status != 200) {
    return make_error("{} returned status {}: {}", request.target.substr(0, request.target.find('?')), response.status,
                      get_error_cause(response));
  }
  return std::move(response.body);
}

template <class T>
Result<T> ApiClient::fetch_value(const Request& request) {
  const std::optional<std::string> reply = TUVALO_TRY(fetch_reply(request));
  if (!reply) return T{};
  // An empty item takes more memory than its encoding.
  if (const auto item_count = Decoder(to_bytes(*reply)).read<uint32_t>(); item_count > request.max_item_count)
    return make_error("the reply has {} items for a range of {}", item_count, request.max_item_count);
  return decode<T>(to_bytes(*reply));
}

Result<protocol::Genesis> ApiClient::get_genesis() {
  return fetch_value<protocol::Genesis>({"/v1/raw/genesis", max_binary_bytes});
}

Result<std::vector<protocol::EpochProof>> ApiClient::get_epoch_proofs(protocol::Epoch first, uint64_t count) {
  auto proofs = TUVALO_TRY(
      fetch_value<std::vector<protocol::EpochProof>>({fmt::format("/v1/raw/epochs?from={}&count={}", first, count),
                                                      max_range_bytes + max_small_item_bytes, true, count}));
  TUVALO_TRY(check_range(proofs, first.value, count, [](const auto& proof) { return proof.info.epoch; }));
  return proofs;
}

Result<std::vector<PublishedResult>> ApiClient::fetch_results(Height first, uint64_t count, bool has_outputs,
                                                              size_t max_bytes) {
  auto results = TUVALO_TRY(fetch_value<std::vector<PublishedResult>>(
      {fmt::format("/v1/raw/results?from={}&count={}&outputs={:d}", first, count, has_outputs), max_bytes, true,
       count}));
  TUVALO_TRY(
      check_range(results, first.value, count, [](const auto& result) { return result.certificate.header.height; }));
  return results;
}

Result<std::vector<PublishedResult>> ApiClient::get_results(Height first, uint64_t count, bool has_outputs,
                                                            const CertificateCheck& check) {
  auto results = fetch_results(first, count, has_outputs, max_binary_bytes);
  if (!has_exceeded_limit_ || !has_outputs) return results;
  // Only the last result of a reply can be that large.
  const std::vector<PublishedResult> headers = TUVALO_TRY(fetch_results(first, count, false, max_binary_bytes));
  const auto get_output_bytes = [](const PublishedResult& result) {
    return result.certificate.header.output_count * crypto::StealthOutput::encoded_size;
  };
  const auto large = std::ranges::find_if(
      headers, [&](const PublishedResult& result) { return get_output_bytes(result) >= max_range_bytes; });
  if (large == headers.end()) return results;
  if (check) TUVALO_TRY(check(large->certificate));
  return fetch_results(first, count, true,
                       max_binary_bytes + std::min(get_output_bytes(*large), check ? SIZE_MAX : max_reply_bytes));
}

Result<std::vector<protocol::FullBlock>> ApiClient::get_full_blocks(Height first, uint64_t count,
                                                                    size_t max_block_bytes) {
  auto reply = fetch_value<std::vector<protocol::FullBlock>>(
      {fmt::format("/v1/raw/blocks?from={}&count={}", first, count), max_range_bytes + max_block_bytes, true, count});
  // Archives have no bodies, so pruned ones are simply absent.
  if (is_height_pruned()) return std::vector<protocol::FullBlock>();
  auto blocks = TUVALO_TRY(std::move(reply));
  TUVALO_TRY(check_range(blocks, first.value, count, [](const auto& block) { return block.block->height; }));
  return blocks;
}

Result<std::vector<protocol::Witnesses>> ApiClient::get_witnesses(std::span<const BatchRange> ranges) {
  std::string target = "/v1/raw/witnesses?batches=";
  uint64_t batch_count = 0;
  for (const auto& [height, first_index, mask] : ranges) {
    target += fmt::format("{}.{}.{:x},", height, first_index, mask);
    batch_count += std::popcount(mask);
  }
  target.pop_back();
  auto lists = TUVALO_TRY(fetch_value<std::vector<std::vector<crypto::SealedWitness>>>(
      {target, max_range_bytes + max_small_item_bytes, false, batch_count}));
  return std::vector<protocol::Witnesses>(std::make_move_iterator(lists.begin()), std::make_move_iterator(lists.end()));
}

Result<CompleteBuckets> ApiClient::get_complete_buckets(Height first, uint64_t count, const TagPrefix& prefix) {
  const std::string target = fmt::format("/v1/raw/buckets?from={}&count={}&bit_count={}&prefix={}", first, count,
                                         prefix.bit_count, prefix.bits);
  const size_t max_bytes = max_binary_bytes + (max_reply_bytes >> std::min(prefix.bit_count, TagPrefix::max_bit_count));
  auto reply = TUVALO_TRY(fetch_value<CompleteBuckets>({target, max_bytes, true, count}));
  TUVALO_TRY(check_range(reply.buckets, first.value, count, [](const auto& bucket) { return bucket.header.height; }));
  return reply;
}

Result<IndexSummary> ApiClient::get_index_summary(protocol::Epoch first_counted_epoch) {
  return fetch_value<IndexSummary>({fmt::format("/v1/raw/index?from={}", first_counted_epoch), max_binary_bytes});
}

Result<LookupReply> ApiClient::look_up_buckets(const LookupRequest& request) {
  const Bytes body = encode(request);
  return fetch_value<LookupReply>({.target = "/v1/raw/lookup",
                                   .max_reply_bytes = max_lookup_bytes,
                                   .max_item_count = max_lookup_output_count,
                                   .body = body});
}

Result<crypto::MerkleAccumulator> ApiClient::get_newest_history() {
  return fetch_value<crypto::MerkleAccumulator>({"/v1/raw/newest-history", max_small_item_bytes});
}

Result<crypto::MerkleAccumulator> ApiClient::get_history(Height height) {
  return fetch_value<crypto::MerkleAccumulator>(
      {fmt::format("/v1/raw/history?height={}", height), max_small_item_bytes});
}

}  // namespace tuvalo::api
