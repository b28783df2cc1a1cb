#include <gmock/gmock.h>

#include "execution/chain_testing.hpp"

namespace tuvalo::execution {
namespace {

// The first_fill_number of the maker's and the taker's update, for two fills in each of three epochs. The state is
// reloaded before each.
std::vector<uint64_t> list_first_fill_numbers(ProtocolVersion version) {
  Genesis genesis = make_test_genesis();
  genesis.parameters.epoch_blocks = 50;
  ExecutedChain chain(genesis, version);
  const crypto::TraderKeys maker = chain.add_trader(0);
  const crypto::TraderKeys taker = chain.add_trader(1);
  std::vector<uint64_t> numbers;
  for (ClientOrderId id = 1; id <= 5; id += 2) {
    chain.run_to_next_epoch();
    chain.state = decode<State>(encode(chain.state)).value();
    chain.submit(maker, PlaceOrder{id, 0, Side::sell, test_price, Size(1)});
    chain.submit(maker, PlaceOrder{id + 1, 0, Side::sell, test_price, Size(1)});
    chain.run_blocks(2);
    chain.submit(taker, PlaceOrder{id, 0, Side::buy, test_price, Size(2)});
    chain.submit(taker, Withdraw{to_usd(100), make_external_address({1})});
    for (const AccountUpdate& update : chain.run_block().updates.get_updates()) {
      EXPECT_EQ(decode<AccountUpdate>(encode(update)).value(), update);
      numbers.push_back(update.first_fill_number);
    }
  }
  return numbers;
}

TEST(FillNumbers, AreConsecutiveAcrossEpochsAndSnapshotsFromVersion3) {
  EXPECT_THAT(list_first_fill_numbers(2), testing::ElementsAre(0, 0, 0, 0, 0, 0));
  for (const ProtocolVersion version : {3, 4})
    EXPECT_THAT(list_first_fill_numbers(version), testing::ElementsAre(1, 1, 3, 3, 5, 5));
}

TEST(FillNumbers, AnEncodedZeroIsRefused) {
  Bytes bytes = encode(AccountUpdate{.first_fill_number = 1});
  bytes[bytes.size() - sizeof(uint64_t)] = 0;
  EXPECT_FALSE(decode<AccountUpdate>(bytes));
}

}  // namespace
}  // namespace tuvalo::execution
