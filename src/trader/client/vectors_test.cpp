// docs/protocol-vectors.json is what the code sends today. Run with TUVALO_UPDATE_VECTORS=1 to rewrite it.
#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

constexpr const char* vectors_path = "docs/protocol-vectors.json";

std::string format_hex_list(const std::vector<protocol::OrderId>& ids) {
  std::vector<std::string> texts;
  texts.reserve(ids.size());
  for (const protocol::OrderId& id : ids) texts.push_back(fmt::format("\"{}\"", to_hex(id)));
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

// Has actions with no group, with an empty group, and with two slots.
std::string format_packed_actions() {
  const protocol::PlaceOrder order{.client_order_id = 1'700'000'000'000'001,
                                   .market = protocol::MarketId(119),
                                   .price = protocol::Price(1'000'000),
                                   .size = protocol::Size(256)};
  crypto::PublicKey key;
  key.fill(0xab);
  const std::vector<protocol::AccountOperation> operations{
      protocol::TradingAction(order), protocol::TradingAction(protocol::CancelOrder{7}),
      protocol::TradingAction(protocol::PlaceOrder{.max_slippage_bps = 0}),
      protocol::TradingAction(protocol::PlaceOrder{.max_slippage_bps = 1}), protocol::RevokeKey{key}};
  std::vector<std::string> texts;
  texts.reserve(operations.size());
  for (const protocol::AccountOperation& operation : operations) {
    const auto bundle = protocol::encode_bundle(protocol::Action{.body = protocol::AccountAction{{}, operation}});
    texts.push_back(fmt::format(R"(    {{"encoding": "{}", "slots": "{}"}})", to_hex(encode(operation)),
                                to_hex(view_bytes(bundle.slots))));
  }
  return fmt::format("{}", fmt::join(texts, ",\n"));
}

TEST(ProtocolVectors, MatchThePublishedFile) {
  ScriptedChain chain(4, {}, protocol::oldest_wire_version);
  std::vector<std::string> frames;
  chain.loop.filter_server_frame = [&](uint16_t port, Bytes& frame) {
    frames.push_back(
        fmt::format(R"(    {{"validator": {}, "hex": "{}"}})", port - ScriptedChain::get_port(0), to_hex(frame)));
    return true;
  };
  TestClient trader(chain, 1, nullptr, PromisePath::light);
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  for (protocol::ClientOrderId id = 1; id <= 3; ++id)
    ASSERT_TRUE(trader.client->enqueue(account, protocol::TradingAction(protocol::PlaceOrder{id})));
  ASSERT_TRUE(chain.loop.run_until([&] { return trader.saved.size() == 3; }));
  chain.is_losing_batches = true;
  trader.submit(account);
  trader.client->read_markets([](const auto&) {});
  chain.loop.run_for(10ms);
  // In a halt, statements prove the drop.
  chain.is_halted = true;
  for (uint64_t count = 0; count < 2 * protocol::default_expiry_blocks; ++count) chain.make_block();
  ASSERT_TRUE(chain.loop.run_until([&] { return !trader.dropped.empty(); }));
  chain.is_halted = false;
  chain.open_order_count = 2;
  chain.loop.run_for(900ms);
  trader.client->read_account(account, [](const auto&) {});
  trader.client->subscribe_to_markets();
  chain.loop.run_for(10ms);

  const std::string expected = fmt::format(
      "{{\n  \"description\": \"The messages that validators sent to one client, without length prefixes. Three orders "
      "are saved, and a fourth is pre-confirmed and then dropped. first_signed_bundle is the SignedBundle of the first "
      "three. packed_actions gives the slots of some Action encodings.\",\n  \"chain_id\": \"{}\",\n  \"account_id\": "
      "\"{}\",\n  \"first_signed_bundle\": \"{}\",\n"
      "  \"packed_actions\": [\n{}\n  ],\n  \"saved_order_ids\": {},\n  \"dropped_order_ids\": {},\n  \"messages\": "
      "[\n{}\n  ]\n}}\n",
      to_hex(chain.chain_id), to_hex(account), to_hex(encode(trader.signed_actions[0].action.bundle)),
      format_packed_actions(), format_hex_list(trader.saved), format_hex_list(trader.dropped),
      fmt::join(frames, ",\n"));
  if (std::getenv("TUVALO_UPDATE_VECTORS") != nullptr) std::ofstream(vectors_path) << expected;
  std::stringstream published;
  published << std::ifstream(vectors_path).rdbuf();
  EXPECT_TRUE(published.str() == expected) << vectors_path << " differs from the code";
}

}  // namespace
}  // namespace tuvalo::client
