// Observers, statements, disclosures and the trader's key commands, against a running chain.
#include "statement/statement.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/trim.hpp>
#include <csignal>

#include "audit/history.hpp"
#include "devnet/feeder.hpp"
#include "harness/cluster.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::harness {
namespace {

using protocol::Height;
using protocol::Side;
using testing::HasSubstr;

std::string get_observer_url(const Cluster& cluster, size_t index = 0) {
  return cluster.get_devnet().get_nodes(devnet::Role::observer).at(index).http_url;
}

Path write_private_file(const Cluster& cluster, const std::string& name, const std::string& text) {
  require_value(launch::replace_text_file(cluster.get_path(name), text, launch::FileAccess::owner_only));
  return cluster.get_path(name);
}

client::Outcome get_outcome(const client::OrderHandle& order) {
  return require_value(order.wait_until_final(default_timeout)).outcome.value();
}

// `updates` are consecutive.
void expect_statement_matches(const std::vector<statement::Entry>& entries,
                              const std::vector<protocol::AccountUpdate>& updates) {
  auto entry = std::ranges::lower_bound(entries, updates.front().height, {}, &statement::Entry::height);
  protocol::Money sum;
  for (const statement::Entry& earlier : std::span(entries.begin(), entry)) sum += earlier.note.amount;
  for (const protocol::AccountUpdate& update : updates) {
    auto address = update.stealth_addresses.begin();
    for (const protocol::TradingEvent& event : update.events) {
      std::optional<protocol::Note> note = protocol::make_note(event, protocol::latest_protocol_version);
      if (!note) continue;
      note->balance = sum += note->amount;
      ASSERT_NE(entry, entries.end());
      ASSERT_EQ(std::tie(entry->height, entry->address, entry->note), std::tie(update.height, *address++, *note));
      ++entry;
    }
    ASSERT_EQ(sum, update.balance);
    ASSERT_TRUE(entry == entries.end() || entry->height > update.height);
  }
}

void expect_unique_outputs(api::ApiClient& observer, Height last_height) {
  std::set<crypto::StealthTag> tags;
  std::set<crypto::StealthAddress> addresses;
  for (Height height(1); height <= last_height; ++height) {
    const auto results = require_value(observer.get_results(height, 1));
    for (const crypto::StealthOutput& output : results.at(0).outputs) {
      ASSERT_TRUE(tags.insert(output.tag).second && addresses.insert(output.address).second) << height.value;
    }
  }
}

TEST(StatementTest, AfterACascadeEveryStatementEqualsWhatTheSdkSaw) {
  const Cluster cluster({"--observers", "1", "--epoch-blocks", "60"});
  const auto load = cluster.start_load({"--profile", "cascade", "--rate", "1500", "--duration", "8", "--seed", "1"});
  const json::object devnet_json =
      json::parse(require_value(launch::read_text_file(cluster.get_path("devnet/devnet.json")))).as_object();
  const auto observer_pid = devnet_json.at("observers").at(0).at("pid").to_number<pid_t>();
  cluster.wait_for_progress(0, 50);
  ASSERT_GT(observer_pid, 0);
  ASSERT_EQ(kill(observer_pid, SIGKILL), 0);
  cluster.finish_load(*load);
  cluster.run_command("start");

  audit::HistoryFile history(cluster.get_path("history"));
  std::map<uint32_t, std::vector<protocol::AccountUpdate>> updates;
  for (const auto& [trader, update] : history.read_records(audit::summary_frame_height).updates)
    updates[trader].push_back(update);
  wait_for_block(get_observer_url(cluster), history.get_summary().last_height);
  for (const char* index : {"0", "1", "2", "3"}) cluster.run_command("down", {"--validator", index});

  api::ApiClient observer(get_observer_url(cluster), default_timeout);
  std::set<protocol::FillType> fill_types;
  std::set<protocol::Epoch> epochs;
  for (auto& [trader, seen] : updates) {
    SCOPED_TRACE(trader);
    std::ranges::sort(seen, {}, &protocol::AccountUpdate::height);
    statement::Statement statement;
    require_value(statement::update_statement(statement, cluster.get_devnet().derive_trader_keys(trader).viewer_key,
                                              observer, {.proves_completeness = trader % 10 == 0}));
    expect_statement_matches(statement.entries, seen);
    for (const statement::Entry& entry : statement.entries) {
      fill_types.insert(entry.note.fill_type);
      epochs.insert(entry.epoch);
    }
  }
  EXPECT_GT(updates.size(), 50);
  EXPECT_GT(epochs.size(), 1);
  EXPECT_TRUE(fill_types.contains(protocol::FillType::liquidation));
  expect_unique_outputs(observer, Height(history.get_summary().last_height));
}

class TraderCommandsTest : public testing::Test {
 protected:
  std::unique_ptr<client::Trader> connect_signer(const wallet::TradeKey& signer) const {
    return require_value(
        client::Trader::connect({.client = {require_value(client::ChainVerifier::create(devnet.genesis))},
                                 .account = {signer.key, signer.account},
                                 .connect_timeout = default_timeout}));
  }

  Arguments make_chain_command(const std::string& name, const Arguments& options = {}) const {
    return join_arguments({"key", name, "--key-file", key_path, "--chain-id", to_hex(devnet.genesis.compute_chain_id()),
                           "--validator", devnet.genesis.validators[1].descriptor.addresses.client},
                          options);
  }

  Arguments make_history_command(const Path& viewer_key_path, const Arguments& options = {}) const {
    return join_arguments({"history", "--viewer-key-file", viewer_key_path, "--url", url}, options);
  }

  // Creates, funds and registers the account, and returns the public key of a new, authorized trade-only key.
  std::string open_account() const {
    const std::string phrase = run_tuvalo_to_success({"key", "create", "--output", cluster.get_path("first.key")});
    run_tuvalo_to_success(
        {"key", "restore", "--phrase-file", write_private_file(cluster, "phrase", phrase), "--output", key_path});
    const crypto::AccountId account =
        require_value(wallet::read_trader_keys(cluster.get_path("first.key"))).get_account_id();
    EXPECT_THAT(run_tuvalo_to_success({"key", "show", "--key-file", key_path}),
                HasSubstr(crypto::format_account_id(account)));
    const auto feeder = require_value(devnet::Feeder::create(devnet));
    feeder->add_deposit(account, devnet.header.initial_balance);
    require_value(feeder->wait_until_applied(default_timeout));
    run_tuvalo_to_success(make_chain_command("register"));
    std::string public_key = boost::trim_copy(
        run_tuvalo_to_success({"key", "create-trade-key", "--account", crypto::format_account_id(account), "--output",
                               cluster.get_path("trade.key")}));
    run_tuvalo_to_success(make_chain_command("authorize", {"--public-key", public_key}));
    return public_key;
  }

  const Cluster cluster{{"--observers", "1", "--traders", "2"}};
  const devnet::Devnet& devnet = cluster.get_devnet();
  const std::string url = get_observer_url(cluster);
  const Path key_path = cluster.get_path("trader.key");
  const Path viewer_path = cluster.get_path("viewer.key");
};

TEST_F(TraderCommandsTest, ANewTraderTradesReadsItsHistoryAndDisclosesOneFill) {
  const std::string public_key = open_account();
  const auto trader =
      connect_signer(wallet::get_signer(require_value(wallet::read_key_file(cluster.get_path("trade.key")))));
  get_outcome(cluster.connect_trader(0)->submit(make_order(devnet, 1, Side::sell, 3)));
  const client::Outcome outcome = get_outcome(trader->submit(make_order(devnet, 1, Side::buy, 3)));
  const std::string address = to_hex(outcome.stealth_addresses.at(0));
  run_tuvalo_to_success(make_chain_command("revoke", {"--public-key", public_key}));
  EXPECT_THAT(run_tuvalo_to_failure(make_chain_command("revoke", {"--public-key", public_key})),
              HasSubstr("unknown_key"));

  wait_for_block(url, outcome.height.value);
  run_tuvalo_to_success({"key", "export-viewer", "--key-file", key_path, "--output", viewer_path});
  const Arguments command =
      make_history_command(viewer_path, {"--format", "json", "--state-file", cluster.get_path("state")});
  const json::value entries = json::parse(run_tuvalo_to_success(command));
  ASSERT_EQ(entries.as_array().size(), 2);
  EXPECT_EQ(entries.at(0).at("kind"), "deposit");
  EXPECT_EQ(entries.at(1).at("stealth_address").as_string(), address);
  EXPECT_EQ(entries.at(1).at("size_lots"), 3);
  EXPECT_EQ(json::parse(run_tuvalo_to_success(command)), entries);

  const Path proof_path = cluster.get_path("proof.toml");
  run_tuvalo_to_success({"disclosure", "create", "--key-file", key_path, "--url", url, "--stealth-address", address,
                         "--message", "audit 7", "--output", proof_path});
  const Arguments verify{"disclosure", "verify", proof_path, "--url", cluster.get_url(2), "--message"};
  const json::value trade = json::parse(run_tuvalo_to_success(join_arguments(verify, {"audit 7"})));
  EXPECT_EQ(trade.at("price_ticks"), entries.at(1).at("price_ticks"));
  EXPECT_FALSE(trade.as_object().contains("balance"));
  EXPECT_THAT(run_tuvalo_to_failure(join_arguments(verify, {"audit 8"})), HasSubstr("another message"));
}

TEST_F(TraderCommandsTest, AWrongKeySaysSoAndAMistypedOneFailsItsChecksum) {
  wait_for_state(url, "live");
  std::string text = crypto::format_viewer_key(crypto::TraderKeys::from_seed(Bytes(32, 1)).viewer_key);
  const ProcessResult empty =
      run_tuvalo(make_history_command(write_private_file(cluster, "viewer.key", text), {"--format", "json"}));
  EXPECT_EQ(std::pair(empty.exit_code, empty.output), std::pair(0, std::string("[]\n")));
  EXPECT_THAT(empty.errors, HasSubstr("statement is empty"));
  text[50] = text[50] == '0' ? '2' : '0';
  EXPECT_THAT(run_tuvalo_to_failure(make_history_command(write_private_file(cluster, "viewer.key", text))),
              HasSubstr("checksum"));
}

TEST_F(TraderCommandsTest, NeitherAViewerKeyNorAnotherTraderCanLogInToAnAccount) {
  struct LoginListener final : client::Listener {
    void on_login(const protocol::AccountId&, bool is_authorized) override {
      ++(is_authorized ? accepted_count : refused_count);
    }
    std::atomic<int> accepted_count = 0;
    std::atomic<int> refused_count = 0;
  };
  const crypto::TraderKeys owner = devnet.derive_trader_keys(0);
  for (const crypto::SigningKey& key :
       {crypto::SigningKey::from_seed(owner.viewer_key.secret.bytes), devnet.derive_trader_keys(1).account_key}) {
    LoginListener listener;
    EXPECT_FALSE(client::Trader::connect({.client = {require_value(client::ChainVerifier::create(devnet.genesis))},
                                          .account = {key, owner.get_account_id()},
                                          .listener = &listener,
                                          .connect_timeout = default_timeout}));
    EXPECT_GT(listener.refused_count, 0);
    EXPECT_EQ(listener.accepted_count, 0);
  }
}

}  // namespace
}  // namespace tuvalo::harness
