#include "check/cluster_testing.hpp"

#include <sstream>

#include "storage/storage_testing.hpp"

namespace tuvalo::check {
namespace {

using namespace protocol;
using storage::require_value;

constexpr uint64_t block_interval_ms = 50;

class TestNodeReader final : public NodeReader {
 public:
  TestNodeReader(std::string name, const TestNode& node) : name_(std::move(name)), node_(node) {}

  const std::string& get_name() const override { return name_; }
  std::unique_ptr<NodeReader> clone() const override { return std::make_unique<TestNodeReader>(name_, node_); }
  Result<NodeStatus> read_status() override {
    if (node_.is_down) return make_error("connection refused");
    return node_.status.value_or(NodeStatus{.is_live = true, .height = node_.results.rbegin()->first});
  }
  Result<std::optional<api::PublishedResult>> read_result(Height height, Height /*last_height*/) override {
    return find_item(node_.results, height);
  }
  Result<std::optional<FullBlock>> read_full_block(Height height, Height /*last_height*/) override {
    return find_item(node_.bodies, height);
  }

 private:
  template <class Item>
  static std::optional<Item> find_item(const std::map<Height, Item>& items, Height height) {
    return items.contains(height) ? std::optional(items.at(height)) : std::nullopt;
  }

  std::string name_;
  const TestNode& node_;
};

}  // namespace

TestCluster::TestCluster() : header_{2, Money(1'000'000'000), {{Price(1000), 100, 500, 250}}} {
  genesis_.name = "test";
  genesis_.markets = {trace::make_market_parameters(header_, 0)};
  for (const ValidatorInfo& info : validators_.committee->get_validators()) {
    const ValidatorAddresses addresses{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"};
    const PublicKey operator_key = crypto::SigningKey::from_seed(info.tls_key).get_public_key();
    genesis_.validators.push_back(
        {{info.name, info.consensus_key, info.tls_key, addresses}, operator_key, default_min_bond});
  }
  first_epoch_ = {Epoch(1), require_value(create_genesis_committee(genesis_))->get_validators(),
                  crypto::EpochSecret().derive_public_keys()};
  exchange_ = require_value(ExchangeReplay::create(genesis_));
  require_value(exchange_->add_traders({0, 1}, header_.initial_balance));
  add_empty_blocks(2);
}

load::OrderRecord TestCluster::make_order(uint32_t trader, Side side, int64_t price, int64_t size) {
  const uint64_t number = next_order_number_++;
  return {.id = crypto::hash_encoded("test/order", number),
          .trader = trader,
          .expiry = {get_height() + 8, UINT64_MAX},
          .action = PlaceOrder{.client_order_id = number, .side = side, .price = Price(price), .size = Size(size)},
          .preconfirmation = load::PreconfirmationRecord{}};
}

SignatureSet TestCluster::sign_hash(const Hash& message, size_t signer_count) const {
  SignatureSet signatures;
  for (size_t signer = 0; signer < signer_count; ++signer) {
    signatures.push_back({static_cast<ValidatorIndex>(signer), validators_.keys[signer].sign(message)});
  }
  return signatures;
}

void TestCluster::certify_result(ResultCertificate& certificate, size_t signer_count) const {
  certificate.header = Hashed(static_cast<ResultHeader>(certificate.header));
  certificate.signatures =
      sign_hash(compute_signing_hash(genesis_.compute_chain_id(), certificate.get_statement()), signer_count);
}

FullBlock TestCluster::make_block(const std::vector<OrderId>& ids) const {
  const ChainId chain_id = genesis_.compute_chain_id();
  const BlockPtr parent = node.results.empty() ? make_genesis_block(chain_id) : node.results.rbegin()->second.block;
  Block block{.epoch = Epoch(parent->height >= Height(2)),
              .height = parent->height + 1,
              .time_ms = parent->time_ms + block_interval_ms};
  block.parent.statement = {{block.epoch, block.epoch == parent->epoch ? parent->round : Round(0), parent->hash}};
  block.round = block.parent.statement.round + 1;
  if (block.round > Round(1))
    block.parent.signatures = sign_hash(compute_signing_hash(chain_id, block.parent.statement), 3);
  block.payload.lane_tips = parent->payload.lane_tips;
  if (block.height == Height(2)) block.payload = {{}, node.results.at(Height(1)).certificate, first_epoch_};

  FullBlock full;
  if (!ids.empty()) {
    Batch batch;
    for (const OrderId& id : ids) {
      // The checker reads only an envelope's key epoch and commitment.
      std::ranges::copy(id, batch.body.envelopes.emplace_back(crypto::Envelope{1}).begin() + 60);
    }
    const LaneTip tip = get_lane_tip(block.payload.lane_tips, 0);
    batch.header = Hashed(BatchHeader{block.epoch, 0, tip.sequence + 1, tip.digest, batch.body.compute_digest()});
    set_lane_tip(block.payload.lane_tips, batch.get_tip());
    full.batches.push_back({std::make_shared<Batch>(std::move(batch))});
  }
  full.block = std::make_shared<Hashed<Block>>(std::move(block));
  return full;
}

void TestCluster::publish_block(const FullBlock& block, const PublicResult& public_result) {
  const Height height = block.block->height;
  ResultHeader header{block.block->epoch, height, block.block->hash, block.block->time_ms};
  header.previous_root =
      node.results.empty() ? genesis_.compute_chain_id() : node.results.rbegin()->second.certificate.header.hash;
  header.order_count = block.batches.empty() ? 0 : block.batches[0].batch->header.body.order_count;
  header.verdict_hash = block.compute_verdict_hash();
  header.public_hash = compute_hash(public_result);
  if (header.epoch == Epoch(0)) header.next_epoch_hash = compute_hash(first_epoch_);
  ResultCertificate certificate{Hashed(header)};
  certify_result(certificate);
  node.results[height] = {block.block, certificate, public_result};
  node.bodies[height] = block;
  other_records.emplace_back(load::ResultRecord{height, block.block->hash, certificate.header.hash});
  last_seen_height = height;
}

void TestCluster::add_block(std::vector<load::OrderRecord> block_orders, const std::vector<OrderId>& skipped_ids) {
  std::vector<OrderId> ids;
  std::vector<ExecutedOrder> executed;
  for (load::OrderRecord& order : block_orders) {
    order.resolution = load::Resolution::finalized;
    order.saved_height = get_height() + 1;
    orders.push_back(order);
    executed.push_back({static_cast<uint32_t>(ids.size()), &order});
    ids.push_back(order.id);
  }
  ids.insert(ids.end(), skipped_ids.begin(), skipped_ids.end());
  const FullBlock block = make_block(ids);
  const PublicResult public_result{.oracle_prices = {{0, header_.markets[0].initial_price}}};
  for (auto& [trader, update] : require_value(exchange_->apply_block(*block.block, public_result, {}, executed))) {
    update.height = block.block->height;
    updates.push_back({trader, update});
  }
  publish_block(block, public_result);
}

void TestCluster::add_empty_blocks(size_t count) {
  for (; count > 0; --count) add_block();
}

std::string TestCluster::run_check(const std::vector<TestNode>& other_nodes) const {
  const storage::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "history";
  const auto writer = require_value(load::HistoryWriter::create(path));
  load::HistoryBuffer buffer(writer.get());
  const auto write_records = [&](const auto& records) {
    for (const auto& record : records) {
      buffer.add_record(record);
      buffer.flush();
    }
  };
  write_records(orders);
  write_records(updates);
  write_records(other_records);
  require_value(
      writer->finish({genesis_.compute_chain_id(), last_seen_height, last_seen_height.value * block_interval_ms}));

  CheckInputs inputs{.genesis = genesis_, .header = header_, .is_strict = is_strict, .catch_up_timeout = 0s};
  inputs.histories.push_back(require_value(load::HistoryReader::open(path)));
  inputs.nodes.push_back(std::make_unique<TestNodeReader>("node-0", node));
  for (const TestNode& other : other_nodes) {
    inputs.nodes.push_back(std::make_unique<TestNodeReader>(fmt::format("node-{}", inputs.nodes.size()), other));
  }
  std::ostringstream output;
  const Result<> result = check_cluster(std::move(inputs), output);
  return result ? output.str() : result.error().message;
}

}  // namespace tuvalo::check
