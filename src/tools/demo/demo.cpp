#include "demo/demo.hpp"

#include <boost/json.hpp>
#include <sstream>

#include "client/trader.hpp"
#include "devnet/temporary_devnet.hpp"
#include "devnet/wait.hpp"
#include "exchange/decimal.hpp"
#include "load/load.hpp"
#include "net/system_runtime.hpp"
#include "statement/format.hpp"

namespace tuvalo::demo {
namespace {

// Not a long double, which fmt 9 prints as "1." when it rounds 0.96 up.
double to_milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

using devnet::Devnet;
using protocol::Side;

constexpr Duration timeout = 60s;
constexpr uint32_t seller_index = 0;
constexpr uint32_t buyer_index = 1;
constexpr int64_t offer_count = 3;
constexpr protocol::Size offer_size{10};

Result<std::unique_ptr<client::Trader>> connect_trader(const Devnet& devnet, uint32_t index) {
  auto verifier = TUVALO_TRY(client::ChainVerifier::create(devnet.genesis));
  return client::Trader::connect({.client = {.verifier = std::move(verifier)},
                                  .account = {.key = devnet.derive_trader_keys(index).account_key},
                                  .connect_timeout = timeout});
}

// Returns the height of the block that executed the order.
Result<protocol::Height> place_order(client::Trader& trader, const protocol::PlaceOrder& order,
                                     const protocol::MarketParameters& market, std::ostream& output) {
  output << fmt::format("   {} {} {} at {}\n", get_name(order.side), exchange::format_size(order.size, market),
                        market.name, exchange::format_price(order.price, market));
  constexpr uint64_t expiry_blocks = 32;
  constexpr int max_attempt_count = 5;
  client::OrderProgress progress;
  // A busy machine can delay an order past its expiry. The drop is proven, so sending it again is safe.
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    progress = TUVALO_TRY(trader.submit(order, expiry_blocks).wait_until_final(timeout));
    if (progress.state != client::OrderState::dropped) break;
    output << "     expired before a block included it, and was dropped with no effect\n";
  }
  if (!progress.outcome) return make_error("the order ended as {}", get_name(progress.state));
  const client::Outcome& outcome = *progress.outcome;
  if (outcome.refusal) return make_error("the order was refused: {}", get_name(*outcome.refusal));

  if (progress.preconfirmed) {
    output << fmt::format("     pre-confirmed after {:.1f} ms by the leader, validator {}\n",
                          to_milliseconds(progress.preconfirmation_latency), progress.preconfirmed->leader);
  }
  output << fmt::format("     saved after {:.1f} ms in final block {}\n", to_milliseconds(progress.final_latency),
                        outcome.height);
  auto address = outcome.stealth_addresses.begin();
  for (const protocol::TradingEvent& event : outcome.events) {
    const auto* fill = std::get_if<protocol::FillEvent>(&event);
    if (fill == nullptr || address == outcome.stealth_addresses.end()) continue;
    output << fmt::format("     fill {} at {}, settled to stealth address {}\n",
                          exchange::format_size(fill->size, market), exchange::format_price(fill->price, market),
                          to_hex(*address++));
  }
  return outcome.height;
}

Result<protocol::Height> show_trades(const Devnet& devnet, std::ostream& output) {
  const protocol::MarketParameters& market = devnet.genesis.markets.front();
  const protocol::Price mark = devnet.header.markets.front().initial_price;
  output << "\n2. A seller places three encrypted orders. The SDK verifies every reply.\n";
  const auto seller = TUVALO_TRY(connect_trader(devnet, seller_index));
  for (int64_t index = 1; index <= offer_count; ++index) {
    const auto id = static_cast<protocol::ClientOrderId>(index);
    TUVALO_TRY(place_order(*seller, {id, 0, Side::sell, mark + 10 * index, offer_size}, market, output));
  }
  output << "\n3. A buyer takes all three. Each fill settles to a fresh stealth address.\n";
  const auto buyer = TUVALO_TRY(connect_trader(devnet, buyer_index));
  return place_order(*buyer, {1, 0, Side::buy, mark + 10 * offer_count, protocol::Size(offer_count * offer_size.value)},
                     market, output);
}

Result<> show_public_block(const std::string& observer_url, protocol::Height height, std::ostream& output) {
  net::HttpClient client(observer_url);
  const std::string target = fmt::format("/v1/blocks/{}", height);
  Result<net::HttpResponse> response;
  if (!devnet::wait_until(timeout, [&] { return (response = client.get(target)) && response->status == 200; })) {
    return make_error("the observer does not serve block {}", height);
  }
  output << fmt::format("\n4. The public sees no account, price or size in that block: GET {}{}\n", observer_url,
                        target);
  const boost::json::value block = boost::json::parse(response->body);
  for (const char* key : {"height", "hash", "result_root", "proposer", "order_count", "output_count"}) {
    output << fmt::format("   {:<13}", key) << block.at(key) << '\n';
  }
  return {};
}

Result<> show_history(const Devnet& devnet, const std::string& observer_url, protocol::Height height,
                      std::ostream& output) {
  api::ApiClient observer(observer_url);
  statement::Statement history;
  Result<> updated;
  const bool is_current = devnet::wait_until(timeout, [&] {
    updated = statement::update_statement(history, devnet.derive_trader_keys(buyer_index).viewer_key, observer,
                                          {.chain_id = devnet.genesis.compute_chain_id()});
    return !updated || history.height >= height;
  });
  TUVALO_TRY(updated);
  if (!is_current) return make_error("the observer has not indexed block {}", height);
  output << "\n5. The buyer's viewer key rebuilds the account's history from the observer's public data alone.\n"
         << statement::format_entries(history.entries, history.markets, statement::Format::table);
  return {};
}

Result<> show_load(const Devnet& devnet, uint64_t rate, std::ostream& output) {
  output << fmt::format("\n6. {} traders send {} orders/s for 3 s.\n", devnet.header.trader_count, rate);
  std::ostringstream discarded;
  const load::Report report = TUVALO_TRY(load::run_load(
      {.devnet_directory = devnet.directory, .rate_schedule = {{0, rate}}, .duration = 3s}, discarded, discarded));
  const boost::json::value summary = boost::json::parse(load::format_report(report));
  const auto format_latency = [&](const char* key, const char* quantile) {
    const boost::json::value& value = summary.at(key).at(quantile);
    return value.is_null() ? "infinite" : fmt::format("{:.1f} ms", value.to_number<double>());
  };
  output << "   " << summary.at("finalized") << " of " << summary.at("sent") << " finalized, " << summary.at("refused")
         << " refused, " << summary.at("fills") << " fills\n";
  for (const auto& [name, key] :
       {std::pair("pre-confirmation", "preconfirmation_ms"), std::pair("finality", "finality_ms")}) {
    output << fmt::format("   {}: p50 {}, p99 {}\n", name, format_latency(key, "p50"), format_latency(key, "p99"));
  }
  return {};
}

}  // namespace

Result<> run_demo(std::ostream& output) {
  const size_t core_count = net::get_available_core_count();
  const size_t validator_count = std::clamp<size_t>(core_count * 2 / 3, 4, 21);
  devnet::CreateOptions options;
  for (size_t index = 0; index < validator_count; ++index) options.stakes.push_back(4 - index % 2);

  output << std::unitbuf
         << fmt::format(
                "1. Starting {} validators of unequal stake and an observer on {} cores, each its own process.\n",
                validator_count, core_count);
  std::ostringstream discarded;
  TUVALO_TRY(devnet::run_with_devnet(options, discarded, [&](const Devnet& devnet) -> Result<> {
    const std::string observer_url = devnet.get_nodes(devnet::Role::observer).front().http_url;
    const protocol::Height height = TUVALO_TRY(show_trades(devnet, output));
    TUVALO_TRY(show_public_block(observer_url, height, output));
    TUVALO_TRY(show_history(devnet, observer_url, height, output));
    // A modest rate, because the machine may be busy with other work. `tuvalo bench` measures capacity.
    return show_load(devnet, std::min<size_t>(200 * core_count, 1000), output);
  }));
  output << "\nThe cluster is stopped and deleted. To keep one running: tuvalo devnet up --dir DIRECTORY\n";
  return {};
}

}  // namespace tuvalo::demo
