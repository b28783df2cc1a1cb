// A blocking client of the public API. It decodes replies and checks that they hold the requested heights, but verifies
// no hash or signature. A reply may have only the size that its request can need. Errors do not name the server;
// callers add get_url(). Not thread-safe.
#pragma once

#include "api/messages.hpp"
#include "net/http.hpp"
#include "protocol/genesis.hpp"

namespace tuvalo::api {

// The cause in a node's error reply.
std::string get_error_cause(const net::HttpResponse& response);

// For a reply of which nothing certified is known, and whose size the protocol does not bound.
inline constexpr size_t max_reply_bytes = size_t{256} << 20;

// Bounds the encoding of the FullBlock of `block`, whose result has `header`.
size_t compute_max_body_bytes(const protocol::ResultHeader& header, const protocol::Block& block,
                              const protocol::Block& parent);

class ApiClient {
 public:
  // Sends one request. Tests substitute their own for the network.
  using Transport =
      std::function<Result<net::HttpResponse>(std::string_view method, std::string_view target, std::string_view body)>;

  using CertificateCheck = std::function<Result<>(const protocol::ResultCertificate& certificate)>;

  // See net::HttpClient for the timeouts and `is_cancelled`.
  explicit ApiClient(std::string url, Duration timeout = 10s, std::function<bool()> is_cancelled = {});
  ApiClient(std::string url, Transport transport) : url_(std::move(url)), transport_(std::move(transport)) {}

  void set_timeouts(Duration timeout, Duration max_duration);

  const std::string& get_url() const { return url_; }
  // From the last reply.
  const ChainTip& get_tip() const { return tip_; }
  // Whether the last request failed because the server has pruned its height.
  bool is_height_pruned() const { return status_ == pruned_status; }

  [[nodiscard]] Result<protocol::Genesis> get_genesis();
  // Each of these returns a prefix of the range, which is empty if the server lacks its first item.
  [[nodiscard]] Result<std::vector<protocol::EpochProof>> get_epoch_proofs(protocol::Epoch first,
                                                                           uint64_t count = max_range_count);
  // A result of unusual size is fetched only after its header has stated that size, and has passed `check`.
  [[nodiscard]] Result<std::vector<PublishedResult>> get_results(protocol::Height first, uint64_t count,
                                                                 bool has_outputs = true,
                                                                 const CertificateCheck& check = {});
  // `max_block_bytes` is the greatest compute_max_body_bytes() of the range.
  [[nodiscard]] Result<std::vector<protocol::FullBlock>> get_full_blocks(protocol::Height first, uint64_t count,
                                                                         size_t max_block_bytes = max_reply_bytes);
  [[nodiscard]] Result<CompleteBuckets> get_complete_buckets(protocol::Height first, uint64_t count,
                                                             const TagPrefix& prefix);

  // Those that the server holds, up to max_range_bytes. `ranges` has at most max_batch_range_count items.
  [[nodiscard]] Result<std::vector<protocol::Witnesses>> get_witnesses(std::span<const BatchRange> ranges);

  // These need an observer.
  [[nodiscard]] Result<IndexSummary> get_index_summary(protocol::Epoch first_counted_epoch);
  [[nodiscard]] Result<LookupReply> look_up_buckets(const LookupRequest& request);
  // The accumulator whose root is the history_root of `height`.
  [[nodiscard]] Result<crypto::MerkleAccumulator> get_history(protocol::Height height);

  // The accumulator over the results of the server's newest heights. Validators serve it too.
  [[nodiscard]] Result<crypto::MerkleAccumulator> get_newest_history();

  // Any other endpoint; a POST if `body` is not empty. Returns nothing only for status 404 with `may_be_absent`.
  [[nodiscard]] Result<std::optional<std::string>> fetch_body(const std::string& target, bool may_be_absent = false,
                                                              ByteView body = {});

 private:
  struct Request {
    std::string target;
    size_t max_reply_bytes = 0;
    bool may_be_absent = false;            // status 404 then gives an empty value
    uint64_t max_item_count = UINT64_MAX;  // for a reply that starts with a vector
    ByteView body{};
  };

  Result<net::HttpResponse> send_request(const Request& request);
  Result<std::optional<std::string>> fetch_reply(const Request& request);
  template <class T>
  Result<T> fetch_value(const Request& request);
  Result<std::vector<PublishedResult>> fetch_results(protocol::Height first, uint64_t count, bool has_outputs,
                                                     size_t max_bytes);

  std::string url_;
  std::shared_ptr<net::HttpClient> http_;  // null if `transport_` is set
  Transport transport_;
  ChainTip tip_;
  unsigned status_ = 0;              // of the last request, or 0 if it got no reply
  bool has_exceeded_limit_ = false;  // in the last request
};

}  // namespace tuvalo::api
