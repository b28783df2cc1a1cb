#include "terminal/session.hpp"

#include "devnet/devnet.hpp"
#include "exchange/limits.hpp"
#include "gateway/refusals.hpp"
#include "gateway/view_format.hpp"
#include "launch/genesis_file.hpp"
#include "terminal/checkpoint_file.hpp"
#include "terminal/order_request.hpp"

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

Error make_refusal_error(const client::Outcome& outcome, const std::string& explanation) {
  return {fmt::format("refused at height {}: {}{}{}", outcome.height, get_name(*outcome.refusal),
                      explanation.empty() ? "" : ". ", explanation)};
}

}  // namespace

Result<client::ClientOptions> make_client_options(const SessionOptions& options) {
  return client::ClientOptions{.verifier = TUVALO_TRY(create_verifier(options)),
                               .seeds = options.validators,
                               .max_read_duration = options.timeout_s * 1s};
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

Result<std::unique_ptr<Session>> Session::open(const SessionOptions& options, const wallet::KeyFile& keys) {
  std::unique_ptr<Session> session(new Session(options, keys));
  const client::ClientOptions client_options = TUVALO_TRY(make_client_options(options));
  const wallet::TradeKey signer =
      wallet::get_signer(TUVALO_TRY(wallet::select_sub_account(keys, options.sub_account_index)));
  session->chain_id_ = client_options.verifier->get_chain_id();
  // A devnet with a fixed key seed has the chain id of its earlier runs.
  if (!options.devnet_directory) load_checkpoint_file(*client_options.verifier);
  client::TraderOptions trader_options{client_options, {signer.key, signer.account}};
  trader_options.listener = session.get();
  trader_options.connect_timeout = session->timeout_;
  session->trader_ = TUVALO_TRY(client::Trader::connect(trader_options));
  if (!options.devnet_directory) store_checkpoint_file(*client_options.verifier);
  if (const client::ClientStatus status = session->trader_->get_status(); status.state == client::ClientState::stalled)
    session->halt_height_ = status.height;

  session->markets_ = TUVALO_TRY(Markets::create_from_genesis(*trader_options.client.verifier->get_genesis()));
  return session;
}

Result<> Session::read_markets() {
  const protocol::MarketsSnapshot snapshot = TUVALO_TRY(trader_->read_markets());
  markets_ = TUVALO_TRY(Markets::create(snapshot.markets, markets_.get()));
  return {};
}

Result<protocol::MarketId> Session::find_market_id(std::string_view name) {
  if (!find_market(*markets_, name)) TUVALO_TRY(read_markets());
  return TUVALO_TRY(find_market(*markets_, name))->id;
}

Result<> Session::require_market(protocol::MarketId id) {
  if (!markets_->has_market(id)) TUVALO_TRY(read_markets());
  if (!markets_->has_market(id)) return make_error("the validators do not list market {}, which the account uses", id);
  return {};
}

Result<protocol::AccountSnapshot> Session::require_markets(protocol::AccountSnapshot snapshot) {
  for (const protocol::PositionView& position : snapshot.view.positions) TUVALO_TRY(require_market(position.market));
  for (const protocol::OpenOrderView& open : snapshot.view.open_orders) TUVALO_TRY(require_market(open.order.market));
  return snapshot;
}

Result<protocol::AccountSnapshot> Session::read_account(protocol::AccountDetail detail) {
  return require_markets(TUVALO_TRY(trader_->read_account(detail)));
}

Result<protocol::AccountSnapshot> Session::read_account_summary() {
  return require_markets(TUVALO_TRY(trader_->read_account_summary()));
}

std::future<Result<protocol::AccountSnapshot>> Session::start_heartbeat_read() {
  return std::async(std::launch::async, [this] { return trader_->read_last_heartbeat(); });
}

Result<> Session::require_live_chain() {
  const client::ClientStatus status = get_status();
  if (status.state != client::ClientState::stalled) return {};
  return make_error("nothing was sent: the chain is stalled at height {}, which is {} ms old", status.height,
                    status.age / 1ms);
}

client::ClientStatus Session::get_status() {
  // A stall that began after the connection may be that of one validator.
  const client::ClientStatus status = trader_->get_status();
  if (status.state != client::ClientState::stalled || status.height == halt_height_) return status;
  trader_->synchronize(timeout_);
  return trader_->get_status();
}

Result<client::OrderProgress> Session::wait_until_saved(const client::OrderHandle& handle) {
  is_outcome_unknown_ = true;
  client::OrderProgress progress = TUVALO_TRY(handle.wait_until_final(timeout_));
  if (progress.state == OrderState::unknown) return make_error("the action has expired, and its outcome is unreadable");
  is_outcome_unknown_ = false;
  if (progress.outcome) return progress;
  return make_error("the action was dropped and had no effect{}",
                    progress.admission_refusal ? fmt::format(": {}", get_name(*progress.admission_refusal)) : "");
}

Result<client::OrderProgress> Session::save_operation(const protocol::AccountOperation& operation, HaltPolicy policy) {
  if (policy == HaltPolicy::refuse) TUVALO_TRY(require_live_chain());
  return wait_until_saved(trader_->submit(operation));
}

Result<client::OrderProgress> Session::execute(const protocol::AccountOperation& operation, HaltPolicy policy) {
  client::OrderProgress progress = TUVALO_TRY(save_operation(operation, policy));
  if (progress.outcome->refusal) return tl::unexpected(describe_refusal(operation, *progress.outcome));
  return progress;
}

Result<client::OrderProgress> Session::register_account() {
  const crypto::TraderKeys keys = std::get<crypto::TraderKeys>(keys_).derive_sub_account(sub_account_index_);
  TUVALO_TRY(require_live_chain());
  client::OrderProgress progress = TUVALO_TRY(wait_until_saved(trader_->register_account(keys)));
  if (progress.outcome->refusal) return tl::unexpected(make_refusal_error(*progress.outcome, ""));
  return progress;
}

Error Session::describe_refusal(const protocol::AccountOperation& operation, const client::Outcome& outcome) {
  return make_refusal_error(outcome, explain_refusal(operation, *outcome.refusal));
}

std::string Session::explain_refusal(const protocol::AccountOperation& operation, const protocol::Refusal& refusal) {
  using protocol::TradingRefusal;
  const auto* reason = std::get_if<TradingRefusal>(&refusal);
  if (reason == nullptr) return "";
  if (const auto* action = std::get_if<protocol::TradingAction>(&operation)) {
    const auto market =
        std::visit([](const auto& each) { return std::optional<protocol::MarketId>(each.market); }, *action);
    return market && read_markets() ? gateway::explain_refusal(get_name(*reason), markets_->get_market(*market)) : "";
  }
  if (*reason == TradingRefusal::unknown_recipient) return "Its owner must first run `tuvalo key register`.";
  if (*reason == TradingRefusal::transfer_on_hold)
    return fmt::format("Money that the account received can move on after {} blocks.", exchange::transfer_hold_blocks);
  if (*reason != TradingRefusal::insufficient_margin && *reason != TradingRefusal::stale_oracle) return "";
  const Result<protocol::AccountSnapshot> account = read_account_summary();
  if (!account) return "";
  return fmt::format("At most {} USD can be {}.", gateway::format_money(account->view.withdrawable),
                     std::holds_alternative<protocol::Transfer>(operation) ? "transferred" : "withdrawn");
}

SavedAction Session::get_saved_action() const {
  const std::lock_guard lock(update_mutex_);
  return saved_action_.value();
}

std::vector<protocol::AccountUpdate> Session::get_updates() const {
  const std::lock_guard lock(update_mutex_);
  return updates_;
}

bool Session::wait_for_updates(const std::function<bool(std::span<const protocol::AccountUpdate>)>& is_complete) {
  std::unique_lock lock(update_mutex_);
  return update_added_.wait_for(lock, timeout_, [&] { return is_complete(updates_); });
}

void Session::on_saved(const client::OrderRef& /*order*/, const client::Saved& saved) {
  const std::lock_guard lock(update_mutex_);
  saved_action_ = {saved.update, saved.outcome};
}

void Session::on_update(const protocol::ResultHeader& /*header*/, const protocol::AccountUpdate& update) {
  const std::lock_guard lock(update_mutex_);
  updates_.push_back(update);
  update_added_.notify_all();
}

}  // namespace tuvalo::terminal
