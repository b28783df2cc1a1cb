#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <random>

#include "net/asio_helpers.hpp"
#include "net/endorsement.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::net {
namespace {

using testing::HasSubstr;

const TlsIdentity server_identity = make_tls_identity({1});
const TlsIdentity client_identity = make_tls_identity({2});

// One end of a connection, and everything that it received.
struct Endpoint {
  ConnectionPtr connection;
  std::vector<Bytes> frames;
  std::optional<CloseCause> close_cause;
  std::function<void()> after_frame = [] {};

  void start() {
    connection->start({.on_frame =
                           [this](ByteView frame) {
                             frames.emplace_back(frame.begin(), frame.end());
                             after_frame();
                           },
                       .on_close = [this](const CloseCause& cause) { close_cause = cause; }});
  }
};

class NetworkTest : public testing::Test {
 protected:
  ~NetworkTest() override { runtime.stop(); }

  template <class Function>
  auto run_on_loop(const Function& function) {
    auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
    auto result = task->get_future();
    loop.post([task] { (*task)(); });
    return result.get();
  }

  [[nodiscard]] bool wait_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!run_on_loop(condition)) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(1ms);
    }
    return true;
  }

  void start_listener() {
    auto on_accept = [this](ConnectionPtr connection) {
      server.connection = std::move(connection);
      if (is_server_reading) server.start();
    };
    listener = loop.get_network().listen(listen_options, on_accept).value();
    connect_options.address = listener->get_address();
  }

  Result<ConnectionPtr> connect() {
    auto promise = std::make_shared<std::promise<Result<ConnectionPtr>>>();
    auto future = promise->get_future();
    loop.post([this, promise] {
      loop.get_network().connect(connect_options, [promise](auto result) { promise->set_value(std::move(result)); });
    });
    return future.get();
  }

  void start_client() {
    client.connection = connect().value();
    run_on_loop([&] { client.start(); });
  }

  void connect_pair() {
    start_listener();
    start_client();
    ASSERT_TRUE(wait_until([&] { return server.connection != nullptr; }));
  }

  Tcp::socket connect_plain_socket() {
    Tcp::socket socket(plain_context);
    socket.connect({asio::ip::address_v4::loopback(), listener->get_address().port});
    return socket;
  }

  static void wait_for_end_of_stream(Tcp::socket& socket) {
    FixedBytes<256> buffer{};
    for (ErrorCode error; !error;) socket.read_some(asio::buffer(buffer), error);
  }

  SystemRuntime runtime;
  Loop& loop = runtime.create_loop("test", Priority::latency_critical);
  asio::io_context plain_context;
  ListenOptions listen_options{
      .address = {"127.0.0.1", 0}, .get_identity = make_constant_source(server_identity), .handshake_timeout = 60s};
  ConnectOptions connect_options{.check_server = make_pinned_key_check(server_identity.certificate.public_key),
                                 .timeout = 60s};
  bool is_server_reading = true;
  std::unique_ptr<Listener> listener;
  Endpoint server;
  Endpoint client;
};

TEST_F(NetworkTest, AdoptedConnectionRunsOnItsNewLoopAndLosesNoFrame) {
  Loop& accepting_loop = runtime.create_loop("accepting", Priority::normal);
  const auto on_adopted = [this](ConnectionPtr connection) {
    server.connection = std::move(connection);
    server.start();
  };
  const auto on_accept = [&](ConnectionPtr connection) { loop.get_network().adopt(std::move(connection), on_adopted); };
  listener = accepting_loop.get_network().listen(listen_options, on_accept).value();
  connect_options.address = listener->get_address();
  const std::thread::id loop_id = run_on_loop([] { return std::this_thread::get_id(); });
  server.after_frame = [&] {
    EXPECT_EQ(std::this_thread::get_id(), loop_id);
    server.connection->send(ByteView(server.frames.back()));
  };

  start_client();
  const std::vector<Bytes> frames{Bytes(3, 1), Bytes(500'000, 2)};
  run_on_loop([&] {
    for (const Bytes& frame : frames) client.connection->send(ByteView(frame));
  });
  ASSERT_TRUE(wait_until([&] { return client.frames.size() == frames.size(); }));
  EXPECT_EQ(client.frames, frames);
  run_on_loop([&] { client.connection->close(); });
  EXPECT_TRUE(wait_until([&] { return server.close_cause.has_value(); }));
}

TEST_F(NetworkTest, DeliversFramesOfEverySizeInOrder) {
  connect_options.limits.max_queued_bytes = size_t{256} << 20;
  connect_pair();
  std::mt19937 random(1);
  std::vector<Bytes> frames = {Bytes(), Bytes(size_t{1} << 20, 7)};
  for (int index = 0; index < 1000; ++index) {
    Bytes& frame = frames.emplace_back(random() % (size_t{1} << (random() % 19)));
    std::ranges::generate(frame, std::ref(random));
  }
  run_on_loop([&] {
    for (const Bytes& frame : frames) {
      if (random() % 2 == 0) {
        client.connection->send(frame);
      } else {
        client.connection->send(std::make_shared<const Bytes>(frame));
      }
    }
  });
  ASSERT_TRUE(wait_until([&] { return server.frames.size() == frames.size(); }));
  EXPECT_TRUE(server.frames == frames);
  EXPECT_EQ(run_on_loop([&] { return client.connection->get_queued_bytes(); }), 0);
}

TEST_F(NetworkTest, BothEndsLearnKeysAndShareChannelBinding) {
  listen_options.check_client = make_pinned_key_check(client_identity.certificate.public_key);
  connect_options.identity = client_identity;
  connect_pair();
  EXPECT_EQ(server.connection->get_peer_certificate(), client_identity.certificate);
  EXPECT_EQ(client.connection->get_peer_certificate(), server_identity.certificate);
  EXPECT_EQ(client.connection->get_channel_binding(), server.connection->get_channel_binding());
  EXPECT_NE(client.connection->get_channel_binding(), connect().value()->get_channel_binding());
}

TEST_F(NetworkTest, RefusesServerWithAnotherKey) {
  start_listener();
  connect_options.check_server = make_pinned_key_check(client_identity.certificate.public_key);
  EXPECT_THAT(connect().error().message, HasSubstr("not the pinned key"));
  connect_options.check_server = accept_any_certificate;
  EXPECT_EQ(connect().value()->get_peer_certificate(), server_identity.certificate);
}

TEST_F(NetworkTest, BothEndsReceiveTheLongestEndorsement) {
  const std::vector keys(Endorsement::max_signer_count, crypto::SigningKey::from_seed({1}));
  IdentityIssuer issuer(runtime.get_clock(), crypto::get_system_random(), {}, keys);
  const TlsIdentity identity = issuer.get_identity();
  listen_options.get_identity = make_constant_source(identity);
  connect_options.identity = identity;
  listen_options.check_client = connect_options.check_server = make_endorsement_check({}, keys[0].get_public_key(), 0);
  connect_pair();
  EXPECT_EQ(server.connection->get_peer_certificate(), identity.certificate);
  EXPECT_EQ(client.connection->get_peer_certificate(), identity.certificate);
}

TEST_F(NetworkTest, ARenewedIdentityServesNewConnectionsAndClosesNone) {
  const auto identity = std::make_shared<TlsIdentity>(server_identity);
  listen_options.get_identity = [identity] { return *identity; };
  connect_pair();
  const ConnectionPtr first_connection = run_on_loop([&] { return server.connection; });
  run_on_loop([&] { *identity = client_identity; });
  connect_options.check_server = accept_any_certificate;
  const ConnectionPtr second_connection = connect().value();
  EXPECT_EQ(second_connection->get_peer_certificate(), client_identity.certificate);
  run_on_loop([&] { first_connection->send(Bytes(1)); });
  EXPECT_TRUE(wait_until([&] { return client.frames.size() == 1; }));
  runtime.stop();
}

TEST_F(NetworkTest, TellsClientThatItsKeyIsNotAllowed) {
  listen_options.check_client = [](const TlsCertificate&) -> Result<> { return make_error("the key is not allowed"); };
  connect_options.identity = client_identity;
  start_listener();
  start_client();
  ASSERT_TRUE(wait_until([&] { return client.close_cause.has_value(); }));
  EXPECT_THAT(client.close_cause->message, HasSubstr("is not allowed"));
  EXPECT_EQ(server.connection, nullptr);
}

TEST_F(NetworkTest, RefusesClientWithoutRequiredKey) {
  listen_options.check_client = accept_any_certificate;
  start_listener();
  start_client();
  ASSERT_TRUE(wait_until([&] { return client.close_cause.has_value(); }));
  EXPECT_THAT(client.close_cause->message, HasSubstr("certificate required"));
  EXPECT_EQ(server.connection, nullptr);
}

TEST_F(NetworkTest, NamesOversizedFrameAtBothEnds) {
  listen_options.limits.max_frame_bytes = 100;
  connect_pair();
  run_on_loop([&] {
    client.connection->send(Bytes(100));
    client.connection->send(Bytes(500'000));
  });
  ASSERT_TRUE(wait_until([&] { return client.close_cause && server.close_cause; }));
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_EQ(server.close_cause->reason, CloseReason::frame_too_large);
  EXPECT_THAT(client.close_cause->message, HasSubstr("a frame of 500000 bytes exceeds the limit of 100 bytes"));
}

TEST_F(NetworkTest, AppliesRaisedLimitToTheNextFrame) {
  listen_options.limits.max_frame_bytes = 10;
  server.after_frame = [&] { server.connection->set_limits({.max_frame_bytes = 1000}); };
  connect_pair();
  run_on_loop([&] {
    client.connection->send(Bytes(10));
    client.connection->send(Bytes(1000));
  });
  EXPECT_TRUE(wait_until([&] { return server.frames.size() == 2; }));
}

TEST_F(NetworkTest, ClosesSlowReader) {
  is_server_reading = false;
  connect_options.limits.max_queued_bytes = 1'000'000;
  connect_pair();
  ASSERT_TRUE(wait_until([&] {
    client.connection->send(Bytes(200'000));
    return client.close_cause.has_value();
  }));
  EXPECT_EQ(client.close_cause->reason, CloseReason::send_queue_full);
}

TEST_F(NetworkTest, PauseHoldsFramesAndCloseUntilResume) {
  server.after_frame = [&] { server.connection->pause_reading(); };
  connect_pair();
  run_on_loop([&] {
    for (uint8_t index = 0; index < 3; ++index) client.connection->send(Bytes{index});
    client.connection->close();
  });
  for (size_t count = 1; count <= 3; ++count) {
    ASSERT_TRUE(wait_until([&] { return server.frames.size() >= count; }));
    EXPECT_EQ(run_on_loop([&] { return server.frames.size(); }), count);
    run_on_loop([&] { server.connection->resume_reading(); });
  }
  ASSERT_TRUE(wait_until([&] { return server.close_cause.has_value(); }));
  EXPECT_EQ(server.close_cause->reason, CloseReason::closed_by_peer);
  EXPECT_FALSE(client.close_cause);
}

TEST_F(NetworkTest, HandlerMayReleaseItsConnectionAfterReplying) {
  server.after_frame = [&] {
    server.connection->send(Bytes{9});
    server.connection.reset();
  };
  connect_pair();
  run_on_loop([&] {
    for (int index = 0; index < 1000; ++index) client.connection->send(Bytes(1000));
  });
  ASSERT_TRUE(wait_until([&] { return client.close_cause.has_value(); }));
  EXPECT_EQ(client.frames, std::vector<Bytes>(1, Bytes{9}));
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_FALSE(server.close_cause);
}

TEST_F(NetworkTest, OtherTasksRunDuringFloodOfFrames) {
  constexpr size_t frame_count = 20'000;
  size_t count_at_task = 0;
  server.after_frame = [&] {
    if (server.frames.size() == 1) loop.post([&] { count_at_task = server.frames.size(); });
  };
  connect_pair();
  run_on_loop([&] {
    for (size_t index = 0; index < frame_count; ++index) client.connection->send(Bytes(1));
  });
  ASSERT_TRUE(wait_until([&] { return server.frames.size() == frame_count; }));
  EXPECT_LE(count_at_task, 256);
}

TEST_F(NetworkTest, ReportsPortInUseAndFreesPort) {
  start_listener();
  listen_options.address = listener->get_address();
  EXPECT_THAT(loop.get_network().listen(listen_options, {}).error().message, HasSubstr("Address already in use"));
  listener.reset();
  start_listener();
  EXPECT_TRUE(connect());
}

TEST_F(NetworkTest, ConnectsByHostName) {
  start_listener();
  connect_options.address.host = "localhost";
  EXPECT_TRUE(connect());
}

TEST_F(NetworkTest, ConnectReportsRefusalAndTimeout) {
  Tcp::acceptor silent(plain_context, Tcp::v4());
  silent.bind({asio::ip::address_v4::loopback(), 0});
  connect_options.address = to_address(silent.local_endpoint());
  EXPECT_THAT(connect().error().message, HasSubstr("Connection refused"));
  silent.listen();
  connect_options.timeout = 20ms;
  EXPECT_THAT(connect().error().message, HasSubstr("timeout after 20 ms"));
}

TEST_F(NetworkTest, CancellingAnAttemptClosesItsSocket) {
  Tcp::acceptor silent(plain_context, {asio::ip::address_v4::loopback(), 0});
  connect_options.address = to_address(silent.local_endpoint());
  connect_options.timeout = 1h;
  Task cancel;
  connect_options.on_start = [&](Task function) { cancel = std::move(function); };
  auto connection = std::async(std::launch::async, [this] { return connect(); });
  Tcp::socket socket = silent.accept();
  run_on_loop([&] { cancel(); });
  wait_for_end_of_stream(socket);
  EXPECT_THAT(connection.get().error().message, HasSubstr("cancelled"));
}

TEST_F(NetworkTest, AcceptsSeveralWaitingSocketsInOneTurn) {
  // The listener asks for its identity once for each socket.
  size_t accepted_count = 0;
  std::optional<size_t> first_turn_count;
  listen_options.get_identity = [&] {
    if (++accepted_count == 1) loop.post([&] { first_turn_count = accepted_count; });
    return server_identity;
  };
  std::vector<Tcp::socket> sockets;
  run_on_loop([&] {
    start_listener();
    for (int count = 0; count < 20; ++count) sockets.push_back(connect_plain_socket());
  });
  ASSERT_TRUE(wait_until([&] { return first_turn_count.has_value(); }));
  // The kernel may not have queued the last sockets yet.
  EXPECT_GT(first_turn_count, 1);
  runtime.stop();
}

TEST_F(NetworkTest, ReportsInputUntilItIsRead) {
  is_server_reading = false;
  connect_pair();
  EXPECT_FALSE(run_on_loop([&] { return server.connection->has_unread_input(); }));
  run_on_loop([&] { client.connection->send(to_bytes("x")); });
  ASSERT_TRUE(wait_until([&] { return server.connection->has_unread_input(); }));
  run_on_loop([&] { server.start(); });
  ASSERT_TRUE(wait_until([&] { return !server.frames.empty(); }));
  EXPECT_FALSE(run_on_loop([&] { return server.connection->has_unread_input(); }));
}

TEST_F(NetworkTest, ClosesSilentHandshake) {
  listen_options.handshake_timeout = 20ms;
  start_listener();
  Tcp::socket socket = connect_plain_socket();
  wait_for_end_of_stream(socket);
  EXPECT_EQ(server.connection, nullptr);
}

TEST_F(NetworkTest, KeepsListeningAfterMalformedHandshake) {
  start_listener();
  Tcp::socket socket = connect_plain_socket();
  socket.write_some(asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  wait_for_end_of_stream(socket);
  EXPECT_TRUE(connect());
}

TEST_F(NetworkTest, LimitsConnectionCount) {
  listen_options.max_connection_count = 1;
  connect_pair();
  EXPECT_FALSE(connect());
  client.connection.reset();
  ASSERT_TRUE(wait_until([&] { return server.close_cause.has_value(); }));
  EXPECT_TRUE(connect());
}

TEST_F(NetworkTest, SilentSocketsGiveWayAtTheConnectionLimit) {
  listen_options.max_connection_count = 1;
  listen_options.handshake_timeout = 1h;
  start_listener();
  Tcp::socket socket = connect_plain_socket();
  ASSERT_TRUE(connect());
  wait_for_end_of_stream(socket);
}

}  // namespace
}  // namespace tuvalo::net
