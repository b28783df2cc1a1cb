#include <gtest/gtest.h>

#include "execution/chain_testing.hpp"
#include "execution/operations.hpp"

namespace tuvalo::execution {
namespace {

TEST(WithdrawalQueue, OneAccountCannotFillIt) {
  for (const ProtocolVersion version : {2, 3, 4}) {
    ExecutedChain chain(make_test_genesis(), version);
    const crypto::TraderKeys flooder = chain.add_trader(0);
    const crypto::TraderKeys other = chain.add_trader(1);
    const Withdraw request{to_usd(1), make_external_address({1})};
    for (size_t count = 0; count < WithdrawalQueue::max_count; ++count) {
      chain.submit(flooder, Withdraw{to_usd(1) + static_cast<int64_t>(count), request.destination});
      if (count % 512 == 511) chain.run_block();
    }
    chain.state = decode<State>(encode(chain.state)).value();
    EXPECT_EQ(chain.run_order(chain.submit(flooder, request)), "withdrawal_queue_full");
    EXPECT_EQ(chain.run_order(chain.submit(other, request)), version == 2 ? "withdrawal_queue_full" : "ok");
    chain.run_blocks(withdrawal_batch_blocks);
    EXPECT_EQ(chain.run_order(chain.submit(flooder, request)), "ok");
  }
}

TEST(WithdrawalQueue, ManyAccountsLeaveRoomForLargeAmountsAndForOperators) {
  WithdrawalQueue queue;
  while (queue.has_room_for(0, to_usd(1))) queue.add({});
  EXPECT_TRUE(queue.has_room_for(0, to_usd(5'000)));
  while (queue.has_room_for(0, to_usd(1'000'000))) queue.add({});
  EXPECT_FALSE(queue.is_full());
}

TEST(WithdrawalQueue, SmallWithdrawalsOfManyAccountsRefuseNoLargerOne) {
  for (const bool is_shared_by_amount : {false, true}) {
    WithdrawalQueue queue;
    while (queue.has_room_for(0, to_usd(1), is_shared_by_amount)) queue.add({});
    for (const int64_t amount_usd : {2, 4'000})
      EXPECT_EQ(queue.has_room_for(0, to_usd(amount_usd), is_shared_by_amount), is_shared_by_amount);
  }
}

}  // namespace
}  // namespace tuvalo::execution
