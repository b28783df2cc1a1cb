#include "net/handshake_queue.hpp"

#include <gmock/gmock.h>

#include <future>

#include "net/asio_helpers.hpp"
#include "net/event_loop.hpp"
#include "net/resolver.hpp"

namespace tuvalo::net {
namespace {

struct PoolStub final : WorkerPool {
  explicit PoolStub(std::function<void(Task)> handler) : on_post(std::move(handler)) {}
  size_t get_thread_count() const override { return 1; }
  void post(Task task) override { on_post(std::move(task)); }
  void run_parallel(size_t count, size_t /*grain*/, const std::function<void(size_t, size_t)>& body) override {
    body(0, count);
  }

  std::function<void(Task)> on_post;
};

// The pool computes one step per tick, and the loop takes no time.
class HandshakeQueueTest : public testing::Test, public TaskRunner {
 protected:
  void post(Task task) override { task(); }
  void post_after(Duration /*delay*/, Task /*task*/) override { FAIL(); }

  void run_tick() {
    ++tick;
    if (pool_tasks.empty()) return;
    const Task task = std::move(pool_tasks.front());
    pool_tasks.pop_front();
    task();
  }

  size_t tick = 0;
  std::deque<Task> pool_tasks;
  PoolStub pool{[this](Task task) { pool_tasks.push_back(std::move(task)); }};
  HandshakeQueue queue{*this, pool};
};

// A handshake has two steps. Each client abandons its attempt for a new one long before the pool can serve them all.
TEST_F(HandshakeQueueTest, RetriesDoNotProlongABacklog) {
  constexpr size_t client_count = 2'000;
  constexpr size_t timeout_ticks = 500;
  std::vector<bool> is_connected(client_count);
  const auto start_attempt = [&](size_t client) {
    const auto is_needed = [this, deadline = tick + timeout_ticks] { return tick < deadline; };
    const Task finish = [&, is_needed, client] { is_connected[client] = is_connected[client] || is_needed(); };
    const Task add_second_step = [this, is_needed, finish] { queue.add_step({is_needed, [] {}, finish}, true); };
    queue.add_step({is_needed, [] {}, add_second_step}, false);
  };
  for (; tick < 3 * client_count; run_tick()) {
    for (size_t client = tick % timeout_ticks; client < client_count; client += timeout_ticks) {
      if (!is_connected[client]) start_attempt(client);
    }
  }
  EXPECT_EQ(std::ranges::count(is_connected, true), client_count);
}

TEST_F(HandshakeQueueTest, ReleasesAbandonedStepsUnderLastingOverload) {
  constexpr size_t timeout_ticks = 100;
  const auto token = std::make_shared<char>();
  for (; tick < 10 * timeout_ticks; run_tick()) {
    const auto is_needed = [this, deadline = tick + timeout_ticks] { return tick < deadline; };
    for (int count = 0; count < 2; ++count) queue.add_step({is_needed, [token] {}, [] {}}, false);
  }
  EXPECT_LE(token.use_count(), 2 * timeout_ticks);
}

TEST(Handshake, IsNotComputedForAClientThatHasLeft) {
  std::atomic<size_t> step_count = 0;
  PoolStub pool([&](const Task& task) {
    ++step_count;
    task();
  });
  Resolver resolver;
  EventLoop loop("test", Priority::normal, pool, resolver);
  std::promise<void> departure;
  loop.post([has_left = departure.get_future().share()] { has_left.wait(); });
  const ListenOptions options{.address = {"127.0.0.1", 0},
                              .get_identity = make_constant_source(make_tls_identity({1}))};
  auto listener = loop.get_network().listen(options, [](const ConnectionPtr&) {}).value();

  asio::io_context context;
  Tcp::socket socket(context);
  socket.connect({asio::ip::address_v4::loopback(), listener->get_address().port});
  FixedBytes<64> buffer{};
  socket.write_some(asio::buffer(buffer));
  socket.shutdown(Tcp::socket::shutdown_send);
  // Nothing is unacknowledged once the server's socket has the end of the stream.
  for (int byte_count = 1; byte_count > 0;) ASSERT_EQ(ioctl(socket.native_handle(), TIOCOUTQ, &byte_count), 0);
  departure.set_value();
  for (ErrorCode error; !error;) socket.read_some(asio::buffer(buffer), error);
  loop.request_stop();
  loop.join();
  listener.reset();
  loop.discard_tasks();
  EXPECT_EQ(step_count, 0);
}

}  // namespace
}  // namespace tuvalo::net
