// Places one limit order in the first market, at the oracle price, and prints what becomes of it.
// Usage: place_order CHAIN_ID HOST:PORT KEY_FILE buy|sell SIZE
#include "client/trader.hpp"
#include "exchange/decimal.hpp"
#include "wallet/key_file.hpp"
#include "wallet/order_id_counter.hpp"

namespace {

using namespace tuvalo;

Result<> place_order(const std::vector<std::string_view>& arguments) {
  if (arguments.size() != 5 || (arguments[3] != "buy" && arguments[3] != "sell")) {
    return make_error("usage: place_order CHAIN_ID HOST:PORT KEY_FILE buy|sell SIZE");
  }
  const protocol::ChainId chain_id = TUVALO_TRY(parse_fixed_hex<32>(arguments[0]));
  const net::Address seed = TUVALO_TRY(net::parse_address(arguments[1]));
  const wallet::TradeKey signer = wallet::get_signer(TUVALO_TRY(wallet::read_key_file(arguments[2])));
  const auto trader = TUVALO_TRY(client::Trader::connect(
      {.client = {.verifier = std::make_shared<client::ChainVerifier>(chain_id), .seeds = {seed}},
       .account = {.key = signer.key, .account = signer.account}}));

  const protocol::MarketsSnapshot snapshot = TUVALO_TRY(trader->read_markets());
  const protocol::MarketView& market = snapshot.markets.at(0);
  const protocol::PlaceOrder order{.client_order_id = wallet::reserve_order_id(chain_id, signer.account),
                                   .market = 0,
                                   .side = arguments[3] == "buy" ? protocol::Side::buy : protocol::Side::sell,
                                   .price = market.status.oracle_price,
                                   .size = TUVALO_TRY(exchange::parse_size(arguments[4], market.parameters))};
  const client::OrderHandle handle = trader->submit(order, protocol::max_expiry_blocks);
  fmt::print("{}\n", get_name(TUVALO_TRY(handle.wait_for_preconfirmation()).state));

  const client::OrderProgress progress = TUVALO_TRY(handle.wait_until_final());
  if (!progress.outcome) return make_error("the order ended as {}", get_name(progress.state));
  if (progress.outcome->refusal) return make_error("refused: {}", get_name(*progress.outcome->refusal));
  fmt::print("saved at height {}\n", progress.outcome->height);
  for (const protocol::TradingEvent& event : progress.outcome->events) {
    if (const auto* fill = std::get_if<protocol::FillEvent>(&event)) {
      fmt::print("filled {} at {}\n", exchange::format_size(fill->size, market.parameters),
                 exchange::format_price(fill->price, market.parameters));
    }
  }
  return {};
}

}  // namespace

int main(int argument_count, char** arguments) {
  const tuvalo::Result<> result = place_order({arguments + 1, arguments + argument_count});
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
