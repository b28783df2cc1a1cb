#include "api/api_client.hpp"

#include <boost/json.hpp>
#include <charconv>

namespace tuvalo::api {
namespace {

using protocol::Height;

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
  const boost::json::value body = boost::json::parse(response.body, error);
  const boost::json::value* cause = body.find_pointer("/error", error);
  if (cause == nullptr || !cause->is_string()) return "it is not a Tuvalo node's reply";
  std::string text(cause->get_string().subview(0, 400));
  std::ranges::replace_if(text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

ApiClient::ApiClient(std::string url, Duration timeout) : url_(std::move(url)) {
  const auto client = std::make_shared<net::HttpClient>(url_, net::HttpClientOptions{timeout});
  transport_ = [client](std::string_view method, std::string_view target, std::string_view body) {
    return client->send_request(
        method, target, body,
        body.empty() ? net::HttpFields{} : net::HttpFields{{"Content-Type", "application/octet-stream"}});
  };
}

Result<std::optional<std::string>> ApiClient::fetch_body(const std::string& target, bool may_be_absent, ByteView body) {
  status_ = 0;
  net::HttpResponse response = TUVALO_TRY(transport_(body.empty() ? "GET" : "POST", target, to_text(body)));
  status_ = response.status;
  const bool has_tip = net::find_header(response.headers, "X-Age-Ms").has_value();
  tip_ = {Height(get_integer_header(response, "X-Finalized-Height")), get_integer_header(response, "X-Age-Ms"),
          !has_tip || get_integer_header(response, "X-Age-Estimated") != 0};
  if (response.status == 404 && may_be_absent && has_tip) return std::nullopt;
  if (response.status != 200) {
    return make_error("{} returned status {}: {}", target.substr(0, target.find('?')), response.status,
                      get_error_cause(response));
  }
  return std::move(response.body);
}

template <class T>
Result<T> ApiClient::fetch_value(const std::string& target, bool may_be_absent, ByteView body) {
  const std::optional<std::string> reply = TUVALO_TRY(fetch_body(target, may_be_absent, body));
  return reply ? decode<T>(to_bytes(*reply)) : T{};
}

Result<protocol::Genesis> ApiClient::get_genesis() { return fetch_value<protocol::Genesis>("/v1/raw/genesis", false); }

Result<std::vector<protocol::EpochProof>> ApiClient::get_epoch_proofs(protocol::Epoch first, uint64_t count) {
  auto proofs = TUVALO_TRY(fetch_value<std::vector<protocol::EpochProof>>(
      fmt::format("/v1/raw/epochs?from={}&count={}", first, count), true));
  TUVALO_TRY(check_range(proofs, first.value, count, [](const auto& proof) { return proof.info.epoch; }));
  return proofs;
}

Result<std::vector<PublishedResult>> ApiClient::get_results(Height first, uint64_t count, bool has_outputs) {
  auto results = TUVALO_TRY(fetch_value<std::vector<PublishedResult>>(
      fmt::format("/v1/raw/results?from={}&count={}&outputs={:d}", first, count, has_outputs), true));
  TUVALO_TRY(
      check_range(results, first.value, count, [](const auto& result) { return result.certificate.header.height; }));
  return results;
}

Result<std::vector<protocol::FullBlock>> ApiClient::get_full_blocks(Height first, uint64_t count) {
  auto reply =
      fetch_value<std::vector<protocol::FullBlock>>(fmt::format("/v1/raw/blocks?from={}&count={}", first, count), true);
  // Archives have no bodies, so pruned ones are simply absent.
  if (is_height_pruned()) return std::vector<protocol::FullBlock>();
  auto blocks = TUVALO_TRY(std::move(reply));
  TUVALO_TRY(check_range(blocks, first.value, count, [](const auto& block) { return block.block->height; }));
  return blocks;
}

Result<std::vector<protocol::Witnesses>> ApiClient::get_witnesses(std::span<const BatchRange> ranges) {
  std::string target = "/v1/raw/witnesses?batches=";
  for (const auto& [height, first_index, mask] : ranges)
    target += fmt::format("{}.{}.{:x},", height, first_index, mask);
  target.pop_back();
  auto lists = TUVALO_TRY(fetch_value<std::vector<std::vector<crypto::SealedWitness>>>(target, false));
  return std::vector<protocol::Witnesses>(std::make_move_iterator(lists.begin()), std::make_move_iterator(lists.end()));
}

Result<CompleteBuckets> ApiClient::get_complete_buckets(Height first, uint64_t count, const TagPrefix& prefix) {
  auto reply =
      TUVALO_TRY(fetch_value<CompleteBuckets>(fmt::format("/v1/raw/buckets?from={}&count={}&bit_count={}&prefix={}",
                                                          first, count, prefix.bit_count, prefix.bits),
                                              true));
  TUVALO_TRY(check_range(reply.buckets, first.value, count, [](const auto& bucket) { return bucket.header.height; }));
  return reply;
}

Result<IndexSummary> ApiClient::get_index_summary(protocol::Epoch first_counted_epoch) {
  return fetch_value<IndexSummary>(fmt::format("/v1/raw/index?from={}", first_counted_epoch), false);
}

Result<LookupReply> ApiClient::look_up_buckets(const LookupRequest& request) {
  return fetch_value<LookupReply>("/v1/raw/lookup", false, encode(request));
}

Result<crypto::MerkleAccumulator> ApiClient::get_newest_history() {
  return fetch_value<crypto::MerkleAccumulator>("/v1/raw/newest-history", false);
}

Result<crypto::MerkleAccumulator> ApiClient::get_history(Height height) {
  return fetch_value<crypto::MerkleAccumulator>(fmt::format("/v1/raw/history?height={}", height), false);
}

}  // namespace tuvalo::api
