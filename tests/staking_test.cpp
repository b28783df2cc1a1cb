// The validator set changes while the chain trades.
#include "harness/staking.hpp"

#include <gmock/gmock.h>

#include <csignal>

#include "devnet/ports.hpp"
#include "launch/genesis_file.hpp"
#include "operator_tools/chain_session.hpp"
#include "storage/secret_store.hpp"

namespace tuvalo::harness {
namespace {

using execution::StakingView;
using execution::ValidatorStatus;
using protocol::Stake;
using testing::HasSubstr;

constexpr Stake unit = protocol::default_min_bond;

void fund_operator(const Cluster& cluster, const Path& key_directory, uint64_t deposit_id, Stake amount) {
  const std::string text = run_tuvalo_to_success({"stake", "id", "--keys", key_directory});
  const protocol::AccountId id = require_value(crypto::parse_account_id(text.substr(0, text.find('\n'))));
  for (size_t index = 0; index < cluster.get_devnet().genesis.validators.size(); ++index) {
    attest_deposit(cluster, index,
                   {deposit_id, protocol::DepositTarget::operator_balance, id,
                    protocol::Money(static_cast<int64_t>(amount.value))});
  }
  wait_for_staking(cluster, [&](const StakingView& view) {
    return view.operators.contains(id) && view.operators.at(id).balance >= amount;
  });
}

std::string get_public_key(const Path& key_directory, launch::KeyKind kind) {
  return to_hex(require_value(launch::read_signing_key(get_key_path(key_directory, kind), kind)).get_public_key());
}

std::set<protocol::Epoch> read_secret_epochs(const Path& node_directory) {
  const crypto::SecretKey key = require_value(launch::read_validator_keys(node_directory / "keys")).storage_key;
  storage::SecretStore store(storage::get_posix_file_system(), node_directory / "data/secrets",
                             {key, crypto::get_system_random()});
  std::set<protocol::Epoch> epochs;
  for (const auto& stored : require_value(store.load_secrets()).secrets) epochs.insert(stored.epoch);
  return epochs;
}

// A firm that was not part of the launch. It has the genesis file and nothing else of the devnet.
struct Newcomer {
  explicit Newcomer(const Cluster& cluster) : directory(cluster.get_path("newcomer")) {
    const uint16_t port = require_value(devnet::reserve_ports(5, cluster.get_devnet().directory));
    const protocol::ValidatorAddresses addresses = launch::make_addresses({"127.0.0.1", port});
    url = "http://" + addresses.http;
    run_tuvalo_to_success({"keygen", "--dir", directory / "keys"});
    run_tuvalo_to_success({"descriptor", "--keys", directory / "keys", "--chain-name", "devnet", "--name", "newcomer",
                           "--stake", "1000", "--address", addresses.peer, "--output", directory / "descriptor.toml"});
    const devnet::Devnet& devnet = cluster.get_devnet();
    require_value(launch::create_text_file(
        directory / "config.toml",
        fmt::format(
            "genesis_file = '{}'\nchain_id = '{}'\ndata_directory = 'data'\nkey_directory = 'keys'\ncore_count = 2\n"
            "[listen]\npeer = '{}'\nsync = '{}'\nclient = '{}'\nhttp = '{}'\noperator = '127.0.0.1:{}'\n",
            devnet.get_genesis_path().string(), to_hex(devnet.genesis.compute_chain_id()), addresses.peer,
            addresses.sync, addresses.client, addresses.http, port + 4)));
    process.emplace(Arguments{"tuvalo", "validator", "--config", directory / "config.toml"});
  }

  Path directory;
  std::string url;
  std::optional<Process> process;
};

void wait_until_voting(const std::string& url) {
  ASSERT_TRUE(wait_until(default_timeout, [&] { return wait_for_state(url, "live").at("is_voting") == true; }));
}

TEST(StakingTest, ValidatorsJoinLeaveAndChangeStakeUnderLoad) {
  const Cluster cluster({"--validators", "5", "--epoch-blocks", "100"});
  Newcomer newcomer(cluster);
  const auto load = cluster.start_load({"--rate", "1000", "--duration", "25"});

  fund_operator(cluster, newcomer.directory / "keys", 1ULL << 62, unit);
  run_tuvalo_to_success(make_request(cluster, newcomer.directory / "keys",
                                     {"stake", "join", "--descriptor", newcomer.directory / "descriptor.toml"}));
  const std::string candidate = get_public_key(newcomer.directory / "keys", launch::KeyKind::staking);
  for (size_t voter = 0; voter < 4; ++voter)
    run_request(cluster, voter, {"vote", "admit", "--operator-key", candidate});
  const protocol::Epoch last_foreign_epoch = fetch_staking_view(cluster).epoch.epoch;
  wait_for_staking(cluster, [](const StakingView& view) { return get_voting_stake(view, 5) == unit; });
  wait_until_voting(newcomer.url);

  fund_operator(cluster, get_key_directory(cluster, 1), (1ULL << 62) + 1, unit);
  run_request(cluster, 1, {"stake", "add", "--amount", "500"});
  run_request(cluster, 4, {"stake", "leave"});
  const StakingView after =
      wait_for_staking(cluster, [](const StakingView& view) { return get_voting_stake(view, 4) == Stake(); });
  EXPECT_EQ(get_voting_stake(after, 1), unit + unit.value / 2);

  cluster.wait_for_progress(0, 60);
  cluster.run_command("down", {"--validator", "4"});

  const json::object report = cluster.finish_load(*load);
  EXPECT_EQ(report.at("unresolved"), 0);
  EXPECT_GT(report.at("fills").as_int64(), 0);
  std::cout << "max_block_gap_ms " << report.at("max_block_gap_ms") << ", dropped " << report.at("dropped") << '\n';

  // Without validator 1, the other genesis validators are a quorum only together with the newcomer.
  cluster.signal_validator(1, SIGKILL);
  cluster.wait_for_progress(0, 20);

  cluster.run_command("down");
  newcomer.process.reset();
  EXPECT_LT(*read_secret_epochs(get_key_directory(cluster, 4).parent_path()).rbegin(), after.epoch.epoch);
  EXPECT_GT(*read_secret_epochs(newcomer.directory).begin(), last_foreign_epoch);
}

TEST(StakingTest, AValidatorRotatesItsConsensusKey) {
  const Cluster cluster({"--epoch-blocks", "60"});
  const Path next_keys = cluster.get_path("next-keys");
  run_tuvalo_to_success({"keygen", "--dir", next_keys, "--only", "consensus"});
  cluster.run_command("down", {"--validator", "3"});
  cluster.run_command(
      "start", {"--validator", "3", "--set", "next_consensus_key_file=" + (next_keys / "consensus.key").string()});
  wait_until_voting(cluster.get_url(3));

  const std::string next_key = get_public_key(next_keys, launch::KeyKind::consensus);
  run_request(cluster, 3, {"stake", "update", "--consensus-key-file", next_keys / "consensus.key"});
  wait_for_staking(
      cluster, [&](const StakingView& view) { return to_hex(view.epoch.validators.at(3).consensus_key) == next_key; });
  // From here on no block is final, and no key dealt, without the new key's signature.
  cluster.signal_validator(1, SIGKILL);
  cluster.wait_for_progress(3, 80);
}

TEST(StakingTest, AnEmptyDiskFindsItsPeersAfterEveryGenesisKeyIsRotated) {
  const Cluster cluster({"--epoch-blocks", "50"});
  for (const size_t index : {3, 2, 1, 0}) {
    const std::string validator = std::to_string(index);
    const Path next_keys = cluster.get_path("next-keys-" + validator);
    run_tuvalo_to_success({"keygen", "--dir", next_keys, "--only", "consensus"});
    const Path key_path = next_keys / "consensus.key";
    const protocol::PublicKey next_key =
        require_value(launch::read_signing_key(key_path, launch::KeyKind::consensus)).get_public_key();
    run_request(cluster, index, {"stake", "update", "--consensus-key-file", key_path});
    // The others drop the old key as soon as the epoch is announced.
    const std::string witness_url = cluster.get_url((index + 1) % 4);
    auto session = require_value(operator_tools::ChainSession::open(witness_url, {}, default_timeout));
    require_value(session.wait_until("the new key", [&] {
      return require_value(session.fetch_staking_view()).epoch.validators.at(index).consensus_key == next_key;
    }));
    cluster.run_command("down", {"--validator", validator});
    std::filesystem::rename(key_path, get_key_directory(cluster, index) / "consensus.key");
    cluster.run_command("start");
    wait_until_voting(cluster.get_url(index));
  }
  cluster.run_command("down", {"--validator", "3"});
  std::filesystem::remove_all(std::string(cluster.get_validator(3).at("data_dir").as_string()));
  cluster.run_command("start", {"--validator", "3", "--set", "bootstrap_url=" + cluster.get_url(0)});
  wait_until_voting(cluster.get_url(3));
}

TEST(StakingTest, DowntimeJailsAndTheValidatorReturns) {
  const Cluster cluster(
      {"--validators", "5", "--epoch-blocks", "60", "--set-chain", "parameters.jail_after_blocks=200"});
  cluster.run_command("down", {"--validator", "4"});
  const StakingView jailed =
      wait_for_staking(cluster, [](const StakingView& view) { return get_voting_stake(view, 4) == Stake(); });
  EXPECT_EQ(get_operator(jailed, 4).status, ValidatorStatus::jailed);
  EXPECT_EQ(get_operator(jailed, 4).bond, unit);
  cluster.run_command("start");
  run_request(cluster, 4, {"stake", "unjail"});
  wait_for_staking(cluster, [](const StakingView& view) { return get_voting_stake(view, 4) == unit; });
  wait_until_voting(cluster.get_url(4));
}

TEST(StakingTest, AVoteSetsFeesWhichArePaidOutAndWithdrawnOnce) {
  const Cluster cluster({"--epoch-blocks", "60", "--set-chain", "parameters.governance_delay_blocks=20"});
  require_value(
      launch::create_text_file(cluster.get_path("parameters.toml"), "fee_payout_unit_micro_usd = 1000000\r\n"));
  require_value(launch::create_text_file(
      cluster.get_path("market.toml"),
      "name = 'BTCUSDC'\ntick_mantissa = 1\ntick_decimals = 1\nlot_mantissa = 1\nlot_decimals = 3\n"
      "tick_lot_value_micro_usd = 100\ntaker_fee_ppm = 2000\n"));
  for (size_t voter = 0; voter < 3; ++voter) {
    run_request(cluster, voter, {"vote", "parameters", "--file", cluster.get_path("parameters.toml")});
    run_request(cluster, voter, {"vote", "market", "--file", cluster.get_path("market.toml")});
  }
  const auto load = cluster.start_load({"--rate", "2000", "--duration", "8"});
  cluster.finish_load(*load);
  EXPECT_EQ(fetch_json(cluster.get_url(1), "/v1/markets")->at("markets").at(0).at("taker_fee_ppm"), 2000);
  wait_for_staking(cluster, [](const StakingView& view) { return get_operator(view, 2).balance.value >= 1'000'000; });

  const auto withdraw = [&](const std::string& amount) {
    return make_request(cluster, get_key_directory(cluster, 2),
                        {"stake", "withdraw", "--amount", amount, "--destination", "0x" + std::string(40, 'A'),
                         "--output", cluster.get_path("proof")});
  };
  EXPECT_THAT(run_tuvalo_to_failure(withdraw("1000000000")), HasSubstr("balance"));
  run_tuvalo_to_success(withdraw("1"));
  EXPECT_EQ(fetch_json(cluster.get_url(0), "/v1/staking")->at("totals_micro_usd").at("withdrawn"), 1'000'000);

  cluster.run_command("down");
  const Arguments verify{"withdrawal",
                         "verify",
                         cluster.get_path("proof"),
                         "--genesis",
                         cluster.get_devnet().get_genesis_path(),
                         "--spent-dir",
                         cluster.get_path("spent")};
  EXPECT_THAT(run_tuvalo_to_success(verify), HasSubstr("amount_usd = \"1.000000\""));
  EXPECT_THAT(run_tuvalo_to_failure(verify), HasSubstr("already used"));
}

}  // namespace
}  // namespace tuvalo::harness
