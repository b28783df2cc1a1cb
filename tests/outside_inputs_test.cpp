// Prices and deposits come in, and withdrawals go out, only with a quorum.
#include <gmock/gmock.h>

#include <future>
#include <list>

#include "harness/staking.hpp"
#include "net/http.hpp"

namespace tuvalo::harness {
namespace {

using namespace protocol;
using testing::HasSubstr;

int64_t get_mark(const Cluster& cluster) {
  return fetch_json(cluster.get_url(0), "/v1/markets")->at("markets").at(0).at("oracle_price_ticks").as_int64();
}

void hold_price(const Cluster& cluster, size_t validator_index, int64_t ticks) {
  const json::object price{{"market", 0}, {"price_ticks", ticks}};
  post_to_operator(cluster, validator_index, "/v1/oracle", {{"prices", json::array{price}}, {"hold", true}});
}

TEST(OutsideInputsTest, JustUnderAThirdOfStakeMovesNoMarkAndCreditsNothing) {
  const Cluster cluster({"--stakes", "23,22,22,33"});
  const auto trader = cluster.connect_trader(0);
  const int64_t honest_ticks = get_mark(cluster);
  const Money balance = cluster.get_devnet().header.initial_balance;
  const Deposit honest{1ULL << 62, DepositTarget::account, trader->get_account_id(), Money(5)};
  attest_deposit(cluster, 3, {honest.id, honest.target, honest.account, Money(1'000'000'000)});
  attest_deposit(cluster, 3, {honest.id + 1, honest.target, honest.account, Money(1'000'000'000)});
  for (size_t index = 0; index < 3; ++index) hold_price(cluster, index, honest_ticks + static_cast<int64_t>(index));
  for (const int64_t wild_ticks : {int64_t{1}, 1'000 * honest_ticks}) {
    hold_price(cluster, 3, wild_ticks);
    for (int sample = 0; sample < 15; ++sample) {
      cluster.wait_for_progress(0, 1);
      ASSERT_THAT(get_mark(cluster) - honest_ticks, testing::AnyOf(0, 1, 2));
    }
  }
  const auto get_balance = [&] { return require_value(trader->read_account()).view.balance; };
  EXPECT_EQ(get_balance(), balance);
  for (size_t index = 0; index < 3; ++index) attest_deposit(cluster, index, honest);
  ASSERT_TRUE(wait_until(default_timeout, [&] { return get_balance() != balance; }));
  cluster.wait_for_progress(0);
  EXPECT_EQ(get_balance(), balance + honest.amount);
}

class WithdrawalListener : public client::Listener {
 public:
  void on_update(const ResultHeader& /*header*/, const AccountUpdate& update) override {
    if (!update.withdrawals.empty()) withdrawal.set_value(update.withdrawals.front());
  }
  std::promise<WithdrawalAuthorization> withdrawal;
};

TEST(OutsideInputsTest, ATradersWithdrawalIsProvenFromAnObserver) {
  const Cluster cluster({"--epoch-blocks", "50"});
  wait_for_staking(cluster, [](const auto& view) { return view.epoch.epoch >= Epoch(2); });
  WithdrawalListener listener;
  const auto trader = cluster.connect_trader(0, &listener);
  const Withdraw withdraw{Money(7'500'000), make_external_address({1, 2, 3})};
  const auto outcome =
      require_value(trader->submit(withdraw, max_expiry_blocks).wait_until_final(default_timeout)).outcome.value();
  ASSERT_FALSE(outcome.refusal);
  const std::string id = to_hex(listener.withdrawal.get_future().get().id);
  const auto prove = [&](const std::string& amount, const std::string& file_name = "proof") {
    return Arguments{"withdrawal",    "prove",
                     "--url",         cluster.get_devnet().get_nodes(devnet::Role::observer).at(0).http_url,
                     "--id",          id,
                     "--amount",      amount,
                     "--destination", to_hex(withdraw.destination),
                     "--height",      std::to_string(outcome.height.value),
                     "--output",      cluster.get_path(file_name)};
  };
  EXPECT_THAT(run_tuvalo_to_failure(prove("75")), HasSubstr("no withdrawal with this id"));
  run_tuvalo_to_success(prove("7.5"));
  const Arguments verify{"withdrawal", "verify", cluster.get_path("proof"), "--genesis",
                         cluster.get_devnet().get_genesis_path()};
  EXPECT_THAT(run_tuvalo_to_success(verify), HasSubstr(id));

  run_tuvalo_to_success(join_arguments(prove("7.5", "short"), {"--from-epoch", "2"}));
  EXPECT_LT(file_size(cluster.get_path("short")) + 2'000, file_size(cluster.get_path("proof")));
  const Arguments epoch_option{"--epoch-dir", cluster.get_path("epochs")};
  Arguments verify_short = join_arguments(verify, epoch_option);
  verify_short[2] = cluster.get_path("short");
  EXPECT_THAT(run_tuvalo_to_failure(verify_short), HasSubstr("from epoch 2, but the verifier knows only epoch 0"));
  run_tuvalo_to_success(join_arguments(verify, epoch_option));
  EXPECT_THAT(run_tuvalo_to_success(verify_short), HasSubstr(id));

  std::string altered = require_value(launch::read_text_file(cluster.get_path("proof")));
  altered[altered.find('\n') + 1 + sizeof(WithdrawalId)] ^= 1;
  require_value(launch::replace_text_file(cluster.get_path("proof"), altered));
  EXPECT_THAT(run_tuvalo_to_failure(verify), HasSubstr("does not authorize"));
}

Path write_feeder_config(const Cluster& cluster, size_t index, const std::string& sources) {
  Path path = cluster.get_path(fmt::format("feeder-{}.toml", index));
  require_value(launch::replace_text_file(
      path, fmt::format("validator_url = '{}'\noperator_url = '{}'\ntoken_file = '{}'\nsource_timeout_ms = 4000\n{}",
                        cluster.get_url(index), cluster.get_devnet().nodes.at(index).operator_url,
                        launch::get_token_path(get_key_directory(cluster, index)).string(), sources)));
  return path;
}

TEST(OutsideInputsTest, FeedersSetTheMarkToTheMedianOfTheirSources) {
  const Cluster cluster;
  const std::map<std::string, std::string> replies{{"/text", R"({"price": "100.26"})"},
                                                   {"/number", R"({"price": 99.5})"},
                                                   {"/copy", R"({"price": 99.5})"},
                                                   {"/wild", R"({"price": 1e9})"},
                                                   {"/negative", R"({"price": "-4"})"},
                                                   {"/html", "<html>"},
                                                   {"/other", "{}"}};
  const auto server =
      require_value(net::start_http_server({.address = {"127.0.0.1"}}, [&](const auto& request, const auto& responder) {
        responder->reply(replies.contains(request.path) ? net::HttpResponse{.body = replies.at(request.path)}
                                                        : net::HttpResponse{503});
      }));
  const auto format_sources = [&](const Arguments& names, int max_unchanged_ms = 0) {
    std::string text;
    for (const std::string& name : names) {
      text += fmt::format(
          "[[sources]]\nname = '{0}'\nurl = 'http://{1}/{0}?key=secret'\n[[sources.prices]]\nmarket = "
          "'btcusdc'\npointer = '/price'\nmax_unchanged_ms = {2}\n",
          name, net::to_string(server->get_address()), max_unchanged_ms);
    }
    return text;
  };
  const auto run_once = [&](const std::string& sources) {
    return run_tuvalo({"oracle-feeder", "--once", "--config", write_feeder_config(cluster, 0, sources)});
  };
  EXPECT_THAT(run_once("").errors, HasSubstr("lists no source"));
  const ProcessResult failed =
      run_once("min_source_count = 2\n" + format_sources({"text", "negative", "html", "other", "down"}));
  EXPECT_EQ(failed.output, "");
  for (const char* cause : {"not a price", "not JSON", "nothing at", "status 503", "min_source_count is 2"}) {
    EXPECT_THAT(failed.errors, HasSubstr(cause));
  }
  EXPECT_THAT(failed.errors, testing::Not(HasSubstr("secret")));
  EXPECT_EQ(run_once(format_sources({"text", "number", "wild"})).output, "BTCUSDC 100.3\n");

  std::list<Process> feeders;
  for (size_t index = 0; index < 3; ++index) {
    feeders.emplace_back(
        Arguments{"tuvalo", "oracle-feeder", "--config",
                  write_feeder_config(cluster, index, format_sources({"text", "number", "wild", "down"}))});
  }
  EXPECT_TRUE(wait_until(default_timeout, [&] { return get_mark(cluster) == 1'003; }));

  // The sources "text" and "wild" are frozen. With them, the median would stay at 100.3.
  feeders.clear();
  for (size_t index = 0; index < 3; ++index) {
    const Path config =
        write_feeder_config(cluster, index, format_sources({"number", "copy"}) + format_sources({"text", "wild"}, 1));
    feeders.emplace_back(Arguments{"tuvalo", "oracle-feeder", "--config", config});
  }
  EXPECT_TRUE(wait_until(default_timeout, [&] { return get_mark(cluster) == 995; }));
}

}  // namespace
}  // namespace tuvalo::harness
