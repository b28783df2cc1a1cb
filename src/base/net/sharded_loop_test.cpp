#include "net/sharded_loop.hpp"

#include <gmock/gmock.h>

#include <future>
#include <latch>
#include <set>

#include "net/system_runtime.hpp"

namespace tuvalo::net {
namespace {

class ShardedLoopTest : public testing::Test {
 protected:
  ~ShardedLoopTest() override { runtime.stop(); }

  Loop* create_loop() { return &runtime.create_loop("shard", Priority::normal); }

  void listen(const std::function<void(ByteView)>& on_frame) {
    const auto on_accept = [this, on_frame](const ConnectionPtr& connection) {
      accepted.push_back(connection);
      if (accepted.size() < client_count) return;
      for (const ConnectionPtr& each : accepted) each->start({on_frame, [](const CloseCause&) {}});
    };
    listener =
        loop.get_network()
            .listen({.address = {"127.0.0.1"}, .get_identity = make_constant_source(make_tls_identity({1}))}, on_accept)
            .value();
  }

  void connect_clients(const std::function<void(uint8_t, Connection&)>& on_connect) {
    for (uint8_t index = 0; index < client_count; ++index) {
      client_loop.post([=, this] {
        client_loop.get_network().connect({.address = listener->get_address(), .check_server = accept_any_certificate},
                                          [=, this](Result<ConnectionPtr> result) {
                                            on_connect(index, *clients.emplace_back(std::move(result).value()));
                                          });
      });
    }
  }

  static constexpr uint8_t client_count = 3;
  SystemRuntime runtime;
  Loop& client_loop = *create_loop();
  ShardedLoop loop{{create_loop(), create_loop(), create_loop(), create_loop()}};
  std::unique_ptr<Listener> listener;
  std::vector<ConnectionPtr> accepted;
  std::vector<ConnectionPtr> clients;
};

TEST_F(ShardedLoopTest, EveryConnectionGetsTheFramesOfAllShardsInOneOrderBeforeItCloses) {
  constexpr uint8_t frame_count = 200;
  std::vector<Bytes> server_frames;
  std::set<size_t> shard_indexes;
  listen([&](ByteView frame) {
    loop.run_unlocked([] { std::this_thread::yield(); });
    shard_indexes.insert(loop.get_shard_index());
    server_frames.emplace_back(frame.begin(), frame.end());
    for (const ConnectionPtr& connection : accepted) {
      connection->send(frame);
      if (server_frames.size() == size_t{client_count} * frame_count) connection->close();
    }
  });
  std::array<std::vector<Bytes>, client_count> client_frames;
  std::latch closed(client_count);
  connect_clients([&](uint8_t index, Connection& client) {
    client.start({[&, index](ByteView frame) { client_frames.at(index).emplace_back(frame.begin(), frame.end()); },
                  [&](const CloseCause&) { closed.count_down(); }});
    for (uint8_t number = 0; number < frame_count; ++number) client.send(Bytes{index, number});
  });
  closed.wait();
  runtime.stop();
  EXPECT_THAT(client_frames, testing::Each(server_frames));
  EXPECT_THAT(shard_indexes, testing::ElementsAre(1, 2, 3));
}

TEST_F(ShardedLoopTest, TaskThatYieldsTheLockLetsOtherShardsHandleFramesBeforeTheNextTaskOfItsOwn) {
  std::promise<size_t> frame_count_after_task;
  size_t frame_count = 0;
  std::latch connected(client_count);
  listen([&](ByteView /*frame*/) { ++frame_count; });
  connect_clients([&](uint8_t /*index*/, Connection& client) {
    client.start({[](ByteView) {}, [](const CloseCause&) {}});
    client.send(Bytes{0});
    connected.count_down();
  });
  connected.wait();
  const std::function<void()> start_long_task = [&] {
    if (frame_count < client_count) return loop.post_after(1ms, start_long_task);
    loop.post([&] { frame_count_after_task.set_value(frame_count); });
    client_loop.post([this] { std::ranges::for_each(clients, [](const auto& client) { client->send(Bytes{1}); }); });
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (frame_count < size_t{2} * client_count && std::chrono::steady_clock::now() < deadline) loop.yield_lock();
  };
  loop.post(start_long_task);
  EXPECT_EQ(frame_count_after_task.get_future().get(), 2 * client_count);
  runtime.stop();
}

TEST_F(ShardedLoopTest, RunsUnlockedTasksOfAllShardsAtOnce) {
  std::latch entered(client_count);
  std::promise<void> finished;
  size_t finished_count = 0;
  listen([&](ByteView /*frame*/) {
    loop.run_unlocked([&] { entered.arrive_and_wait(); });
    if (++finished_count == client_count) finished.set_value();
  });
  connect_clients([](uint8_t index, Connection& client) {
    client.start({[](ByteView) {}, [](const CloseCause&) {}});
    client.send(Bytes{index});
  });
  EXPECT_EQ(finished.get_future().wait_for(60s), std::future_status::ready);
  runtime.stop();
}

}  // namespace
}  // namespace tuvalo::net
