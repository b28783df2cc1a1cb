#include <iostream>

#include "cli/commands.hpp"
#include "cli/session_options.hpp"
#include "exchange/decimal.hpp"
#include "execution/operations.hpp"
#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"
#include "operator_tools/proofs.hpp"
#include "operator_tools/proposal_files.hpp"
#include "operator_tools/proposals.hpp"

namespace tuvalo::cli {
namespace {

using namespace protocol;
using launch::Path;
using operator_tools::ChainSession;

// Short, so that a request whose command was interrupted cannot take effect much later.
constexpr uint64_t request_lifetime_blocks = 1'200;
constexpr uint32_t default_vote_lifetime_blocks = 1'728'000;
constexpr uint64_t max_current_age_ms = 3'000;

struct RequestOptions {
  Path key_directory;
  uint32_t lifetime_blocks = request_lifetime_blocks;

  Result<crypto::SigningKey> read_key() const {
    return launch::read_signing_key(get_key_path(key_directory, launch::KeyKind::staking), launch::KeyKind::staking);
  }
};

RequestOptions& add_request_options(Command& command) {
  auto& options = command.create_state<RequestOptions>();
  command.add_option("--keys", options.key_directory, "The directory that holds staking.key").require();
  return options;
}

// A failure of `command` from here on exits with 1 only if the request has no effect.
Result<Height> submit_request(Command& command, ChainSession& session, const crypto::SigningKey& key,
                              const OperatorRequest& request) {
  Result<Height> height = session.submit_request(key, request);
  if (session.may_have_effect()) command.failure_exit_code = possible_effect_exit_code;
  return height;
}

using OperationMaker = std::function<Result<Operation>(ChainSession&, const PublicKey& operator_key)>;

// Makes `command` sign and submit the operation that `make_operation` returns.
RequestOptions& set_request(Command& command, OperationMaker make_operation) {
  const SessionOptions& session_options = add_session_options(command);
  RequestOptions& options = add_request_options(command);
  command.footer = exit_code_help;
  command.run = [&, make_operation = std::move(make_operation)]() -> Result<> {
    const crypto::SigningKey key = TUVALO_TRY(options.read_key());
    ChainSession session = TUVALO_TRY(session_options.open_session());
    const Operation operation = TUVALO_TRY(make_operation(session, key.get_public_key()));
    const auto request = TUVALO_TRY(session.make_request(key.get_public_key(), operation, options.lifetime_blocks));
    const Height height = TUVALO_TRY(submit_request(command, session, key, request));
    std::cout << fmt::format("executed by height {}\n", height);
    return {};
  };
  return options;
}

std::string format_stake(Stake stake) { return exchange::format_money(Money(static_cast<int64_t>(stake.value))); }

void print_staking_view(const execution::StakingView& view) {
  std::cout << fmt::format("height {}, epoch {}, protocol version {}; amounts in USD\n", view.height, view.epoch.epoch,
                           view.epoch.get_version());
  constexpr auto row_format = "{:>5}  {:<20} {:<9} {:>18} {:>18} {:>18} {:>18}  {}\n";
  std::cout << fmt::format(row_format, "INDEX", "NAME", "STATUS", "VOTING", "BOND", "UNBONDING", "BALANCE",
                           "OPERATOR ID");
  std::vector<std::pair<AccountId, execution::Operator>> operators(view.operators.begin(), view.operators.end());
  std::ranges::stable_sort(operators, {}, [](const auto& entry) { return entry.second.index.value_or(UINT16_MAX); });
  for (const auto& [id, entry] : operators) {
    Stake unbonding;
    for (const execution::UnbondingEntry& part : entry.unbonding) unbonding += part.amount;
    std::cout << fmt::format(row_format, entry.index ? std::to_string(*entry.index) : "-", entry.descriptor.name,
                             get_name(entry.status), format_stake(view.get_voting_stake(entry)),
                             format_stake(entry.bond), format_stake(unbonding), format_stake(entry.balance),
                             crypto::format_account_id(id));
  }
  for (const auto& [id, entry] : operators) {
    if (view.get_descriptor_in_force(entry) == entry.descriptor) continue;
    std::cout << fmt::format("the new keys or addresses of {} are not in force yet\n", entry.descriptor.name);
  }
}

void add_read_commands(Command& group) {
  Command& show = group.add_command("show", "Print every operator's stake, and the open and passed proposals");
  show.run = [&options = add_session_options(show)]() -> Result<> {
    ChainSession session = TUVALO_TRY(options.open_session());
    const execution::StakingView view = TUVALO_TRY(session.fetch_staking_view());
    const std::vector<MarketView> markets = TUVALO_TRY(operator_tools::fetch_markets(session.get_client()));
    if (const uint64_t age_ms = session.get_client().get_tip().age_ms; age_ms > max_current_age_ms) {
      std::cerr << fmt::format("warning: this state is {} s old: the chain has halted, or this validator is cut off\n",
                               age_ms / 1000);
    }
    print_staking_view(view);
    std::cout << operator_tools::format_proposals(view, markets);
    return {};
  };
  Command& id = group.add_command("id", "Print the operator id, which a deposit to the operator's balance names");
  id.run = [&options = add_request_options(id)]() -> Result<> {
    std::cout << crypto::format_account_id(crypto::derive_account_id(TUVALO_TRY(options.read_key()).get_public_key()))
              << '\n';
    return {};
  };
}

void add_join_command(Command& group) {
  Command& command = group.add_command("join", "Bond stake from the operator's balance and ask to be admitted");
  auto& path = command.create_state<Path>();
  command.add_option("--descriptor", path, "The file that `tuvalo descriptor` wrote; its stake is the bond").require();
  set_request(command, [&](ChainSession& session, const PublicKey& operator_key) -> Result<Operation> {
    const launch::SignedDescriptor descriptor = TUVALO_TRY(launch::read_descriptor_file(path));
    const auto& [chain_name, validator] = descriptor.statement;
    if (chain_name != session.get_genesis().name) {
      return make_error("{} is for chain \"{}\", expected \"{}\"", path.string(), chain_name,
                        session.get_genesis().name);
    }
    if (validator.operator_key != operator_key) return make_error("{} names another operator key", path.string());
    const Join join{validator.descriptor, validator.stake};
    return ProvenJoin{join, {chain_name, descriptor.consensus_signature}};
  });
}

template <class StakeOperation>
void add_amount_command(Command& group, std::string name, std::string description) {
  Command& command = group.add_command(std::move(name), std::move(description));
  auto& amount = command.create_state<Money>();
  command.add_option("--amount", "USD", amount, parse_positive_usd, "The amount").require();
  set_request(command, [&](auto&, const auto&) { return Operation(StakeOperation{Stake(amount.value)}); });
}

Result<std::string> check_address(const std::string& text) {
  return net::to_string(TUVALO_TRY(launch::parse_public_address(text)));
}

// Looks in `key_directory`, and in the next-keys directory beside it or in the working directory.
Result<crypto::SigningKey> find_consensus_key(const Path& key_directory, const PublicKey& public_key) {
  for (const Path& directory : {key_directory, key_directory / ".." / "next-keys", Path("next-keys")}) {
    const auto key =
        launch::read_signing_key(get_key_path(directory, launch::KeyKind::consensus), launch::KeyKind::consensus);
    if (key && key->get_public_key() == public_key) return *key;
  }
  return make_error(
      "the new consensus key must sign the request, and no readable consensus.key in {} or next-keys holds it; name "
      "its file with --consensus-key-file",
      key_directory.string());
}

void add_update_command(Command& group) {
  struct Changes {
    std::optional<std::string> name, peer, sync, client, http;
    std::optional<FixedBytes<32>> consensus_key;
    std::optional<Path> consensus_key_file;
    const RequestOptions* request_options = nullptr;
  };
  Command& command = group.add_command("update", "Rotate the consensus key, or change an address or the name");
  auto& changes = command.create_state<Changes>();
  command.add_option("--name", changes.name, "The new public name");
  command.add_option("--consensus-key", "HEX", changes.consensus_key, parse_fixed_hex<32>,
                     "The new public key, of next-keys/consensus.key");
  command.add_option("--consensus-key-file", changes.consensus_key_file, "The new key's file, if it is elsewhere");
  command.add_option("--peer-address", "HOST:PORT", changes.peer, check_address, "For consensus");
  command.add_option("--sync-address", "HOST:PORT", changes.sync, check_address, "For catch-up");
  command.add_option("--client-address", "HOST:PORT", changes.client, check_address, "For traders");
  command.add_option("--http-address", "HOST:PORT", changes.http, check_address, "For public reads");
  changes.request_options =
      &set_request(command, [&](ChainSession& session, const PublicKey& operator_key) -> Result<Operation> {
        std::optional<crypto::SigningKey> key;
        if (changes.consensus_key_file) {
          key = TUVALO_TRY(launch::read_signing_key(*changes.consensus_key_file, launch::KeyKind::consensus));
          if (changes.consensus_key && changes.consensus_key != key->get_public_key()) {
            return make_error("--consensus-key is not the public key of {}", changes.consensus_key_file->string());
          }
          changes.consensus_key = key->get_public_key();
        }
        const ValidatorDescriptor old = TUVALO_TRY(session.fetch_operator(operator_key)).descriptor;
        const ValidatorDescriptor updated{
            changes.name.value_or(old.name),
            changes.consensus_key.value_or(old.consensus_key),
            old.legacy_tls_key,
            {changes.peer.value_or(old.addresses.peer), changes.sync.value_or(old.addresses.sync),
             changes.client.value_or(old.addresses.client), changes.http.value_or(old.addresses.http)}};
        if (updated == old) return make_error("the options change nothing");
        if (updated.consensus_key == old.consensus_key) {
          return UpdateDescriptor{updated};
        }
        if (!key) key = TUVALO_TRY(find_consensus_key(changes.request_options->key_directory, updated.consensus_key));
        return make_proven_descriptor(session.get_genesis().name, updated, operator_key, *key);
      });
}

void add_withdraw_command(Command& group) {
  Command& command = group.add_command("withdraw", "Withdraw from the operator's balance, and save the authorization");
  auto& withdraw = command.create_state<Withdraw>();
  auto& output_path = command.create_state<Path>();
  command.add_option("--amount", "USD", withdraw.amount, parse_positive_usd, "The amount").require();
  command
      .add_option("--destination", "HEX", withdraw.destination, wallet::parse_external_address, "The payee's address")
      .require();
  command.add_option("--output", output_path, "The proof file to create").require();
  const SessionOptions& session_options = add_session_options(command);
  const RequestOptions& options = add_request_options(command);
  const Epoch& trusted_epoch = add_trusted_epoch_option(command);
  command.footer = exit_code_help;
  command.run = [&]() -> Result<> {
    if (std::error_code error; exists(output_path, error)) return make_error("{} exists", output_path.string());
    const crypto::SigningKey key = TUVALO_TRY(options.read_key());
    ChainSession session = TUVALO_TRY(session_options.open_session());
    const auto request = TUVALO_TRY(session.make_request(key.get_public_key(), withdraw, options.lifetime_blocks));
    const Height first_height = request.expiry_height - options.lifetime_blocks + 1;
    const auto authorization =
        execution::make_operator_withdrawal(session.get_chain_id(), key.get_public_key(), request.nonce, withdraw);
    std::cout << fmt::format(
                     "# If this is interrupted: tuvalo withdrawal prove --id {} --height {} --last-height {} ...\n",
                     to_hex(authorization.id), first_height, request.expiry_height)
              << std::flush;
    const Height last_height = TUVALO_TRY(submit_request(command, session, key, request));
    const auto proof =
        operator_tools::build_withdrawal_proof(session, authorization, first_height, last_height, trusted_epoch);
    const Result<> saved = proof ? save_withdrawal_proof(output_path, *proof) : tl::unexpected(proof.error());
    if (saved) return {};
    return make_error(
        "the withdrawal executed by height {}, so do not repeat it; `tuvalo withdrawal prove` gets its proof: {}",
        last_height, saved.error().message);
  };
}

void set_vote(Command& command, std::function<Result<Proposal>(ChainSession&)> make_proposal) {
  RequestOptions& options = set_request(
      command, [make_proposal = std::move(make_proposal)](ChainSession& session, const auto&) -> Result<Operation> {
        return CastVote{TUVALO_TRY(make_proposal(session))};
      });
  options.lifetime_blocks = default_vote_lifetime_blocks;
  command.add_option("--lifetime-blocks", options.lifetime_blocks, "How long the vote counts");
}

void add_market_state_command(Command& group, std::string name, MarketState state, std::string description) {
  Command& command = group.add_command(std::move(name), std::move(description));
  auto& market_name = command.create_state<std::string>();
  auto& price = command.create_state<std::optional<std::string>>();
  command.add_option("market", market_name, "Such as BTCUSDC").require();
  if (state == MarketState::settled)
    command.add_option("--price", price, "The final price; the default is the last mark");
  set_vote(command, [&, state](ChainSession& session) -> Result<Proposal> {
    const std::vector<MarketView> markets = TUVALO_TRY(operator_tools::fetch_markets(session.get_client()));
    SetMarketState change{TUVALO_TRY(operator_tools::find_market(markets, market_name)), state};
    if (!price) return change;
    change.settlement_price = TUVALO_TRY(exchange::parse_price(*price, markets[change.market].parameters));
    if (change.settlement_price.value <= 0) return make_error("--price is {}, expected a positive price", *price);
    return change;
  });
}

void add_vote_commands(Command& group) {
  Command& admit = group.add_command("admit", "Vote to admit a candidate");
  auto& admission = admit.create_state<AdmitValidator>();
  admit.add_option("--operator-key", "HEX", admission.operator_key, parse_fixed_hex<32>, "The candidate's").require();
  set_vote(admit, [&](ChainSession&) { return Proposal(admission); });

  Command& market = group.add_command("market", "Vote to list a market, or to change the one with its name");
  auto& market_path = market.create_state<Path>();
  market.add_option("--file", market_path, "TOML with the keys of one [[markets]] table of a genesis").require();
  set_vote(market, [&](ChainSession&) { return operator_tools::read_market_proposal(market_path); });

  add_market_state_command(group, "pause", MarketState::paused, "Vote to let a market take only cancels, at once");
  add_market_state_command(group, "resume", MarketState::trading,
                           "Vote to let a paused or delisted market trade, at once");
  add_market_state_command(group, "delist", MarketState::delisted, "Vote to let a market take only closing orders");
  add_market_state_command(group, "settle", MarketState::settled, "Vote to close a market and its positions for good");

  Command& upgrade = group.add_command("upgrade", "Vote to move the chain to the next protocol version");
  auto& next = upgrade.create_state<UpgradeProtocol>();
  upgrade.add_option("--protocol-version", next.version, "The current version plus 1").require();
  set_vote(upgrade, [&](ChainSession&) { return Proposal(next); });

  Command& venue = group.add_command("venue", "Vote to pay a share of all fees to one operator's balance");
  auto& share = venue.create_state<SetVenue>();
  venue.add_option("--operator-key", "HEX", share.operator_key, parse_fixed_hex<32>,
                   "The venue's; omit it for a share of 0");
  venue.add_option("--fee-share-bps", share.fee_share_bps, "From 0 to 10,000").require();
  set_vote(venue, [&](ChainSession&) { return Proposal(share); });

  Command& chain = group.add_command("parameters", "Vote to change the chain's parameters");
  auto& chain_path = chain.create_state<Path>();
  chain.add_option("--file", chain_path, "TOML with the keys to change, as in [parameters] of a genesis").require();
  set_vote(chain, [&](ChainSession&) { return operator_tools::read_parameters_proposal(chain_path); });
}

}  // namespace

void add_staking_commands(Command& root) {
  Command& stake = root.add_command("stake", "Bond, unbond, join, leave and rotate keys on a running chain");
  add_read_commands(stake);
  add_join_command(stake);
  add_amount_command<AddStake>(stake, "add", "Move an amount from the operator's balance to its bond");
  add_amount_command<Unbond>(stake, "unbond", "Return part of the bond to the balance after the unbonding period");
  set_request(stake.add_command("leave", "Unbond everything and leave the validator set for good"),
              [](auto&, const auto&) { return Operation(Leave{}); });
  set_request(stake.add_command("unjail", "Return to the validator set after downtime"),
              [](auto&, const auto&) { return Operation(Unjail{}); });
  add_update_command(stake);
  add_withdraw_command(stake);
  add_vote_commands(root.add_command("vote", "Vote on a candidate, a market, the chain's parameters or an upgrade"));
}

}  // namespace tuvalo::cli
