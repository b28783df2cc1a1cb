// Trades marked values, then searches everything that an outsider can get for them, in every encoding that the code
// uses.
#include <gmock/gmock.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <fstream>

#include "api/api_client.hpp"
#include "devnet/feeder.hpp"
#include "exchange/decimal.hpp"
#include "harness/cluster.hpp"
#include "launch/key_files.hpp"
#include "net/system_runtime.hpp"
#include "node/verifier.hpp"
#include "storage/secret_store.hpp"
#include "storage/snapshot_store.hpp"
#include "util/compact_codec.hpp"

namespace tuvalo::harness {
namespace {

using protocol::Money;
using protocol::Side;
using testing::IsSupersetOf;

constexpr protocol::Price oracle_price{48'000'000};
constexpr protocol::Price fill_price{48'271'937};
constexpr protocol::Price resting_price{47'618'253};
constexpr protocol::Price refused_price{93'517'429};
constexpr protocol::Size order_size{23'918'267};
constexpr protocol::ClientOrderId first_order_id = 0x5EC2E7'1D'9A4B'3C71;
constexpr Money deposit_amount{918'273'645'546'373};
constexpr Money withdrawal_amount{7'364'918'253'647};
constexpr Money transfer_amount{5'291'837'465'519};

using Sources = std::map<std::string, std::string>;  // name to contents

class Markers {
 public:
  struct Pattern {
    std::string marker;
    std::string bytes;
    bool is_number = false;  // it counts only where no other digit or letter adjoins it
  };

  void add_bytes(const std::string& name, ByteView bytes) {
    for (const std::string& encoded :
         {std::string(to_text(bytes)), to_hex(bytes), boost::to_upper_copy(to_hex(bytes))}) {
      patterns_.push_back({name, encoded});
    }
  }

  void add_number(const std::string& name, int64_t value, const std::string& decimal_text = {}) {
    Bytes bytes = encode(value);
    add_bytes(name, bytes);
    add_bytes(name, encode(-value));
    std::ranges::reverse(bytes);
    add_bytes(name, bytes);
    patterns_.push_back({name, std::to_string(value), true});
    if (!decimal_text.empty()) patterns_.push_back({name, decimal_text, true});
  }

  // As account updates hold them. A few such bytes would occur by chance in ciphertext, so short values come in pairs.
  void add_compact_values(const std::string& name, const auto&... values) {
    Bytes bytes;
    Encoder encoder(bytes);
    CompactEncoder(encoder).write(values...);
    ASSERT_GE(bytes.size(), 7) << name;
    add_bytes(name, bytes);
  }

  const std::vector<Pattern>& get_patterns() const { return patterns_; }

  std::set<std::string> find_markers(std::string_view text) const {
    const auto is_boundary = [&](size_t index) {
      return index >= text.size() || std::isalnum(static_cast<uint8_t>(text[index])) == 0;
    };
    std::set<std::string> found;
    for (const auto& [marker, bytes, is_number] : patterns_) {
      for (size_t index = text.find(bytes); index != std::string_view::npos; index = text.find(bytes, index + 1)) {
        if (!is_number || (is_boundary(index - 1) && is_boundary(index + bytes.size()))) found.insert(marker);
      }
    }
    return found;
  }

 private:
  std::vector<Pattern> patterns_;
};

// An operator's verifier that keeps every frame it receives.
class RecordingVerifier {
 public:
  RecordingVerifier() {
    listener_ = require_value(loop_.get_network().listen(
        {{"127.0.0.1"}, net::make_constant_source(identity_)}, [this](const net::ConnectionPtr& connection) {
          connections_.push_back(connection);
          connection->start(
              {[this, peer = connection.get()](ByteView frame) { answer_request(*peer, frame); }, [](const auto&) {}});
          connection->send(encode(node::VerifierGreeting{4}));
        }));
  }
  ~RecordingVerifier() { runtime_.stop(); }

  std::string format_config() const {
    return fmt::format("\n[[verifiers]]\naddress = \"{}\"\ntls_key = \"{}\"\n", to_string(listener_->get_address()),
                       to_hex(identity_.certificate.public_key));
  }
  std::string get_received_bytes() const {
    const std::lock_guard lock(mutex_);
    return received_;
  }

 private:
  void answer_request(net::Connection& connection, ByteView frame) {
    const std::lock_guard lock(mutex_);
    received_ += to_text(frame);
    InlinePool pool;
    node::verify_on_pool(pool, runtime_.get_clock(), require_value(decode<node::VerifyRequest>(frame)),
                         [&](const node::VerifyReply& reply) { connection.send(encode(reply)); });
  }

  net::SystemRuntime runtime_;
  net::Loop& loop_ = runtime_.create_loop("verifier", net::Priority::normal);
  const net::TlsIdentity identity_ = net::make_tls_identity(crypto::get_system_random().generate_bytes<32>());
  std::unique_ptr<net::Listener> listener_;
  std::vector<net::ConnectionPtr> connections_;
  mutable std::mutex mutex_;
  std::string received_;
};

std::string read_whole_file(const Path& path) {
  return std::string(to_text(require_value(storage::get_posix_file_system().read_file(path))));
}

class LeakTest : public testing::Test {
 protected:
  static Arguments write_trace(const TemporaryDirectory& directory) {
    const json::object market{{"market", 0},
                              {"initial_price", oracle_price.value},
                              {"tick_lot_value", 1},
                              {"initial_margin_bps", 500},
                              {"maintenance_margin_bps", 250}};
    const json::object header{{"type", "header"},
                              {"version", 1},
                              {"traders", 2},
                              {"initial_balance", 1'000'000},
                              {"markets", json::array{market}}};
    const Path path = directory.get_path() / "trace.jsonl";
    require_value(launch::create_text_file(path, json::serialize(header) + "\n"));
    return {"--trace", path, "--observers", "1", "--epoch-blocks", "50", "--snapshot-blocks", "40"};
  }

  void start_chain() {
    for (size_t index = 0; index < 4; ++index)
      std::ofstream(cluster.get_config_path(index), std::ios::app) << verifier.format_config();
    setenv("SPDLOG_LEVEL", "trace", 1);
    cluster.run_command("start");
    unsetenv("SPDLOG_LEVEL");
    cluster.run_command("fund");
  }

  void add_markers() {
    const protocol::MarketParameters& market = devnet.genesis.markets[0];
    for (const protocol::Price price : {fill_price, resting_price, refused_price}) {
      markers.add_number("price", price.value, exchange::format_price(price, market));
      markers.add_compact_values("price and size", price, order_size);
    }
    markers.add_number("size", order_size.value, exchange::format_size(order_size, market));
    for (const Money amount :
         {deposit_amount, deposit_amount + devnet.header.initial_balance, withdrawal_amount, transfer_amount,
          transfer_amount - protocol::activation_fee, Money(fill_price.value * order_size.value)}) {
      markers.add_number("amount", amount.value, exchange::format_money(amount));
      markers.add_compact_values("amount", amount);
    }
    for (int64_t offset = 0; offset < 3; ++offset) {
      markers.add_number("client order id", first_order_id + offset);
      markers.add_compact_values("client order id", first_order_id + offset);
    }
    markers.add_bytes("destination", protocol::get_evm_address(destination));
    for (const crypto::TraderKeys& keys : {devnet.derive_trader_keys(0), devnet.derive_trader_keys(1), sub_account}) {
      markers.add_bytes("account", keys.get_account_id());
      markers.add_bytes("signer", keys.account_key.get_public_key());
      markers.add_bytes("stealth key", keys.stealth_public_keys.spend_key);
      markers.add_bytes("stealth key", keys.stealth_public_keys.viewer_key);
    }
  }

  // Returns the height of the fill.
  protocol::Height trade_markers() {
    const auto feeder = require_value(devnet::Feeder::create(devnet));
    for (const uint32_t trader : {0, 1})
      feeder->add_deposit(devnet.derive_trader_keys(trader).get_account_id(), deposit_amount);
    require_value(feeder->wait_until_applied(default_timeout));
    const std::array traders{cluster.connect_trader(0), cluster.connect_trader(1)};
    const auto execute = [&](size_t trader, const protocol::AccountOperation& operation, bool is_refused = false) {
      const client::OrderHandle order = traders[trader]->submit(operation, protocol::max_expiry_blocks);
      client::Outcome outcome = require_value(order.wait_until_final(default_timeout)).outcome.value();
      EXPECT_EQ(outcome.refusal.has_value(), is_refused);
      return outcome;
    };
    execute(0, protocol::PlaceOrder{first_order_id, 0, Side::sell, fill_price, order_size});
    const client::Outcome fill = execute(1, protocol::PlaceOrder{first_order_id, 0, Side::buy, fill_price, order_size});
    EXPECT_EQ(fill.stealth_addresses.size(), 1);
    execute(0, protocol::PlaceOrder{first_order_id + 1, 0, Side::buy, resting_price, order_size});
    execute(1, protocol::PlaceOrder{first_order_id + 1, 0, Side::buy, refused_price, order_size}, true);
    execute(1, protocol::CancelOrder{first_order_id + 2, 0}, true);
    execute(1, protocol::Withdraw{withdrawal_amount, destination});
    run_tuvalo_to_success({"key", "register", "--devnet", devnet.directory, "--trader", "1", "--sub-account", "1"});
    execute(1, protocol::Transfer{transfer_amount, sub_account.get_account_id()});
    return fill.height;
  }

  static std::string fetch_all_replies(const std::string& url, int64_t last_height, protocol::Height fill_height) {
    net::HttpClient client(url, {default_timeout, api::max_reply_bytes});
    std::string replies;
    const auto fetch = [&](std::string_view method, const std::string& target, const Bytes& body = {}) {
      const net::HttpResponse response = require_value(client.send_request(method, target, to_text(body)));
      for (const auto& [name, value] : response.headers) replies += fmt::format("{}: {}\n", name, value);
      replies += response.body + "\n";
    };
    for (const char* path :
         {"/", "/v1/explorer/blocks", "/v1/explorer/prices", "/metrics", "/v1/status", "/v1/health", "/v1/chain",
          "/v1/markets", "/v1/staking", "/v1/deposits", "/v1/oracle", "/v1/records", "/v1/raw/genesis",
          "/v1/raw/staking", "/v1/raw/markets", "/v1/raw/index", "/v1/raw/epochs?from=1&count=99"}) {
      fetch("GET", path);
      fetch("POST", path, {1, 2, 3});
    }
    for (int64_t height = 0; height <= last_height; ++height) {
      for (const char* format :
           {"/v1/explorer/sample?height={}", "/v1/blocks/{}", "/v1/blocks/{}/outputs", "/v1/raw/results?from={}",
            "/v1/raw/blocks?from={}", "/v1/raw/witnesses?batches={}.0.ffffffffffffffff", "/v1/raw/history?height={}",
            "/v1/raw/buckets?from={}&bit_count=0&prefix=0"}) {
        fetch("GET", fmt::format(fmt::runtime(format), height));
      }
    }
    for (uint32_t epoch = 0; epoch <= last_height / 50 + 1; ++epoch) {
      fetch("POST", "/v1/raw/lookup", encode(api::LookupRequest{fill_height, {{protocol::Epoch(epoch)}}}));
    }
    return replies;
  }

  // Stops the chain.
  Sources collect_sources(protocol::Height fill_height) const {
    const int64_t last_height = cluster.get_height(0);
    Sources sources{{"genesis", read_whole_file(devnet.get_genesis_path())}};
    for (const devnet::Node& node : devnet.nodes) {
      wait_for_block(node.http_url, last_height);
      sources[node.get_name() + " HTTP"] = fetch_all_replies(node.http_url, last_height, fill_height);
      if (!node.operator_url.empty())
        sources[node.get_name() + " operator port"] = fetch_all_replies(node.operator_url, 0, {});
    }
    cluster.run_command("down");
    for (const devnet::Node& node : devnet.nodes) {
      sources[node.get_name() + " log"] = read_whole_file(devnet.get_log_path(node));
      std::string& disk = sources[node.get_name() + " disk"];
      for (const auto& entry :
           std::filesystem::recursive_directory_iterator(devnet.get_node_directory(node) / "data")) {
        disk +=
            entry.path().filename().string() + "\n" + (entry.is_regular_file() ? read_whole_file(entry.path()) : "");
      }
    }
    return sources;
  }

  // What validator 0's disk holds for someone with its storage key. Its epoch secrets become markers.
  Sources decrypt_disk(protocol::Height fill_height) {
    storage::FileSystem& files = storage::get_posix_file_system();
    const Path directory = devnet.get_node_directory(devnet.nodes[0]) / "data";
    const Path key_path = launch::get_key_path(devnet.get_key_directory(devnet.nodes[0]), launch::KeyKind::storage);
    const crypto::SecretKey secret = require_value(launch::read_key_file(key_path, launch::KeyKind::storage));
    const storage::StorageKey key(secret, crypto::get_system_random());
    markers.add_bytes("storage key", secret.bytes);
    Sources sources;
    for (const auto& stored :
         require_value(storage::SecretStore(files, directory / "secrets", key).load_secrets()).secrets) {
      markers.add_bytes("epoch secret", encode(stored.secret));
      sources["secrets"] += to_text(encode(stored));
    }
    const auto snapshots = require_value(storage::SnapshotStore::open(files, directory / "snapshots", key));
    const protocol::Height height = snapshots->get_complete_heights().at(0);
    for (const uint32_t index : snapshots->get_chunk_indexes(height)) {
      sources["snapshot"] += to_text(require_value(snapshots->get_chunk(height, index)));
    }
    const auto results = require_value(storage::ResultStore::open(files, {directory / "results", key}));
    sources["updates"] = to_text(encode(require_value(results->get_updates(fill_height))));
    return sources;
  }

  std::string print_history(const std::string& format) const {
    const Path key_path = cluster.get_path("viewer.key");
    require_value(launch::replace_text_file(key_path, cluster.run_command("viewer-key", {"--trader", "1"}),
                                            launch::FileAccess::owner_only));
    return run_tuvalo_to_success(
        {"history", "--viewer-key-file", key_path, "--url", devnet.nodes.back().http_url, "--format", format});
  }

  const protocol::ExternalAddress destination =
      protocol::make_external_address(protocol::get_evm_address(crypto::hash_encoded("test/destination", 0)));
  const TemporaryDirectory trace_directory;
  RecordingVerifier verifier;
  const Cluster cluster{write_trace(trace_directory), "create"};
  const devnet::Devnet& devnet = cluster.get_devnet();
  const crypto::TraderKeys sub_account = devnet.derive_trader_keys(1).derive_sub_account(1);
  Markers markers;
};

TEST_F(LeakTest, NothingThatAnOutsiderCanGetHoldsAMarkedValue) {
  start_chain();
  add_markers();
  const protocol::Height fill_height = trade_markers();
  // Past a snapshot, an epoch change and the publication of the withdrawal.
  wait_for_block(devnet.nodes.back().http_url, cluster.get_height(0) + 90);
  const std::array histories{print_history("json"), print_history("csv"), print_history("table")};
  const Sources sources = collect_sources(fill_height);
  Sources decrypted = decrypt_disk(fill_height);

  for (const auto& [name, contents] : sources) {
    EXPECT_FALSE(contents.empty()) << name;
    EXPECT_THAT(markers.find_markers(contents), testing::IsEmpty()) << name;
  }
  // A verifier checks signatures, so it sees their keys.
  EXPECT_THAT(markers.find_markers(verifier.get_received_bytes()), testing::ElementsAre("signer"));

  // The same search finds the values where the product does show them, and wherever one is planted.
  for (const std::string& history : histories)
    EXPECT_THAT(markers.find_markers(history), IsSupersetOf({"price", "size", "amount"}));
  EXPECT_THAT(markers.find_markers(decrypted["updates"]),
              IsSupersetOf({"price and size", "amount", "account", "client order id"}));
  EXPECT_THAT(markers.find_markers(decrypted["snapshot"]), IsSupersetOf({"price", "size", "amount", "stealth key"}));
  EXPECT_THAT(markers.find_markers(decrypted["secrets"]), testing::ElementsAre("epoch secret"));
  for (const Markers::Pattern& pattern : markers.get_patterns()) {
    const std::string log = sources.at("observer-0 log") + "value=" + pattern.bytes + "\n";
    EXPECT_THAT(markers.find_markers(log), testing::ElementsAre(pattern.marker));
  }
}

// Snapshots travel on the sync port and epoch secrets on the peer port.
TEST(OutsiderTest, AKeyOutsideTheValidatorSetGetsNoFrameFromAValidator) {
  const Cluster cluster({"--traders", "2"});
  const protocol::ValidatorDescriptor& validator = cluster.get_devnet().genesis.validators[0].descriptor;
  std::atomic<size_t> closed_count = 0;
  std::atomic<int> frame_count = 0;
  net::SystemRuntime runtime;
  net::Loop& loop = runtime.create_loop("outsider", net::Priority::normal);
  std::vector<net::ConnectionPtr> connections;
  const auto on_connect = [&](Result<net::ConnectionPtr> connection) {
    if (!connection) return void(++closed_count);
    connections.push_back(*connection);
    connections.back()->start({[&](ByteView) { ++frame_count; }, [&](const net::CloseCause&) { ++closed_count; }});
  };
  net::IdentityIssuer issuer(runtime.get_clock(), crypto::get_system_random(),
                             cluster.get_devnet().genesis.compute_chain_id(), {crypto::SigningKey::from_seed({1})});
  const std::vector<std::optional<net::TlsIdentity>> identities{std::nullopt, net::make_tls_identity({1}),
                                                                issuer.get_identity()};
  for (const std::string& address : {validator.addresses.peer, validator.addresses.sync}) {
    for (const auto& identity : identities) {
      const net::ConnectOptions options{
          require_value(net::parse_address(address)), net::accept_any_certificate, identity, {}, default_timeout};
      loop.post([&, options] { loop.get_network().connect(options, on_connect); });
    }
  }
  EXPECT_TRUE(wait_until(default_timeout, [&] { return closed_count == 2 * identities.size(); }));
  runtime.stop();
  EXPECT_EQ(frame_count, 0);
  cluster.wait_for_progress(0);
}

}  // namespace
}  // namespace tuvalo::harness
