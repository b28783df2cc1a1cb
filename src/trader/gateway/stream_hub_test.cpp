#include "gateway/stream_hub.hpp"

#include <gmock/gmock.h>

#include "gateway/journal_testing.hpp"
#include "gateway/stream_hub_testing.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::gateway {
namespace {

// The server has answered the handshake of a user stream, and has yet to call on_open.
struct StreamHubTest : testing::Test {
  StreamHubTest() {
    EXPECT_TRUE(stream.add_to_hub());
    stream.set_user_stream_error(std::nullopt);
    EXPECT_TRUE(hub.accept({.topics = {stream.get_listen_key()}}, responder));
  }

  InlineRunner runner;
  net::SystemRuntime runtime;
  StreamHub hub{8};
  UserStream stream{hub, "secret", runner, runtime.get_clock()};
  UpgradeResponder responder;
};

TEST_F(StreamHubTest, AStreamMissesNeitherAnEventNorACloseDuringItsHandshake) {
  EXPECT_TRUE(stream.has_user_connections());
  stream.publish(1);
  stream.set_user_stream_error(ApiError{ErrorCode::unavailable, "reloading"});
  stream.set_user_stream_error(std::nullopt);
  stream.publish(2);
  const auto socket = std::make_shared<RecordingSocket>();
  responder.handlers.on_open(socket);
  EXPECT_THAT(socket->calls, testing::ElementsAre("1", "close"));
}

TEST_F(StreamHubTest, AFailedHandshakeLeavesNoSubscriber) {
  responder.handlers = {};
  EXPECT_FALSE(stream.has_user_connections());
}

TEST_F(StreamHubTest, LimitsTheConnectionsOfAListenKey) {
  std::deque<UpgradeResponder> others;
  const auto open_stream = [&] { return hub.accept({.topics = {stream.get_listen_key()}}, others.emplace_back()); };
  for (int count = 1; count < 256; ++count) ASSERT_TRUE(open_stream());
  EXPECT_EQ(open_stream().error().code, ErrorCode::too_many_requests);
  others.pop_front();
  EXPECT_TRUE(open_stream());
}

TEST_F(StreamHubTest, LimitsTheMarketStreamsOfAllConnections) {
  StreamRequest request;
  for (int index = 0; index < 1'024; ++index) request.topics.push_back(fmt::format("market{}@markPrice", index));
  std::deque<UpgradeResponder> others;
  for (int count = 0; count < 256; ++count) ASSERT_TRUE(hub.accept(request, others.emplace_back()));
  EXPECT_EQ(hub.accept({.topics = {"!contractInfo"}}, others.emplace_back()).error().code,
            ErrorCode::too_many_requests);
  EXPECT_TRUE(hub.accept({.topics = {stream.get_listen_key()}}, others.emplace_back()));
  for (int count = 0; count < 4; ++count) EXPECT_TRUE(hub.accept(request, others.emplace_back(), &stream));
  EXPECT_FALSE(hub.accept(request, others.emplace_back(), &stream));
  others.pop_front();
  EXPECT_TRUE(hub.accept(request, others.emplace_back()));
}

TEST_F(StreamHubTest, NoClientEvictsTheSocketsOfAnAccountThatHasFewer) {
  UserStream other_stream{hub, "other", runner, runtime.get_clock()};
  std::deque<UpgradeResponder> responders;
  const auto open_socket = [&](UserStream* owner) {
    EXPECT_TRUE(hub.accept({}, responders.emplace_back(), owner));
    auto socket = std::make_shared<RecordingSocket>();
    responders.back().handlers.on_open(socket);
    return socket;
  };
  const auto early_socket = open_socket(&stream);
  const auto anonymous_socket = open_socket(nullptr);
  for (int count = 0; count < 50; ++count) open_socket(nullptr), open_socket(&other_stream);
  const auto late_socket = open_socket(&stream);
  for (int count = 0; count < 50; ++count) open_socket(nullptr), open_socket(&other_stream);
  EXPECT_THAT(anonymous_socket->calls, testing::ElementsAre("abort"));
  EXPECT_THAT(early_socket->calls, testing::IsEmpty());
  EXPECT_THAT(late_socket->calls, testing::IsEmpty());
}

}  // namespace
}  // namespace tuvalo::gateway
