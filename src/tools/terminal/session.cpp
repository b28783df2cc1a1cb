#include "terminal/session.hpp"

#include "devnet/devnet.hpp"
#include "gateway/refusals.hpp"
#include "gateway/view_format.hpp"
#include "launch/genesis_file.hpp"

namespace tuvalo::terminal {
namespace {

using client::ChainVerifier;
using client::OrderState;

Result<std::shared_ptr<ChainVerifier>> create_verifier(const SessionOptions& options) {
  if (options.devnet_directory) {
    return ChainVerifier::create(TUVALO_TRY(devnet::open_devnet(*options.devnet_directory)).genesis);
  }
  if (!options.genesis_file) return std::make_shared<ChainVerifier>(*options.chain_id);
  return launch::read_genesis_file(*options.genesis_file, options.chain_id).and_then(ChainVerifier::create);
}

}  // namespace

Result<client::ClientOptions> make_client_options(const SessionOptions& options) {
  return client::ClientOptions{.verifier = TUVALO_TRY(create_verifier(options)), .seeds = options.validators};
}

Result<wallet::KeyFile> read_keys(const SessionOptions& options) {
  if (!options.devnet_directory) return wallet::read_key_file(*options.key_file, options.passphrase_file);
  const devnet::Devnet devnet = TUVALO_TRY(devnet::open_devnet(*options.devnet_directory));
  TUVALO_TRY(devnet.check_trader_index(*options.trader_index));
  return devnet.derive_trader_keys(*options.trader_index);
}

Result<> validate_session_options(const SessionOptions& options) {
  if (options.timeout_s == 0) return make_error("--timeout is 0, expected at least 1");
  if (options.devnet_directory.has_value() != options.trader_index.has_value()) {
    return make_error("--devnet and --trader need each other");
  }
  if (options.devnet_directory) {
    if (!options.key_file && !options.genesis_file && !options.chain_id) return {};
    return make_error("--devnet excludes --key-file, --genesis and --chain-id; also check the TUVALO_ variables");
  }
  if (!options.key_file) return make_error("expected --key-file, or --devnet with --trader");
  if (options.genesis_file || (options.chain_id && !options.validators.empty())) return {};
  return make_error("expected --genesis, or --chain-id with --validator");
}

Result<std::unique_ptr<Session>> Session::open(const SessionOptions& options) {
  std::unique_ptr<Session> session(new Session(options.timeout_s * 1s));
  const client::ClientOptions client_options = TUVALO_TRY(make_client_options(options));
  const wallet::TradeKey signer = wallet::get_signer(TUVALO_TRY(read_keys(options)));
  session->chain_id_ = client_options.verifier->get_chain_id();
  client::TraderOptions trader_options{client_options, {signer.key, signer.account}};
  trader_options.listener = session.get();
  trader_options.connect_timeout = session->timeout_;
  session->trader_ = TUVALO_TRY(client::Trader::connect(trader_options));

  const auto genesis_markets = TUVALO_TRY(Markets::create_from_genesis(*trader_options.client.verifier->get_genesis()));
  const protocol::MarketsSnapshot snapshot = TUVALO_TRY(session->trader_->read_markets());
  session->markets_ = TUVALO_TRY(Markets::create(snapshot.markets, genesis_markets.get()));
  return session;
}

Result<client::OrderProgress> Session::execute(const protocol::AccountOperation& operation) {
  if (const client::ClientStatus status = get_status(); status.state == client::ClientState::stalled) {
    return make_error("nothing was sent: the chain is stalled at height {}, which is {} ms old", status.height,
                      status.age / 1ms);
  }
  is_outcome_unknown_ = true;
  client::OrderProgress progress = TUVALO_TRY(trader_->submit(operation).wait_until_final(timeout_));
  if (progress.state == OrderState::unknown) return make_error("the action has expired, and its outcome is unreadable");
  is_outcome_unknown_ = false;
  if (!progress.outcome) {
    return make_error("the action was dropped and had no effect{}",
                      progress.admission_refusal ? fmt::format(": {}", get_name(*progress.admission_refusal)) : "");
  }
  if (const auto& refusal = progress.outcome->refusal) {
    const std::string explanation = explain_refusal(operation, *refusal);
    return make_error("refused at height {}: {}{}{}", progress.outcome->height, get_name(*refusal),
                      explanation.empty() ? "" : ". ", explanation);
  }
  return progress;
}

std::string Session::explain_refusal(const protocol::AccountOperation& operation, const protocol::Refusal& refusal) {
  using protocol::TradingRefusal;
  const auto* reason = std::get_if<TradingRefusal>(&refusal);
  if (reason == nullptr) return "";
  if (const auto* action = std::get_if<protocol::TradingAction>(&operation)) {
    const auto market =
        std::visit([](const auto& each) { return std::optional<protocol::MarketId>(each.market); }, *action);
    return market ? gateway::explain_refusal(get_name(*reason), markets_->get_market(*market)) : "";
  }
  if (*reason != TradingRefusal::insufficient_margin && *reason != TradingRefusal::stale_oracle) return "";
  const Result<protocol::AccountSnapshot> account = read_account_summary();
  if (!account) return "";
  return fmt::format("At most {} USD can be withdrawn.", gateway::format_money(account->view.withdrawable));
}

std::optional<protocol::WithdrawalAuthorization> Session::get_withdrawal() const {
  const std::lock_guard lock(withdrawal_mutex_);
  return withdrawal_;
}

// Another program may have withdrawn from the account in the same block, so the authorization is found by its position.
void Session::on_saved(const client::OrderRef& /*order*/, const client::Saved& saved) {
  const auto is_withdrawal = [](const auto& event) { return std::holds_alternative<protocol::WithdrawalEvent>(event); };
  const auto events = saved.update.get_events(saved.outcome);
  if (std::ranges::none_of(events, is_withdrawal)) return;
  const auto index = std::count_if(saved.update.events.data(), events.data(), is_withdrawal);
  const std::lock_guard lock(withdrawal_mutex_);
  withdrawal_ = saved.update.withdrawals.at(index);
}

}  // namespace tuvalo::terminal
