// A blocking client of the public API. It decodes replies and checks that they hold the requested heights, but verifies
// no hash or signature. Errors do not name the server; callers add get_url(). Not thread-safe.
#pragma once

#include "api/messages.hpp"
#include "net/http.hpp"
#include "protocol/genesis.hpp"

namespace tuvalo::api {

// The cause in a node's error reply.
std::string get_error_cause(const net::HttpResponse& response);

class ApiClient {
 public:
  // Sends one request. Tests substitute their own for the network.
  using Transport =
      std::function<Result<net::HttpResponse>(std::string_view method, std::string_view target, std::string_view body)>;

  explicit ApiClient(std::string url, Duration timeout = 10s);
  ApiClient(std::string url, Transport transport) : url_(std::move(url)), transport_(std::move(transport)) {}

  const std::string& get_url() const { return url_; }
  // From the last reply.
  const ChainTip& get_tip() const { return tip_; }
  // Whether the last request failed because the server has pruned its height.
  bool is_height_pruned() const { return status_ == pruned_status; }

  [[nodiscard]] Result<protocol::Genesis> get_genesis();
  // Each of these returns a prefix of the range, which is empty if the server lacks its first item.
  [[nodiscard]] Result<std::vector<protocol::EpochProof>> get_epoch_proofs(protocol::Epoch first,
                                                                           uint64_t count = max_range_count);
  [[nodiscard]] Result<std::vector<PublishedResult>> get_results(protocol::Height first, uint64_t count,
                                                                 bool has_outputs = true);
  [[nodiscard]] Result<std::vector<protocol::FullBlock>> get_full_blocks(protocol::Height first, uint64_t count);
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
  // With `may_be_absent`, status 404 gives an empty value.
  template <class T>
  Result<T> fetch_value(const std::string& target, bool may_be_absent, ByteView body = {});

  std::string url_;
  Transport transport_;
  ChainTip tip_;
  unsigned status_ = 0;  // of the last request, or 0 if it got no reply
};

}  // namespace tuvalo::api
