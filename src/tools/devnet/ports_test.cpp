#include "devnet/ports.hpp"

#include <gmock/gmock.h>

#include <future>
#include <set>

#include "storage/storage_testing.hpp"

namespace tuvalo::devnet {
namespace {

class PortsTest : public testing::Test {
 protected:
  static constexpr uint16_t pool_size = 8;

  storage::TemporaryDirectory directory_;
  PortPool pool_{directory_.get_path() / "pool", reserve_ports(pool_size, directory_.get_path()).value(), pool_size};
};

TEST_F(PortsTest, ReservationLastsUntilItsOwnerIsDeleted) {
  {
    const storage::TemporaryDirectory owner;
    EXPECT_EQ(reserve_ports(pool_size, owner.get_path(), pool_).value(), pool_.first_port);
    EXPECT_THAT(reserve_ports(1, directory_.get_path(), pool_).error().message, testing::HasSubstr("found no 1"));
  }
  EXPECT_EQ(reserve_ports(pool_size, directory_.get_path(), pool_).value(), pool_.first_port);
}

TEST_F(PortsTest, ConcurrentReservationsAreDisjoint) {
  std::vector<std::future<Result<uint16_t>>> reservations(pool_size);
  for (auto& reservation : reservations)
    reservation = std::async(std::launch::async, [this] { return reserve_ports(1, directory_.get_path(), pool_); });
  std::set<uint16_t> ports;
  for (auto& reservation : reservations) ports.insert(reservation.get().value());
  EXPECT_EQ(ports.size(), pool_size);
}

TEST_F(PortsTest, FixedPortsAreReservedWhileAnyOwnerExists) {
  {
    const storage::TemporaryDirectory first_owner;
    ASSERT_TRUE(reserve_fixed_ports(pool_.first_port, pool_size, first_owner.get_path(), pool_));
    ASSERT_TRUE(reserve_fixed_ports(pool_.first_port, pool_size, directory_.get_path(), pool_));
  }
  EXPECT_FALSE(reserve_ports(1, directory_.get_path(), pool_));
}

}  // namespace
}  // namespace tuvalo::devnet
