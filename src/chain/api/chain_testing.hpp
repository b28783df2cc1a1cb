// A synthetic chain with real certificates, stealth outputs and envelopes, served by the production API without
// sockets.
#pragma once

#include <atomic>
#include <random>

#include "api/api_client.hpp"
#include "api/public_api.hpp"
#include "protocol/chain_testing.hpp"
#include "protocol/note.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::api {

using storage::require_value;

inline net::HttpRequest make_request(std::string_view method, std::string_view target, std::string_view body = {}) {
  const size_t query_start = std::min(target.find('?'), target.size());
  const std::string_view query = target.substr(std::min(query_start + 1, target.size()));
  return {std::string(method),
          std::string(target.substr(0, query_start)),
          std::string(query),
          require_value(net::parse_query(query)),
          {},
          std::string(body)};
}

// May alter a reply before the client sees it.
using ReplyFilter = std::function<void(const net::HttpRequest&, net::HttpResponse&)>;

inline ApiClient connect_directly(const PublicApi& api, std::string url = "http://test", ReplyFilter filter = {}) {
  return {std::move(url), [&api, filter = std::move(filter)](auto method, auto target, auto body) {
            const net::HttpRequest request = make_request(method, target, body);
            net::HttpResponse response = api.answer_request(request);
            if (filter) filter(request, response);
            return response;
          }};
}

// Applies `alter` to each successful reply of `path`.
template <class Reply>
ReplyFilter make_filter(std::string path, std::function<void(Reply&)> alter) {
  return
      [path = std::move(path), alter = std::move(alter)](const net::HttpRequest& request, net::HttpResponse& response) {
        if (request.path != path || response.status != 200) return;
        Reply reply = require_value(decode<Reply>(to_bytes(response.body)));
        alter(reply);
        response.body = to_text(encode(reply));
      };
}

class TestAccount {
 public:
  explicit TestAccount(int seed) : keys(crypto::TraderKeys::from_seed(crypto::hash_encoded("test/trader", seed))) {}

  const crypto::TraderKeys keys;
  bool pays_fees = true;
  protocol::MarketId market = 0;  // of the next fills
  std::map<protocol::MarketId, protocol::Size> positions;
  std::vector<protocol::Note> notes;
  std::map<protocol::Epoch, uint64_t> note_counts;
};

struct TestBlockContents {
  std::vector<TestAccount*> filled_accounts;  // one fill for each element
  size_t dummy_count = 8;
  std::vector<protocol::BatchBody> bodies;
  bool ends_epoch = false;
  std::vector<protocol::Hash> withdrawal_hashes;
  std::vector<protocol::MarketChange> market_changes;
  std::vector<protocol::SetMarketState> market_states;
};

// Produces consecutive certified blocks, and stores nothing.
class SyntheticChain : public protocol::TestChain {
 public:
  struct Produced {
    PublishedResult result;
    std::vector<protocol::VerifiedBatch> batches;
    std::optional<protocol::EpochProof> epoch_proof;
  };

  explicit SyntheticChain(std::string name = "test") : TestChain(make_genesis(std::move(name))) {}

  // The certificate has 2 of the 4 validators' signatures, or 3 at the end of an epoch.
  Produced produce_block(const TestBlockContents& contents) {
    Produced produced;
    PublishedResult& result = produced.result;
    protocol::Block block = start_block(1'800'000'000'000 + 50 * (get_height().value + 1));
    protocol::ResultHeader header{block.epoch, block.height, {}, block.time_ms, last_root_, history_.get_root()};
    for (const protocol::BatchBody& body : contents.bodies) {
      produced.batches.push_back(append_batch(block, 0, body));
      header.order_count += body.get_order_count();
    }
    result.block = finish_block(std::move(block));
    result.public_result.withdrawal_hashes = contents.withdrawal_hashes;
    result.public_result.market_changes = contents.market_changes;
    result.public_result.market_states = contents.market_states;
    result.outputs = make_outputs(contents);
    header.block_hash = result.block->hash;
    header.verdict_hash = protocol::FullBlock{result.block, produced.batches}.compute_verdict_hash();
    header.output_count = result.outputs.size();
    header.output_root = build_output_tree(result.outputs).get_root();
    header.public_hash = protocol::compute_hash(result.public_result);
    if (contents.ends_epoch) end_epoch(header);
    result.certificate = certify_result(header);
    if (contents.ends_epoch) produced.epoch_proof = {result.certificate, committee->get_info()};
    history_.append(last_root_ = result.certificate.header.hash);
    return produced;
  }

 private:
  static protocol::Genesis make_genesis(std::string name) {
    protocol::Genesis made = protocol::make_test_genesis();
    made.name = std::move(name);
    for (auto& validator : made.validators) {
      validator.descriptor.addresses = {"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"};
    }
    return made;
  }

  crypto::StealthOutput make_fill(TestAccount& account) {
    const protocol::Epoch epoch = committee->get_epoch();
    const auto channel = crypto::StealthChannel::derive_for_validator(
        chain_id, epoch.value, get_secret(epoch), account.keys.get_account_id(), account.keys.stealth_public_keys);
    protocol::Note note{.price = protocol::Price(1 + random_() % 100'000), .size = protocol::Size(1 + random_() % 100)};
    note.fee = protocol::Money(account.pays_fees ? 1 + random_() % 1000 : 0);
    note.market = account.market;
    note.position_size = account.positions[account.market] += note.size;
    note.amount = -note.fee;
    note.balance = note.amount + (account.notes.empty() ? protocol::Money(0) : account.notes.back().balance);
    note.client_order_id = account.notes.size() + 1;
    account.notes.push_back(note);
    const uint64_t index = account.note_counts[epoch]++;
    return channel->create_output(index, protocol::encode_note(note, protocol::derive_note_mask(*channel, index)));
  }

  std::vector<crypto::StealthOutput> make_outputs(const TestBlockContents& contents) {
    std::vector<crypto::StealthOutput> outputs(contents.dummy_count);
    for (crypto::StealthOutput& output : outputs) {
      std::array<uint64_t, sizeof output / 8> words{};
      std::ranges::generate(words, std::ref(random_));
      output = std::bit_cast<crypto::StealthOutput>(words);
    }
    for (TestAccount* account : contents.filled_accounts) outputs.push_back(make_fill(*account));
    std::ranges::sort(outputs);
    return outputs;
  }

  std::mt19937_64 random_{1};
  protocol::Hash last_root_ = chain_id;
  crypto::MerkleAccumulator history_;
};

// Stores and serves its blocks as a validator does. It starts at height 1, which ends epoch 0.
class ServedChain : public SyntheticChain {
 public:
  explicit ServedChain(std::string name = "test") : SyntheticChain(std::move(name)) {
    add_block({.dummy_count = 0, .ends_epoch = true});
  }

  PublishedResult add_block(const TestBlockContents& contents = {}) {
    const Produced produced = produce_block(contents);
    require_value(
        results->put_block(require_value(storage::log_batches(*log, produced.result.block, produced.batches))));
    require_value(results->put_outputs(get_height(), encode(produced.result.public_result), produced.result.outputs));
    require_value(results->put_certificate(produced.result.certificate));
    if (produced.epoch_proof) require_value(results->put_epoch_proof(*produced.epoch_proof));
    served_height_ = get_height().value;
    return produced.result;
  }

  // Its orders have valid proofs.
  protocol::BatchBody make_body(size_t order_count) {
    const crypto::Prover prover(genesis.proof_iteration_count);
    std::vector<crypto::PlainBundlePtr> bundles(order_count);
    for (crypto::PlainBundlePtr& plain : bundles) {
      const crypto::SignedBundle bundle{.salt = crypto::get_system_random().generate_bytes<16>(), .slots = {{}}};
      plain = crypto::make_plain_bundle(chain_id, crypto::prove_bundle(chain_id, prover, bundle));
    }
    return {crypto::seal_bundles({}, committee->get_epoch().value, bundles)};
  }

  storage::MemoryFileSystem disk;
  const std::unique_ptr<storage::ResultStore> results =
      require_value(storage::ResultStore::open(disk, {"/results", {}, 16}));
  const std::unique_ptr<storage::BatchLog> log = require_value(storage::BatchLog::open(disk, {"/log"}, {})).log;
  InlinePool pool;
  PublicApi api{{genesis, *results, *log, [this] { return ChainTip{protocol::Height(served_height_), 7}; }, pool}};

 private:
  std::atomic<uint64_t> served_height_ = 0;
};

}  // namespace tuvalo::api
