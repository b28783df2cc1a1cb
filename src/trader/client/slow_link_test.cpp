// A client whose validator's reply takes seconds to arrive.
#include "client/client_testing.hpp"

namespace tuvalo::client {
namespace {

// It always has a part of a frame, which grows with time.
struct ReceivingConnection final : net::Connection {
  ReceivingConnection(net::ConnectionPtr connection, const Clock& loop_clock)
      : inner(std::move(connection)), clock(loop_clock) {}

  size_t get_partial_frame_bytes() const override { return clock.get_wall_time_ms(); }

  void start(net::ConnectionHandlers handlers) override { inner->start(std::move(handlers)); }
  void send(net::SharedFrame frame) override { inner->send(std::move(frame)); }
  void send(ByteView frame) override { inner->send(frame); }
  size_t get_queued_bytes() const override { return 0; }
  void set_limits(const net::ConnectionLimits& limits) override { inner->set_limits(limits); }
  void pause_reading() override { inner->pause_reading(); }
  void resume_reading() override { inner->resume_reading(); }
  void close() override { inner->close(); }
  const std::optional<net::TlsCertificate>& get_peer_certificate() const override {
    return inner->get_peer_certificate();
  }
  const net::ChannelBinding& get_channel_binding() const override { return inner->get_channel_binding(); }
  const net::Address& get_remote_address() const override { return inner->get_remote_address(); }

  net::ConnectionPtr inner;
  const Clock& clock;
};

struct SlowLinkTest : testing::Test, net::Loop, net::Network {
  ScriptedChain chain;
  TestClient trader{chain};
  bool is_network_busy = false;

  SlowLinkTest() {
    const ClientOptions options{.verifier = ChainVerifier::create(chain.genesis).value()};
    trader.client = start_client(options, {*this, chain.loop, trader.random, trader}).value();
  }

  // Each `Message`, and so whatever follows it, takes `delay` to arrive.
  template <class Message>
  void delay_messages(Duration delay) {
    chain.loop.filter_server_frame = [this, delay](uint16_t port, Bytes& frame) {
      const bool is_slow = std::holds_alternative<Message>(decode<protocol::ValidatorMessage>(frame).value());
      chain.loop.server_delays[port] = is_slow ? delay : Duration::zero();
      return true;
    };
  }

  net::Network& get_network() override { return *this; }
  bool has_handshake_backlog() const override { return is_network_busy; }
  void post(Task task) override { chain.loop.post(std::move(task)); }
  void post_after(Duration delay, Task task) override { chain.loop.post_after(delay, std::move(task)); }
  Result<std::unique_ptr<net::Listener>> listen(net::ListenOptions options, net::AcceptHandler on_accept) override {
    return chain.loop.listen(std::move(options), std::move(on_accept));
  }
  void adopt(net::ConnectionPtr connection, net::AcceptHandler on_adopted) override {
    chain.loop.adopt(std::move(connection), std::move(on_adopted));
  }
  void connect(net::ConnectOptions options, net::ConnectHandler on_connect) override {
    chain.loop.connect(std::move(options), [this, on_connect](const Result<net::ConnectionPtr>& connection) {
      on_connect(std::make_shared<ReceivingConnection>(connection.value(), chain.loop));
    });
  }

  void expect_read_to_succeed(const protocol::AccountId& account) {
    std::optional<bool> has_succeeded;
    trader.client->read_account(account, [&](const auto& snapshot) { has_succeeded = snapshot.has_value(); });
    ASSERT_TRUE(chain.loop.run_until([&] { return has_succeeded.has_value(); }));
    EXPECT_EQ(has_succeeded, true);
    EXPECT_THAT(trader.errors, testing::IsEmpty());
  }
};

TEST_F(SlowLinkTest, AClientOpensNoConnectionWhileItsProcessHasAHandshakeBacklog) {
  is_network_busy = true;
  chain.loop.run_for(5s);
  for (const auto& validator : chain.validators) EXPECT_EQ(validator.ingress->get_statistics().connection_count, 0);
  is_network_busy = false;
  chain.loop.run_for(200ms);
  EXPECT_EQ(trader.client->get_status().state, ClientState::live);
}

TEST_F(SlowLinkTest, AReadWaitsForAReplyThatIsArriving) {
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  chain.loop.run_for(1s);
  delay_messages<protocol::AccountReply>(3s);
  expect_read_to_succeed(account);
}

TEST_F(SlowLinkTest, AnOrderThatFollowsASlowReadExecutes) {
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  chain.loop.run_for(1s);
  delay_messages<protocol::AccountReply>(3s);
  trader.client->read_account(account, [&](const auto& /*snapshot*/) { trader.submit(account); });
  ASSERT_TRUE(chain.loop.run_until([&] { return !trader.submitted.empty(); }));
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
}

TEST_F(SlowLinkTest, AReadEndsAlthoughUselessRepliesKeepArriving) {
  const protocol::AccountId account = trader.add_account({make_test_key(0)});
  chain.loop.filter_server_frame = [this](uint16_t port, Bytes& frame) {
    auto message = decode<protocol::ValidatorMessage>(frame).value();
    auto* reply = std::get_if<protocol::AccountReply>(&message);
    if (reply != nullptr) reply->result = protocol::ReadFailure::unavailable;
    chain.loop.server_delays[port] = reply != nullptr ? Duration(1s) : Duration::zero();
    frame = encode(message);
    return true;
  };
  std::optional<bool> has_succeeded;
  trader.client->read_account(account, [&](const auto& snapshot) { has_succeeded = snapshot.has_value(); });
  chain.loop.run_for(ClientOptions().max_read_duration + 1s);
  EXPECT_EQ(has_succeeded, false);
}

TEST_F(SlowLinkTest, ATransferIsAbandonedAfterATimeoutThatGrowsUntilMissedUpdatesArrive) {
  chain.deposits = {get_account_id(make_test_key(0))};
  chain.make_block();
  delay_messages<protocol::UpdatesReply>(10s);
  trader.add_account({.key = make_test_key(0), .resume_after = protocol::Height(0)});
  EXPECT_TRUE(chain.loop.run_until([&] { return !trader.errors.empty(); }, 5s));
  EXPECT_TRUE(chain.loop.run_until([&] { return !trader.update_heights.empty(); }, 30s));
}

TEST(DistantClient, AnOrderWithTheDefaultExpiryExecutesAcrossARoundTripOf800Ms) {
  ScriptedChain chain;
  chain.loop.one_way_delay = 400ms;
  TestClient trader{chain};
  const protocol::AccountId account = trader.client->add_account({make_test_key(0)}).value();
  chain.loop.run_for(60s);
  trader.submit(account);
  ASSERT_TRUE(trader.wait_until_resolved());
  EXPECT_EQ(trader.saved, trader.submitted);
}

}  // namespace
}  // namespace tuvalo::client
