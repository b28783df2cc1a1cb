// The commands with which a person trades: order, positions, balance, markets, fees, leverage, transfer and withdraw.
#include <boost/json/serialize.hpp>
#include <iostream>

#include "cli/commands.hpp"
#include "cli/session_options.hpp"
#include "cli/trader_options.hpp"
#include "terminal/accounts.hpp"
#include "terminal/actions.hpp"

namespace tuvalo::cli {

using terminal::Report;
using terminal::Session;

void set_report(Command& command, std::string_view example, std::function<Result<Report>(Session&)> make_report) {
  auto& is_json = command.create_state<bool>();
  command.add_option("--json", is_json, "Print one JSON object");
  command.footer = fmt::format(
      "Example: tuvalo {}\n\nExit codes: 0 done, 1 failed with no effect, 2 wrong command line, 3 outcome unknown.",
      example);
  command.run = [&, &options = add_account_options(command), make_report = std::move(make_report)]() -> Result<> {
    if (Result<> valid = validate_session_options(options); !valid) {
      command.failure_exit_code = usage_exit_code;
      return valid;
    }
    const wallet::KeyFile keys = TUVALO_TRY(terminal::read_keys(options));
    const std::unique_ptr<Session> session = TUVALO_TRY(Session::open(options, keys));
    const Result<Report> report = make_report(*session);
    if (session->is_outcome_unknown()) command.failure_exit_code = unknown_outcome_exit_code;
    if (!report) return tl::unexpected(report.error());
    // The action has taken effect, so a failure to print it must not read as one with no effect.
    command.failure_exit_code = unknown_outcome_exit_code;
    if (const client::ClientStatus status = session->get_status(); status.state == client::ClientState::stalled) {
      fmt::print(stderr, "warning: the chain is stalled at height {}, which is {} ms old\n", status.height,
                 status.age / 1ms);
    }
    std::cout << (is_json ? boost::json::serialize(*report) + "\n" : terminal::format_report(*report));
    if (std::cout.flush()) return {};
    // It names the id with which a repeated order executes at most once.
    return make_error("cannot write to standard output. The result is {}", boost::json::serialize(*report));
  };
}

namespace {

std::optional<std::string>& add_market_option(Command& command, std::string help) {
  auto& name = command.create_state<std::optional<std::string>>();
  command.add_option("--market", name, std::move(help));
  return name;
}

void add_place_command(Command& group) {
  Command& command = group.add_command("place", "Place an order and wait until it is final");
  auto& request = command.create_state<terminal::OrderRequest>();
  command.add_option("side", "buy|sell", request.side, terminal::parse_side, "The direction").require();
  command.add_option("size", request.size, "In base units, such as 0.01").require();
  command.add_option("market", request.market, "Such as BTCUSDC").require();
  command.add_option("--price", request.price, "The limit in USD, or the word market").require();
  command.add_option("--time-in-force", "TEXT", request.time_in_force, terminal::parse_time_in_force,
                     "gtc (default), ioc (default of a market order), fok or post-only");
  command.add_option("--reduce-only", request.reduce_only,
                     "Never increase the position; the default of a stop or take-profit that reduces one");
  command.add_option("--no-reduce-only", request.may_open_position, "Let a stop or take-profit outlive the position");
  command.add_option("--stop", request.stop_price, "Wait until the mark rises (buy) or falls (sell) to this price");
  command.add_option("--take-profit", request.take_profit_price,
                     "Wait until the mark falls (buy) or rises (sell) to this price");
  command.add_option("--trailing-bps", request.trailing_bps,
                     "Wait until the mark has retreated this far from its best value: 10 to 1000, in steps of 10");
  command.add_option("--activation-price", request.activation_price,
                     "Start to trail once the mark falls (buy) or rises (sell) to this price");
  command.add_option("--attach-take-profit", request.attached_take_profit_price,
                     "Close what this order opens when the mark reaches this price with a gain");
  command.add_option("--attach-stop-loss", request.attached_stop_loss_price,
                     "Close what this order opens when the mark reaches this price with a loss");
  command.add_option("--peg", request.peg_offset,
                     "Rest at the oracle price plus this offset in USD, such as --peg=-5, and no worse than --price");
  command.add_option("--good-for", request.lifetime_seconds, "Cancel the order after this many seconds");
  command.add_option(
      "--max-slippage-bps", request.max_slippage_bps,
      fmt::format("A market order's limit, from the mark (default {})", protocol::PlaceOrder().max_slippage_bps));
  command.add_option("--id", request.id, "The order's id, which executes once (default: one above the last)");
  set_report(command, "order place buy 0.01 BTCUSDC --price 65000",
             [&request](Session& session) { return place_order(session, request); });
}

void add_cancel_after_command(Command& group) {
  Command& command =
      group.add_command("cancel-after", "Set the dead-man switch, which cancels orders unless it is set again");
  auto& timeout_ms = command.create_state<uint32_t>();
  auto& includes_protective = command.create_state<bool>();
  command.add_option("milliseconds", timeout_ms, "At least 100, or 0 to disarm the switch").require();
  auto& market = add_market_option(command, "Only in this market, which has a switch of its own");
  command.add_option("--include-protective", includes_protective,
                     "Also cancel the reduce-only stops and take-profits of open positions");
  set_report(command, "order cancel-after 5000 --market BTCUSDC", [&](Session& session) {
    using protocol::DeadManScope;
    return set_dead_man_switch(session, market, timeout_ms,
                               includes_protective ? DeadManScope::all : DeadManScope::except_protective);
  });
}

void add_protect_command(Command& group) {
  Command& command =
      group.add_command("protect", "Set or reset maker protection, which cancels quotes after too many fills");
  auto& request = command.create_state<terminal::ProtectionRequest>();
  command.add_option("market", request.market, "Such as BTCUSDC").require();
  command
      .add_option("milliseconds", request.window_ms, "The window in which fills add up, or 0 to remove the protection")
      .require();
  command.add_option("--max-size", request.max_size, "The most that fills in a window, in base units");
  command.add_option("--max-fills", request.max_fill_count, "The most fills in a window");
  set_report(command, "order protect BTCUSDC 1000 --max-size 0.5",
             [&request](Session& session) { return set_maker_protection(session, request); });
}

void add_order_commands(Command& root) {
  Command& group = root.add_command("order", "Place, modify, cancel or list a trader's orders");
  add_place_command(group);

  Command& modify = group.add_command("modify", "Change a resting order's price or size");
  auto& change = modify.create_state<terminal::ModifyRequest>();
  modify.add_option("id", change.id, "As `order place` and `order list` print it").require();
  modify.add_option("--price", change.price, "The new limit in USD");
  modify.add_option("--size", change.total_size, "The new total size, including what has filled");
  set_report(modify, "order modify 42 --price 65100", [&](Session& session) { return modify_order(session, change); });

  Command& cancel = group.add_command("cancel", "Cancel one order");
  auto& id = cancel.create_state<protocol::ClientOrderId>();
  cancel.add_option("id", id, "As `order place` and `order list` print it").require();
  auto& order_market = add_market_option(cancel, "The order's market; needed only if the order is not open yet");
  set_report(cancel, "order cancel 42", [&](Session& session) { return cancel_order(session, id, order_market); });

  Command& cancel_all = group.add_command("cancel-all", "Cancel every order, stops and take-profits included");
  auto& cancelled_market = add_market_option(cancel_all, "Only in this market");
  set_report(cancel_all, "order cancel-all --market BTCUSDC",
             [&](Session& session) { return cancel_all_orders(session, cancelled_market); });

  add_cancel_after_command(group);
  add_protect_command(group);

  Command& list = group.add_command("list", "List the open orders");
  auto& listed_market = add_market_option(list, "Only in this market");
  set_report(list, "order list --json", [&](Session& session) -> Result<Report> {
    const auto market = TUVALO_TRY(find_market_filter(session, listed_market));
    const protocol::AccountSnapshot snapshot = TUVALO_TRY(session.read_account());
    return terminal::describe_open_orders(snapshot, session.get_markets(), market);
  });
}

void add_read_commands(Command& root) {
  set_report(root.add_command("positions", "Show a trader's positions"), "positions --devnet dev --trader 0",
             [](Session& session) -> Result<Report> {
               const protocol::AccountSnapshot snapshot = TUVALO_TRY(session.read_account_summary());
               if (!snapshot.view.positions.empty()) TUVALO_TRY(session.read_markets());
               return terminal::describe_positions(snapshot, session.get_markets());
             });
  set_report(root.add_command("balance", "Show a trader's balance and margin, in USD"),
             "balance --key-file trader.key --genesis genesis.toml", [](Session& session) -> Result<Report> {
               return terminal::describe_balance(session.get_account_id(), TUVALO_TRY(session.read_account_summary()));
             });
  set_report(root.add_command("fees", "Show a trader's rolling volume and fee rates"), "fees --json",
             [](Session& session) -> Result<Report> {
               const protocol::AccountSnapshot snapshot = TUVALO_TRY(session.read_account_summary());
               TUVALO_TRY(session.read_markets());
               return terminal::describe_fees(snapshot, session.get_markets());
             });
  set_report(root.add_command("markets", "List the markets with their oracle prices, ticks and lots"), "markets --json",
             [](Session& session) -> Result<terminal::Report> {
               TUVALO_TRY(session.read_markets());
               return terminal::describe_markets(session.get_markets());
             });
}

void add_account_commands(Command& root) {
  Command& leverage = root.add_command("leverage", "Set a trader's leverage in one market");
  auto& market = leverage.create_state<std::string>();
  auto& factor = leverage.create_state<uint16_t>();
  leverage.add_option("market", market, "Such as BTCUSDC").require();
  leverage.add_option("leverage", factor, "From 1 to the market's maximum").require();
  set_report(leverage, "leverage BTCUSDC 5", [&](Session& session) { return set_leverage(session, market, factor); });

  Command& transfer = root.add_command("transfer", "Move a trader's collateral to another account, privately");
  auto& request = transfer.create_state<terminal::TransferRequest>();
  transfer.add_option("amount", "USD", request.amount, parse_positive_usd, "At least 1").require();
  transfer.add_option("--to", "ID", request.recipient, crypto::parse_account_id, "A registered account");
  transfer.add_option("--to-sub-account", request.sub_account_index,
                      "A sub-account of the key file; 0 is its own account");
  set_report(transfer, "transfer 500 --to-sub-account 1",
             [&](Session& session) { return transfer_collateral(session, request); });

  Command& withdraw =
      root.add_command("withdraw", "Withdraw a trader's collateral; `withdrawal prove` makes the proof");
  auto& action = withdraw.create_state<protocol::Withdraw>();
  withdraw.add_option("amount", "USD", action.amount, parse_positive_usd, "At least 1").require();
  withdraw.add_option("--destination", "HEX", action.destination, wallet::parse_external_address, "The payee's address")
      .require();
  set_report(withdraw, "withdraw 250.50 --destination ADDRESS",
             [&](Session& session) { return withdraw_collateral(session, action); });
}

}  // namespace

void add_terminal_commands(Command& root) {
  add_order_commands(root);
  add_read_commands(root);
  add_account_commands(root);
}

}  // namespace tuvalo::cli
