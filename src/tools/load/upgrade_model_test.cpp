#include "load/upgrade_model.hpp"

#include <gmock/gmock.h>

#include "audit/fill_checker.hpp"
#include "execution/chain_testing.hpp"

namespace tuvalo::load {
namespace {

using namespace protocol;
using execution::ExecutedChain;

enum class Fault : uint8_t { none, wrong_old_update, wrong_new_update, missing_new_update };

// Two traders trade on both sides of the upgrade. Each time a taker precedes the cancel of a resting order, which fills
// under the old rules and not under the new ones.
class UpgradeAudit : public testing::Test {
 protected:
  UpgradeAudit() {
    for (const uint64_t index : {0, 1}) traders.push_back(chain.add_trader(index, balance));
    old_height = run_race(1);
    chain.dealer_version = latest_protocol_version;
    while (chain.state.get_committee()->get_version() <= last_frozen_version) chain.run_to_next_epoch();
    chain.run_blocks(25);
    new_height = run_race(2);
  }

  void submit(uint32_t trader, const TradingAction& action) {
    const OrderId id = chain.submit(traders[trader], action);
    std::vector<audit::ExecutedOrder>& block_orders = orders[chain.state.get_height().value + 1].executed;
    block_orders.push_back({static_cast<uint32_t>(block_orders.size()), trader, id, UINT64_MAX, action, {}, 10'000});
  }

  uint64_t run_race(ClientOrderId id) {
    submit(0, PlaceOrder{id, 0, Side::sell, test_price, Size(5)});
    submit(1, PlaceOrder{id, 0, Side::buy, test_price, Size(1)});
    chain.run_block();
    submit(1, PlaceOrder{10 + id, 0, Side::buy, test_price, Size(2), TimeInForce::ioc});
    submit(0, CancelOrder{id, 0});
    return chain.run_block().header.height.value;
  }

  std::vector<std::string> run_audit(Fault fault) {
    audit::Findings findings;
    audit::FillChecker checker(chain.genesis, {2, balance.value}, findings, make_upgrade_model);
    for (size_t index = 0; index < chain.blocks.size(); ++index) {
      const execution::BlockResult& result = *chain.results[index];
      const uint64_t height = result.header.height.value;
      audit::HeightRecords history;
      for (AccountUpdate update : result.updates.get_updates()) {
        const uint32_t trader = update.account == traders[0].get_account_id() ? 0 : 1;
        if ((fault == Fault::wrong_old_update && height == old_height) ||
            (fault == Fault::wrong_new_update && height == new_height))
          update.balance += Money(1);
        if (fault != Fault::missing_new_update || height != new_height || trader == 0)
          history.updates.push_back({trader, update});
      }
      checker.check_block({*chain.blocks[index].block, {}, result.public_result}, orders[height], {&history, 1});
    }
    checker.finish(false);
    EXPECT_TRUE(fault != Fault::none || findings.get_count("taker_fills") == 3);
    return findings.get_messages();
  }

  const Money balance = to_usd(100'000);
  ExecutedChain chain{make_test_genesis(), last_frozen_version};
  std::vector<crypto::TraderKeys> traders;
  std::map<uint64_t, audit::BlockOrders> orders;  // by height
  uint64_t old_height = 0;
  uint64_t new_height = 0;
};

TEST_F(UpgradeAudit, RecomputesBothRulesAndFindsEachWrongOrMissingUpdate) {
  using testing::ElementsAre;
  using testing::HasSubstr;
  EXPECT_THAT(run_audit(Fault::none), testing::IsEmpty());
  EXPECT_THAT(run_audit(Fault::wrong_old_update),
              ElementsAre(HasSubstr(fmt::format("wrong result at height {}", old_height))));
  EXPECT_THAT(run_audit(Fault::wrong_new_update),
              ElementsAre(HasSubstr(fmt::format("wrong result at height {}", new_height))));
  EXPECT_THAT(run_audit(Fault::missing_new_update), ElementsAre(HasSubstr("trader 1 never got its update")));
}

TEST_F(UpgradeAudit, TheFundIsCheckedFromTheFirstBlockAfterTheMigration) {
  const auto model = make_upgrade_model(chain.genesis, 2);
  model->begin_block({.height = Height(1), .time_ms = 1, .version = last_frozen_version});
  model->end_block();
  EXPECT_TRUE(model->may_fund_pay());
  model->begin_block({.height = Height(2), .time_ms = 2, .version = latest_protocol_version});
  EXPECT_FALSE(model->may_fund_pay());
}

}  // namespace
}  // namespace tuvalo::load
