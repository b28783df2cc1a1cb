// Trains a classifier on the public bytes of a chain that the production executor ran, and tests it on other samples.
// Each question is asked twice: of what is published, and of the same data with one protection removed.
#include <gtest/gtest.h>

#include <random>

#include "execution/chain_testing.hpp"

namespace tuvalo::observer {
namespace {

using namespace execution;

struct Sample {
  Bytes features;
  bool label = false;
};
using Samples = std::vector<Sample>;

// Predicts the label from the value of one feature.
class LookupClassifier {
 public:
  LookupClassifier(std::span<const Sample> training, size_t feature) : feature_(feature) {
    for (const Sample& sample : training) votes_[sample.features[feature]] += sample.label ? 1 : -1;
  }

  double measure_accuracy(std::span<const Sample> samples) const {
    const auto is_right = [&](const Sample& sample) { return (votes_[sample.features[feature_]] > 0) == sample.label; };
    return static_cast<double>(std::ranges::count_if(samples, is_right)) / static_cast<double>(samples.size());
  }

 private:
  size_t feature_;
  std::array<int, 256> votes_{};
};

// Balances the labels, trains on a third, picks the best feature on another third, and scores it on the rest.
// Returns the accuracy in standard deviations above guessing.
double measure_advantage(Samples samples) {
  std::mt19937_64 random(1);
  std::ranges::shuffle(samples, random);
  const size_t true_count = std::ranges::count(samples, true, &Sample::label);
  const size_t quota = std::min(true_count, samples.size() - true_count);
  std::array<size_t, 2> seen_counts{};
  std::erase_if(samples, [&](const Sample& sample) { return ++seen_counts[sample.label] > quota; });
  std::ranges::shuffle(samples, random);
  const size_t third = samples.size() / 3;
  EXPECT_GE(third, 80);
  double best_score = -1;
  double accuracy = 0;
  for (size_t feature = 0; feature < samples[0].features.size(); ++feature) {
    const LookupClassifier classifier{std::span(samples).first(third), feature};
    if (const double score = classifier.measure_accuracy(std::span(samples).subspan(third, third));
        score > best_score) {
      best_score = score;
      accuracy = classifier.measure_accuracy(std::span(samples).last(third));
    }
  }
  fmt::print("accuracy {:.3f} on {} samples\n", accuracy, third);
  return (accuracy - 0.5) * 2 * std::sqrt(third);
}

void expect_protection_works(const Samples& published, const Samples& weakened) {
  EXPECT_LT(measure_advantage(published), 3);
  EXPECT_GT(measure_advantage(weakened), 6);
}

constexpr size_t max_item_size = 432;

// Each byte, each byte's top bit, the length and the position.
Bytes describe_item(Bytes bytes, size_t position) {
  const size_t size = bytes.size();
  bytes.resize(max_item_size);
  for (size_t index = 0; index < max_item_size; ++index) bytes.push_back(bytes[index] >> 7);
  Encoder(bytes).write(static_cast<uint16_t>(size), static_cast<uint16_t>(position));
  return bytes;
}

// The XOR and the difference of each byte, the Hamming distance, and the distance of the positions.
Bytes describe_pair(ByteView left, ByteView right, int position_distance) {
  Bytes features;
  int hamming_distance = 0;
  for (size_t index = 0; index < left.size(); ++index) {
    const uint8_t difference = left[index] ^ right[index];
    hamming_distance += std::popcount(difference);
    features.insert(features.end(), {difference, difference == 0, static_cast<uint8_t>(left[index] - right[index])});
  }
  features.insert(features.end(),
                  {static_cast<uint8_t>(hamming_distance / 16), static_cast<uint8_t>(std::abs(position_distance))});
  return features;
}

struct SentOrder {
  size_t trader = 0;
  size_t position = 0;
  size_t action_type = 0;
  MarketId market = 0;
  Side side = Side::buy;
  Bytes plaintext;  // without padding
  crypto::Envelope envelope{};
  Bytes published;  // the sealed entry and witness
  size_t bundle_size = 0;
  size_t slot_index = 0;
};

struct SettledOutput {
  Bytes bytes;
  size_t position = 0;
  size_t unsorted_position = 0;  // in the order of creation
  std::optional<AccountId> account;
  int64_t trade = 0;  // its size, which is unique in the block
};

class LinkageTest : public testing::Test {
 protected:
  static constexpr size_t trader_count = 4;

  static Genesis make_genesis() {
    Genesis genesis = make_test_genesis();
    genesis.markets.push_back({.name = "ETHUSDC"});
    return genesis;
  }

  // Each trader keeps one session, as the SDK does.
  LinkageTest() {
    for (size_t index = 0; index < trader_count; ++index) {
      traders.push_back(chain.add_trader(index, to_usd(100'000'000)));
      const crypto::EpochPublicKeys keys = *chain.state.get_committee()->get_info().keys;
      sealers.push_back(
          crypto::EnvelopeSealer::create(chain.chain_id, chain.get_epoch().value, keys, chain.random).value());
    }
    chain.run_blocks(21);
  }

  std::vector<SentOrder> send_bundle(size_t trader, const std::vector<TradingAction>& trading_actions) {
    std::vector<Action> actions;
    actions.reserve(trading_actions.size());
    for (const TradingAction& trading_action : trading_actions)
      actions.push_back({chain.get_expiry(), AccountAction{traders[trader].get_account_id(), trading_action}});
    const crypto::ProvenBundle proven =
        crypto::prove_bundle(chain.chain_id, prover, chain.sign(traders[trader].account_key, actions));
    const crypto::Envelope envelope = sealers[trader].seal(proven);
    const size_t first_position = crypto::count_slots(chain.orders);
    std::vector<SentOrder> orders;
    orders.reserve(actions.size());
    for (size_t index = 0; index < actions.size(); ++index) {
      orders.push_back({.trader = trader,
                        .position = first_position + index,
                        .action_type = trading_actions[index].index(),
                        .plaintext = encode(actions[index]),
                        .envelope = envelope,
                        .bundle_size = actions.size(),
                        .slot_index = index});
    }
    chain.orders.push_back(crypto::make_plain_bundle(chain.chain_id, proven));
    return orders;
  }
  void send_order(size_t trader, const TradingAction& trading_action) { send_bundle(trader, {trading_action}); }

  // Runs a block, and sets the published bytes of `orders`, which it holds.
  void publish_orders(std::span<SentOrder> orders) {
    chain.run_block();
    const crypto::SealedOrders& sealed = chain.blocks.back().batches[0].batch->body.orders;
    for (SentOrder& order : orders)
      order.published = encode(sealed.entries.entries[order.position], sealed.witnesses[order.position]);
  }

  std::vector<SentOrder> run_random_orders(size_t max_bundle_size = 1) {
    std::vector<SentOrder> orders;
    for (size_t published_count = 0; published_count < 3000;) {
      const MarketId market = random() % 2;
      const Side side = random() % 2 == 0 ? Side::buy : Side::sell;
      std::vector<TradingAction> actions(max_bundle_size > 1 ? 1 + random() % max_bundle_size : 1);
      for (TradingAction& action : actions) {
        const PlaceOrder place{++order_count, market, side, test_price + random() % 10, Size(1 + random() % 9)};
        action = random() % 3 == 0 ? TradingAction(CancelOrder{random(), market}) : place;
      }
      for (SentOrder& order : send_bundle(random() % trader_count, actions)) {
        order.market = market;
        order.side = side;
        orders.push_back(order);
      }
      if (orders.size() >= published_count + 100)
        publish_orders(std::span(orders).subspan(std::exchange(published_count, orders.size())));
    }
    return orders;
  }

  void send_trade(size_t maker, size_t taker, int64_t size, TimeInForce maker_time_in_force = TimeInForce::gtc) {
    send_order(maker, PlaceOrder{random(), 0, Side::sell, test_price, Size(size), maker_time_in_force});
    send_order(taker, PlaceOrder{random(), 0, Side::buy, test_price, Size(size), TimeInForce::ioc});
  }

  std::vector<SettledOutput> run_block_of_trades() {
    for (int64_t size = 1; size <= 8; ++size) {
      const size_t maker = random() % trader_count;
      send_trade(maker, (maker + 1 + random() % (trader_count - 1)) % trader_count, size);
    }
    const BlockResult& result = chain.run_block();
    std::vector<SettledOutput> outputs;
    outputs.reserve(result.outputs.size());
    for (const crypto::StealthOutput& output : result.outputs)
      outputs.push_back({encode(output), outputs.size(), result.outputs.size()});
    size_t created_count = 0;
    for (const AccountUpdate& update : result.updates.get_updates()) {
      auto address = update.stealth_addresses.begin();
      for (const TradingEvent& event : update.events) {
        if (!get_cash_change(event)) continue;
        SettledOutput& output = outputs.at(
            std::ranges::find(result.outputs, *address++, &crypto::StealthOutput::address) - result.outputs.begin());
        output.unsorted_position = created_count++;
        output.account = update.account;
        output.trade = std::get<FillEvent>(event).size.value;
      }
    }
    return outputs;
  }

  std::mt19937_64 random{1};
  crypto::Prover prover{0};
  ClientOrderId order_count = 0;
  ExecutedChain chain{make_genesis()};
  std::vector<crypto::TraderKeys> traders;
  std::vector<crypto::EnvelopeSealer> sealers;
};

TEST_F(LinkageTest, SealingHidesWhetherTwoOrdersShareATrader) {
  const std::vector<SentOrder> orders = run_random_orders();
  Samples published;
  Samples envelopes;
  for (size_t index = 0; index + 5 < orders.size(); ++index) {
    const int distance = 1 + random() % 5;
    const SentOrder& left = orders[index];
    const SentOrder& right = orders[index + distance];
    published.push_back({describe_pair(left.published, right.published, distance), left.trader == right.trader});
    envelopes.push_back({describe_pair(left.envelope, right.envelope, distance), left.trader == right.trader});
  }
  expect_protection_works(published, envelopes);
}

TEST_F(LinkageTest, PaddingHidesTheActionTypeAndEncryptionTheMarketAndSide) {
  std::map<std::string, std::pair<Samples, Samples>> questions;
  for (const SentOrder& order : run_random_orders()) {
    const auto add_sample = [&](const std::string& question, const Bytes& weakened, bool label) {
      questions[question].first.push_back({describe_item(encode(order.published), order.position), label});
      questions[question].second.push_back({describe_item(weakened, order.position), label});
    };
    const Bytes unpadded(order.plaintext.size());
    add_sample("action type", unpadded, order.action_type == 0);
    add_sample("market", order.plaintext, order.market == 0);
    if (order.action_type == 0) add_sample("side", order.plaintext, order.side == Side::buy);
  }
  for (const auto& [question, samples] : questions) {
    SCOPED_TRACE(question);
    expect_protection_works(samples.first, samples.second);
  }
}

// The planted leaks: zeros in place of the padding, and slots that end with their action.
TEST_F(LinkageTest, PaddingHidesBundlesAndTheKindsOfTheirActions) {
  std::map<std::string, std::pair<Samples, Samples>> questions;
  const auto clear_padding = [](const SentOrder& order) {
    Bytes bytes = order.published;
    if (order.slot_index > 0) std::fill_n(bytes.begin(), sizeof(crypto::BundleEntry), 0);
    return bytes;
  };
  const std::vector<SentOrder> orders = run_random_orders(4);
  for (size_t index = 1; index < orders.size(); ++index) {
    const SentOrder& previous = orders[index - 1];
    const SentOrder& order = orders[index];
    const auto add_sample = [&](const std::string& question, const Bytes& weakened, bool label) {
      questions[question].first.push_back({describe_item(order.published, order.position), label});
      questions[question].second.push_back({describe_item(weakened, order.position), label});
    };
    add_sample("starts a bundle", clear_padding(order), order.slot_index == 0);
    add_sample("is in a long bundle", clear_padding(order), order.bundle_size > 2);
    add_sample("action type", Bytes(order.plaintext.size()), order.action_type == 0);
    const bool is_shared = order.slot_index > 0;
    questions["shares a bundle"].first.push_back({describe_pair(previous.published, order.published, 1), is_shared});
    questions["shares a bundle"].second.push_back(
        {describe_pair(clear_padding(previous), clear_padding(order), 1), is_shared});
  }
  for (const auto& [question, samples] : questions) {
    SCOPED_TRACE(question);
    expect_protection_works(samples.first, samples.second);
  }
}

TEST_F(LinkageTest, SortingHidesWhichOutputsAreRealOrShareAnAccountOrATrade) {
  std::map<std::string, std::pair<Samples, Samples>> questions;
  for (int block = 0; block < 150; ++block) {
    std::vector<SettledOutput> outputs = run_block_of_trades();
    for (const SettledOutput& output : outputs) {
      questions["real"].first.push_back({describe_item(output.bytes, output.position), output.account.has_value()});
      questions["real"].second.push_back(
          {describe_item(output.bytes, output.unsorted_position), output.account.has_value()});
    }
    std::erase_if(outputs, [](const SettledOutput& output) { return !output.account; });
    ASSERT_EQ(outputs.size(), 16);
    for (const SettledOutput& left : outputs) {
      for (const SettledOutput& right : std::span<const SettledOutput>(outputs.data(), &left)) {
        const auto add_sample = [&](const std::string& question, int unsorted_distance, bool label) {
          questions[question].first.push_back(
              {describe_pair(left.bytes, right.bytes, left.position - right.position), label});
          questions[question].second.push_back({describe_pair(left.bytes, right.bytes, unsorted_distance), label});
        };
        add_sample("account", left.unsorted_position - right.unsorted_position, left.account == right.account);
        // In the order of execution, the two sides of a trade are neighbors.
        add_sample("trade", 2 * (left.trade - right.trade) + 1, left.trade == right.trade);
      }
    }
  }
  for (const auto& [question, samples] : questions) {
    SCOPED_TRACE(question);
    expect_protection_works(samples.first, samples.second);
  }
}

TEST_F(LinkageTest, PaddingHidesWhetherOrdersFilledFromThePublicAndFromAThirdTrader) {
  Samples published;
  Samples unpadded;
  for (int block = 0; block < 600; ++block) {
    const bool is_filled = random() % 2 == 0;
    send_trade(0, 1, 1, is_filled ? TimeInForce::gtc : TimeInForce::ioc);
    send_order(2, CancelOrder{random(), 0});
    const BlockResult& result = chain.run_block();
    ResultHeader header = result.header;
    const crypto::MerklePath path = result.updates.find_proven_update(traders[2].get_account_id()).value().path;
    const Bytes own_view = encode(path.index, path.leaf_count, path.siblings.front(), path.siblings.back());
    published.push_back({describe_item(encode(header, own_view), 0), is_filled});
    header.output_count = 2 * chain.find_update(traders[1].get_account_id())->stealth_addresses.size();
    unpadded.push_back({describe_item(encode(header, own_view), 0), is_filled});
  }
  expect_protection_works(published, unpadded);
}

// A transfer has one slot, as a cancel has, and its two outputs replace dummies.
TEST_F(LinkageTest, PublishedBytesHideATransferAndWhetherItGoesToASubAccount) {
  const crypto::TraderKeys sub_account = traders[0].derive_sub_account(1);
  ASSERT_EQ(chain.run_order(chain.submit_registration(sub_account)), "ok");
  std::map<std::string, std::pair<Samples, Samples>> questions;
  for (int block = 0; block < 1200; ++block) {
    const bool is_transfer = random() % 2 == 0;
    const bool is_to_sub_account = random() % 2 == 0;
    const Transfer transfer{to_usd(1 + random() % 10'000),
                            (is_to_sub_account ? sub_account : traders[1]).get_account_id()};
    const AccountOperation operation = is_transfer ? AccountOperation(transfer) : CancelOrder{random(), 0};
    const OrderId id = chain.submit(traders[0], operation);
    const ResultHeader header = chain.run_block().header;
    ASSERT_EQ(chain.get_outcomes(id) == "ok", is_transfer);
    const Bytes published = encode(header, chain.blocks.back().batches[0].batch->body.orders.entries.entries[0]);
    const auto add_sample = [&](const std::string& question, bool label) {
      questions[question].first.push_back(
          {describe_item(Bytes(published.end() - max_item_size, published.end()), 0), label});
      questions[question].second.push_back({describe_item(encode(operation), 0), label});
    };
    add_sample("is a transfer", is_transfer);
    if (is_transfer) add_sample("goes to a sub-account", is_to_sub_account);
    ASSERT_EQ(header.order_count, 1);
  }
  for (const auto& [question, samples] : questions) {
    SCOPED_TRACE(question);
    expect_protection_works(samples.first, samples.second);
  }
}

// The guesser knows every field but the salt, and has seen the salts of all other updates.
TEST_F(LinkageTest, GuessingTheContentsOpensNoCommitmentOrLeaf) {
  const Action action{chain.get_expiry(), AccountAction{traders[0].get_account_id(), CancelOrder{1, 0}}};
  const crypto::SignedBundle first = chain.sign(traders[0].account_key, action);
  const crypto::SignedBundle second = chain.sign(traders[0].account_key, action);
  EXPECT_NE(crypto::compute_commitments(chain.chain_id, first.get_view()),
            crypto::compute_commitments(chain.chain_id, second.get_view()));

  std::vector<std::pair<AccountUpdate, BlockResultPtr>> updates;
  std::set<crypto::Salt> salts{{}, first.salt};
  for (int block = 0; block < 20; ++block) {
    run_block_of_trades();
    for (const AccountUpdate& update : chain.results.back()->updates.get_updates()) {
      updates.emplace_back(update, chain.results.back());
      ASSERT_TRUE(salts.insert(update.salt).second);
    }
  }
  for (const auto& [update, result] : updates) {
    ProvenUpdate guess = result->updates.find_proven_update(update.account).value();
    for (const crypto::Salt& salt : salts) {
      guess.update.salt = salt;
      ASSERT_EQ(guess.is_under_root(result->header.update_root), salt == update.salt);
    }
  }
}

TEST_F(LinkageTest, AViewerKeySignsNothingThatTheChainAccepts) {
  const crypto::SigningKey viewer = crypto::SigningKey::from_seed(traders[0].viewer_key.secret.bytes);
  for (const AccountOperation& operation : std::initializer_list<AccountOperation>{
           PlaceOrder{1, 0, Side::buy, test_price, Size(1)}, CancelAll{},
           Withdraw{to_usd(1), make_external_address({1})}, AuthorizeKey{viewer.get_public_key(), chain.time_ms + 1000},
           RevokeKey{}, Transfer{to_usd(1), traders[1].get_account_id()}}) {
    const Action action{chain.get_expiry(), AccountAction{traders[0].get_account_id(), operation}};
    EXPECT_EQ(chain.run_order(chain.submit(chain.sign(viewer, action))), "unauthorized_key");
    EXPECT_EQ(chain.find_update(traders[0].get_account_id()), nullptr);
  }
}

}  // namespace
}  // namespace tuvalo::observer
