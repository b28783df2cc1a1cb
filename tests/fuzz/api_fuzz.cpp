// The public HTTP API: its requests, and the replies and backfilled history that a reader checks.
#include "api/chain_testing.hpp"
#include "api/market_directory.hpp"
#include "fuzz/decoder_target.hpp"
#include "ledger/history.hpp"

namespace tuvalo::fuzz {
namespace {

using namespace api;

// The checks that run on a reply before anything in it is trusted.
struct ReplyChecker {
  void operator()(const auto& /*part*/) const {}
  void operator()(const PublishedResult& result) const {
    std::ignore = check_published_result(result, build_output_tree(result.outputs));
  }
  void operator()(const CompleteBucket& bucket) const { std::ignore = check_complete_bucket(bucket, {1, 1}); }
  void operator()(const ProvenHeight& proven) const { std::ignore = check_proven_height(proven, proven.header); }
  void operator()(const protocol::FullBlock& block) const { std::ignore = protocol::check_batches(block, {}); }
  void operator()(const protocol::Genesis& genesis) const { std::ignore = protocol::create_genesis_committee(genesis); }
  void operator()(const protocol::EpochInfo& info) const { std::ignore = protocol::Committee::create({}, info); }
  void operator()(const ledger::HeightHistory& history) const {
    std::ignore = ledger::check_history(history, {history.certificate.header.height, history.certificate.header.hash});
  }
};

using Body = std::variant<PublishedResult, CompleteBuckets, IndexSummary, LookupRequest, LookupReply,
                          protocol::FullBlock, protocol::EpochProof, protocol::Genesis, ledger::HeightHistory,
                          ProvenPublicResult, storage::StoredUpdate>;

const ServedChain& get_chain() {
  static ServedChain chain;
  while (chain.get_height() < protocol::Height(4)) chain.add_block({.bodies = {chain.make_body(2)}});
  return chain;
}

void run_request(ByteView input) {
  const std::string_view target = to_text(input);
  const size_t query_start = target.find('?');
  if (query_start != std::string_view::npos && !net::parse_query(target.substr(query_start + 1))) return;
  TUVALO_ASSERT(get_chain().api.answer_request(make_request("GET", target)).status < 500);
}

std::vector<Bytes> make_request_seeds() {
  std::vector<Bytes> seeds;
  for (const std::string_view target :
       {"/v1/chain", "/v1/blocks/2", "/v1/blocks/2/outputs", "/v1/raw/genesis", "/v1/raw/epochs?from=1",
        "/v1/raw/results?from=1&count=3&outputs=0", "/v1/raw/blocks?from=2", "/v1/raw/witnesses?batches=2.0.ff,3.64.1",
        "/v1/raw/buckets?from=2&count=2&bit_count=2&prefix=1"}) {
    TUVALO_ASSERT(get_chain().api.answer_request(make_request("GET", target)).status == 200);
    seeds.emplace_back(target.begin(), target.end());
  }
  return seeds;
}

const Registration registrations[] = {
    {"api_body", make_decoder_target<Body, ReplyChecker>()},
    {"api_request", {run_request, make_request_seeds}},
};

}  // namespace
}  // namespace tuvalo::fuzz
