// P5: runs that differ only in the contents of their orders must show the same public numbers. The simulator gives them
// the same timing, so everything is compared exactly: the size of every file, and the reply of every endpoint that
// docs/http-api.md lists, with every metric. So is what heartbeats show a trader of the other accounts.
#include <gmock/gmock.h>

#include <cmath>
#include <fstream>
#include <regex>
#include <set>
#include <sstream>

#include "client/client.hpp"
#include "node/validator_http.hpp"
#include "sim/cluster.hpp"

namespace tuvalo::sim {
namespace {

using namespace protocol;

struct ScriptedAction {
  size_t trader_index = 0;
  TradingAction action;
};
// Orders that one trader sends at once. Those from `live_count` on have expired already.
struct Burst {
  size_t trader_index = 0;
  uint64_t order_count = 0;
  uint64_t live_count = 0;
  uint64_t bundle_size = 1;
};
using Script = std::function<ScriptedAction(uint64_t index)>;
// By the host and the name of the file, or by the host, the endpoint and the line of its reply.
using PublicView = std::map<std::string, std::string>;

constexpr uint64_t action_count = 12;
constexpr std::array<uint64_t, 3> deposits_usd{1'000'000, 1'000'000, 1};

struct CapturingResponder final : net::HttpResponder {
  void reply(net::HttpResponse value) override { response = std::move(value); }
  void post(Task task) override { task(); }
  bool is_websocket_upgrade() const override { return false; }
  void accept_websocket(net::WebSocketHandlers /*handlers*/) override {}

  std::optional<net::HttpResponse> response;
};

// An endpoint that takes a height is requested at every height up to `last_height`.
std::set<std::string> list_documented_targets(Height last_height) {
  std::ifstream file(TUVALO_SOURCE_DIRECTORY "/docs/http-api.md");
  const std::regex endpoint("`(?:GET )?(/v1/[^`]+|/metrics)`");
  const std::regex height_parameter(R"(\{height\}|\bH\b)");
  const std::regex bucket_parameter(R"(\b[BP]\b)");  // the bucket of all tags, because each tag is random
  const std::regex other_parameter(R"(\{\w+\}|\b[A-Z]\b)");
  std::set<std::string> targets;
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with("| `GET")) continue;
    for (std::sregex_iterator match(line.begin(), line.end(), endpoint); match != std::sregex_iterator(); ++match) {
      for (uint64_t height = 1; height <= last_height.value; ++height) {
        const std::string target = std::regex_replace(match->str(1), height_parameter, std::to_string(height));
        targets.insert(std::regex_replace(std::regex_replace(target, bucket_parameter, "0"), other_parameter, "1"));
      }
    }
  }
  return targets;
}

net::HttpRequest make_request(const std::string& target) {
  net::HttpRequest request{.method = "GET"};
  std::istringstream stream(target);
  std::getline(stream, request.path, '?');
  for (std::string name, value; std::getline(stream, name, '=') && std::getline(stream, value, '&');) {
    request.query.emplace_back(name, value);
  }
  return request;
}

// All runs share one real process, so only what its two metrics show below their documented units is compared.
std::string remove_process_baseline(const std::string& line) {
  const std::map<std::string, double> units{{"process_cpu_seconds_total ", 1},
                                            {"process_resident_memory_bytes ", 32 << 20}};
  for (const auto& [name, unit] : units) {
    if (line.starts_with(name)) return fmt::format("{}{}", name, std::fmod(std::stod(line.substr(name.size())), unit));
  }
  return line;
}

class ScriptedRun final : client::Listener {
 public:
  explicit ScriptedRun(const Script& script) {
    record_heartbeats(cluster_.hosts[0]);
    start_chain();
    for (uint64_t index = 0; index < action_count; ++index) {
      loop_.post([this, next = script(index)] {
        EXPECT_TRUE(client_->submit(traders_[next.trader_index].get_account_id(), next.action));
      });
      cluster_.scheduler.run_for(300ms);
    }
    cluster_.replace_disk(cluster_.hosts[1], std::make_unique<storage::MemoryFileSystem>());
    cluster_.start(cluster_.hosts[1]);
    cluster_.scheduler.run_for(3s);
    for (Host& host : cluster_.hosts) {
      record_files(host);
      record_replies(host);
    }
    EXPECT_EQ(saved_count_, traders_.size() + action_count);
    EXPECT_EQ(cluster_.checker.get_violation(), "");
  }
  explicit ScriptedRun(const Burst& burst) {
    start_chain();
    loop_.post([this, burst] { submit_burst(burst); });
    cluster_.scheduler.run_for(20ms);
    // The proofs of the drops would come at other times in each run.
    process_.stop();
    cluster_.scheduler.run_for(1s);
    record_replies(cluster_.hosts[0]);
    cluster_.hosts[0].validator->format_metrics(node::Audience::operator_only,
                                                [this](std::string text) { operator_metrics = std::move(text); });
    cluster_.scheduler.run_for(10ms);
  }
  ~ScriptedRun() override { process_.stop(); }

  PublicView view;
  size_t private_byte_count = 0;  // of the account updates
  uint64_t refused_count = 0;
  std::string operator_metrics;

 private:
  void on_refused(const client::OrderRef& /*order*/, AdmissionRefusal /*reason*/) override { ++refused_count; }
  void on_saved(const client::OrderRef& /*order*/, const client::Saved& /*saved*/) override { ++saved_count_; }
  void on_update(const ResultHeader& /*header*/, const AccountUpdate& update) override {
    private_byte_count += encode(update).size();
  }

  void start_chain() {
    cluster_.start_all();
    for (size_t index = 0; index < deposits_usd.size(); ++index) {
      traders_.push_back(crypto::TraderKeys::from_seed(crypto::hash_encoded("sim/trader", index)));
      cluster_.add_deposit(DepositTarget::account, traders_.back().get_account_id(), deposits_usd[index]);
      loop_.post([this, index] { EXPECT_TRUE(client_->add_account({traders_[index].account_key})); });
      loop_.post_after(3s, [this, index] { EXPECT_TRUE(client_->register_account(traders_[index])); });
    }
    cluster_.scheduler.run_for(4s);
    // Batch digests assign verification work, so validator 0 runs alone while they differ between runs.
    cluster_.kill(cluster_.hosts[1]);
    cluster_.scheduler.run_for(2s);
  }

  void submit_burst(const Burst& burst) {
    const crypto::TraderKeys& trader = traders_[burst.trader_index];
    for (uint64_t index = 0; index < burst.order_count; index += burst.bundle_size) {
      const Expiry expiry{client_->get_status().height + max_expiry_blocks, index < burst.live_count ? UINT64_MAX : 0};
      const Action action{expiry, AccountAction{trader.get_account_id(), TradingAction(CancelOrder{index + 1})}};
      EXPECT_TRUE(client_->submit_signed(trader.get_account_id(),
                                         crypto::sign_bundle(cluster_.genesis.compute_chain_id(), trader.account_key,
                                                             encode_bundle(std::vector(burst.bundle_size, action)),
                                                             process_.get_random().generate_bytes<16>())));
    }
  }

  // The index of a leaf, and so the length of its path, is uniform. execution/state_views_test.cpp covers that.
  void record_heartbeats(const Host& host) {
    cluster_.fabric.edit_conditions(host.id).filter = [this](HostId, uint16_t server_port, net::SharedFrame frame) {
      if (server_port != client_port) return frame;
      const auto message = decode<ValidatorMessage>(*frame);
      if (const auto* proven = message ? std::get_if<ProvenHeartbeats>(&*message) : nullptr) {
        view[fmt::format("heartbeats of height {}", proven->certificate.header.height)] =
            fmt::format("{} of {} leaves", proven->heartbeats.size(), proven->proof.leaf_count);
      }
      return frame;
    };
  }

  void record_files(Host& host) {
    for (const storage::Path& path : host.disk->get_paths()) {
      const uint64_t size = host.disk->open_file(path, storage::OpenMode::existing).value()->get_size().value();
      view[fmt::format("{} {}", host.id, path.string())] = std::to_string(size);
    }
  }

  void record_replies(Host& host) {
    const node::ValidatorConfig config{.genesis = cluster_.genesis};
    node::ValidatorHttp http(config, *host.validator, get_inline_pool(), get_inline_pool());
    for (const std::string& target : list_documented_targets(cluster_.checker.get_finalized_height())) {
      const auto responder = std::make_shared<CapturingResponder>();
      http.handle_public_request(make_request(target), responder);
      ASSERT_TRUE(cluster_.scheduler.run_until([&] { return responder->response.has_value(); }, 1s)) << target;
      const auto& [status, content_type, body, headers] = *responder->response;
      const std::string name = fmt::format("{} {}", host.id, target);
      const bool is_binary = content_type == "application/octet-stream";
      view[name] = fmt::format("{}, {} binary bytes", status, is_binary ? body.size() : 0);
      for (const auto& [header, value] : headers) view[fmt::format("{} {}", name, header)] = value;
      if (is_binary) continue;
      std::istringstream lines(body);
      size_t line_number = 0;
      for (std::string line; std::getline(lines, line);)
        view[fmt::format("{} {}", name, ++line_number)] = replace_hashes(remove_process_baseline(line));
    }
  }

  // Hashes and ciphertexts differ between runs, but which of them are equal must not.
  std::string replace_hashes(const std::string& text) {
    constexpr size_t min_digit_count = 32;
    std::string replaced;
    for (size_t begin = 0; begin < text.size();) {
      const size_t end = std::clamp(text.find_first_not_of("0123456789abcdef", begin), begin + 1, text.size());
      const std::string token = text.substr(begin, end - begin);
      replaced += token.size() < min_digit_count
                      ? token
                      : fmt::format("#{}", hash_indexes_.try_emplace(token, hash_indexes_.size()).first->second);
      begin = end;
    }
    return replaced;
  }

  MachineConditions conditions_;
  Cluster cluster_{{.stakes_usd = {30'000, 10'000}, .epoch_blocks = 10'000}};
  Process& process_ = cluster_.create_process(32, conditions_);
  net::Loop& loop_ = process_.create_loop("client", net::Priority::latency_critical);
  std::shared_ptr<client::Client> client_ =
      client::start_client({.verifier = client::ChainVerifier::create(cluster_.genesis).value(),
                            .promise_path = client::PromisePath::light},
                           {loop_, process_, process_.get_random(), *this})
          .value();
  std::vector<crypto::TraderKeys> traders_;
  std::map<std::string, size_t> hash_indexes_;
  size_t saved_count_ = 0;
};

PlaceOrder make_order(uint64_t index, Side side, Price price) {
  return {.client_order_id = index + 1, .side = side, .price = price, .size = Size(1)};
}

const std::map<std::string, Script> scripts{
    {"resting orders",
     [](uint64_t index) -> ScriptedAction { return {0, make_order(index, Side::buy, oracle_price - 9)}; }},
    {"cancels",
     [](uint64_t index) -> ScriptedAction {
       if (index % 2 == 1) return {1, CancelOrder{index}};
       return {1, make_order(index, Side::sell, oracle_price + 9)};
     }},
    {"fills",
     [](uint64_t index) -> ScriptedAction {
       return {index % 2, make_order(index, index % 2 == 0 ? Side::buy : Side::sell, oracle_price)};
     }},
    {"stops",
     [](uint64_t index) -> ScriptedAction {
       PlaceOrder order = make_order(1'000 * index, Side::buy, oracle_price + 20'000);
       order.trigger = TriggerType::stop;
       order.trigger_price = oracle_price + 10'000;
       return {0, order};
     }},
    {"protected pegs",
     [](uint64_t index) -> ScriptedAction {
       if (index % 8 == 0) return {0, SetMakerProtection{0, 1'000, Size(0), 1}};
       if (index % 8 == 7) return {1, make_order(index, Side::sell, oracle_price - 100)};
       PlaceOrder order = make_order(index, Side::buy, oracle_price);
       order.peg_offset = -10;
       return {0, order};
     }},
    {"attached orders",
     [](uint64_t index) -> ScriptedAction {
       PlaceOrder order = make_order(index + 1, Side::buy, oracle_price - 10);
       order.stop_loss_price = oracle_price - 100;
       return {0, order};
     }},
};

std::vector<std::pair<std::string, std::string>> list_differences(const ScriptedRun& first, const ScriptedRun& second) {
  std::vector<std::pair<std::string, std::string>> differences;
  std::ranges::set_symmetric_difference(first.view, second.view, std::back_inserter(differences));
  return differences;
}

TEST(Leak, PublicNumbersDoNotDependOnOrderContents) {
  const ScriptedRun control([](uint64_t index) -> ScriptedAction { return {0, CancelOrder{index + 1}}; });
  ASSERT_THAT(control.view, testing::Contains(testing::Pair(testing::_, "tuvalo_snapshots_downloaded_total 1")));
  ASSERT_THAT(control.view, testing::Contains(testing::Key(testing::StartsWith("heartbeats"))));
  for (const auto& [script_name, script] : scripts) {
    SCOPED_TRACE(script_name);
    const ScriptedRun run(script);
    EXPECT_GT(run.private_byte_count, control.private_byte_count);
    EXPECT_THAT(list_differences(control, run), testing::IsEmpty());
  }
}

TEST(Leak, PublicNumbersDoNotDependOnTheSizesOfBundles) {
  constexpr uint64_t order_count = 120;
  const ScriptedRun control(Burst{0, order_count, order_count});
  EXPECT_THAT(control.operator_metrics, testing::HasSubstr("tuvalo_peer_sent_bytes_total"));
  EXPECT_THAT(control.view,
              testing::Not(testing::Contains(testing::Pair(testing::_, testing::HasSubstr("tuvalo_peer_sent_bytes")))));
  for (const uint64_t bundle_size : {8, 120}) {
    const ScriptedRun run(Burst{0, order_count, order_count, bundle_size});
    EXPECT_THAT(list_differences(control, run), testing::IsEmpty()) << bundle_size;
  }
  // The same comparison detects one more slot.
  const ScriptedRun longer(Burst{0, order_count + 1, order_count + 1, order_count + 1});
  EXPECT_THAT(list_differences(control, longer), testing::Not(testing::IsEmpty()));
}

// Blocks show how many orders were admitted, so the control has as many refused for another cause.
TEST(Leak, PublicNumbersDoNotShowThatAnAccountReachedItsQuota) {
  constexpr uint64_t order_count = 1000;
  const ScriptedRun run(Burst{2, order_count, order_count});
  ASSERT_GT(run.refused_count, 0);
  EXPECT_THAT(run.operator_metrics,
              testing::HasSubstr(
                  fmt::format("tuvalo_refused_orders_total{{reason=\"account_quota\"}} {}\n", run.refused_count)));
  const ScriptedRun control(Burst{0, order_count, order_count - run.refused_count});
  EXPECT_THAT(list_differences(control, run), testing::IsEmpty());
  EXPECT_THAT(run.view,
              testing::Not(testing::Contains(testing::Pair(
                  testing::HasSubstr("/metrics"), testing::EndsWith(fmt::format("_total {}", run.refused_count))))));
}

}  // namespace
}  // namespace tuvalo::sim
