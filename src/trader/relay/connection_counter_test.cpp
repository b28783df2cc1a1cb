#include "relay/connection_counter.hpp"

#include <gtest/gtest.h>

namespace tuvalo::relay {
namespace {

using boost::asio::ip::make_address;

TEST(ConnectionCounterTest, LimitsAnIpv4HostInEitherNotationUntilAConnectionEnds) {
  ConnectionCounter counter(100, 2);
  EXPECT_TRUE(counter.add_connection(make_address("192.0.2.1")));
  EXPECT_TRUE(counter.add_connection(make_address("::ffff:192.0.2.1")));
  EXPECT_FALSE(counter.add_connection(make_address("192.0.2.1")));
  EXPECT_TRUE(counter.add_connection(make_address("::ffff:192.0.2.2")));
  counter.remove_connection(make_address("192.0.2.1"));
  EXPECT_TRUE(counter.add_connection(make_address("192.0.2.1")));
  EXPECT_FALSE(counter.add_connection(make_address("192.0.2.1")));
}

TEST(ConnectionCounterTest, CountsAnIpv6PrefixOf64BitsAsOneHost) {
  ConnectionCounter counter(100, 1);
  EXPECT_TRUE(counter.add_connection(make_address("2001:db8:0:1::1")));
  EXPECT_FALSE(counter.add_connection(make_address("2001:db8:0:1:8000::2")));
  EXPECT_TRUE(counter.add_connection(make_address("2001:db8::1")));
}

TEST(ConnectionCounterTest, CountsLoopbackOnlyTowardTheTotal) {
  ConnectionCounter counter(3, 1);
  for (const char* address : {"127.0.0.1", "::1", "::ffff:127.0.0.1"})
    EXPECT_TRUE(counter.add_connection(make_address(address)));
  for (const char* address : {"127.0.0.1", "192.0.2.1"}) EXPECT_FALSE(counter.add_connection(make_address(address)));
  counter.remove_connection(make_address("::1"));
  EXPECT_TRUE(counter.add_connection(make_address("192.0.2.1")));
}

}  // namespace
}  // namespace tuvalo::relay
