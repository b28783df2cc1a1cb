#include "node/check_dispatcher.hpp"

#include <gtest/gtest.h>

#include <future>

#include "net/system_runtime.hpp"

namespace tuvalo::node {
namespace {

constexpr uint32_t proof_iteration_count = 10;
constexpr Duration timeout = 120s;

// Runs tasks on the calling thread, and counts them.
class CountingPool final : public WorkerPool {
 public:
  size_t get_thread_count() const override { return 1; }
  void post(Task task) override {
    ++task_count;
    task();
  }
  void run_parallel(size_t count, size_t /*grain*/, const std::function<void(size_t, size_t)>& body) override {
    body(0, count);
  }

  std::atomic<size_t> task_count = 0;
};

class CheckDispatcherTest : public testing::Test {
 protected:
  using RequestHandler = std::function<void(const VerifyRequest&)>;

  // Of every four items, the second has a bad proof and the third a bad signature.
  CheckDispatcherTest() {
    const crypto::Hash chain_id{1};
    const auto key = crypto::SigningKey::from_seed({3});
    const crypto::Prover prover(proof_iteration_count);
    for (size_t index = 0; index < 20; ++index) {
      const auto bundle = crypto::sign_bundle(chain_id, key, {.slots = {{}}}, random.generate_bytes<16>());
      const auto plain = crypto::make_plain_bundle(chain_id, crypto::prove_bundle(chain_id, prover, bundle));
      crypto::VerificationItem& item = items.emplace_back(crypto::make_verification_items(*plain)[0]);
      if (index % 4 == 1) item.proof[0] ^= 1;
      if (index % 4 == 2) item.authorization->signature[40] ^= 1;
      expected_flags.push_back(index % 4 == 0 || index % 4 == 3 ? 1 : 0);
    }
  }
  ~CheckDispatcherTest() override {
    runtime.stop();
    verifier_runtime.stop();
  }

  net::Address start_verifier() {
    verifier =
        Verifier::start({{"127.0.0.1"}, verifier_identity, {{consensus_key.get_public_key()}}, 2}, verifier_runtime)
            .value();
    return verifier->get_address();
  }

  // Starts a verifier that greets, and then passes each request to `on_request`.
  net::Address start_mock_verifier(const RequestHandler& on_request) {
    const auto on_accept = [this, on_request](const net::ConnectionPtr& accepted) {
      mock_connection = accepted;
      accepted->start({[on_request](ByteView frame) { on_request(decode<VerifyRequest>(frame).value()); },
                       [](const net::CloseCause& /*cause*/) {}});
      accepted->send(encode(VerifierGreeting{2}));
    };
    net::Loop& mock_loop = verifier_runtime.create_loop("mock", net::Priority::normal);
    mock_listener = mock_loop.get_network()
                        .listen({{"127.0.0.1"}, net::make_constant_source(verifier_identity)}, on_accept)
                        .value();
    return mock_listener->get_address();
  }

  void start_dispatcher(const std::vector<VerifierEndpoint>& verifiers) {
    dispatcher.emplace(loop, pool, runtime.get_clock(), identity, verifiers, proof_iteration_count);
  }

  void connect_dispatcher(const net::Address& address) {
    start_dispatcher({{address, verifier_identity.certificate.public_key}});
    const Instant deadline = runtime.get_clock().get_now() + timeout;
    while (dispatcher->get_connected_verifier_count() == 0) {
      if (runtime.get_clock().get_now() > deadline) throw std::runtime_error("the verifier did not connect");
      std::this_thread::sleep_for(1ms);
    }
  }

  Bytes check_items() {
    const auto flags = std::make_shared<std::promise<Bytes>>();
    std::future<Bytes> future = flags->get_future();
    loop.post([this, flags] {
      dispatcher->check_items(items, [flags](const Bytes& valid_flags) { flags->set_value(valid_flags); });
    });
    return future.wait_for(timeout) == std::future_status::ready ? future.get() : Bytes();
  }

  crypto::SeededRandom random{1};
  std::vector<crypto::VerificationItem> items;
  Bytes expected_flags;

  const net::TlsIdentity verifier_identity = net::make_tls_identity({2});
  net::SystemRuntime verifier_runtime;
  std::unique_ptr<Verifier> verifier;
  std::unique_ptr<net::Listener> mock_listener;
  net::ConnectionPtr mock_connection;

  net::SystemRuntime runtime;
  const crypto::SigningKey consensus_key = crypto::SigningKey::from_seed({1});
  const net::TlsIdentity identity =
      net::IdentityIssuer(runtime.get_clock(), random, verifier_scope, {consensus_key}).get_identity();
  net::Loop& loop = runtime.create_loop("dispatch", net::Priority::normal);
  CountingPool pool;
  std::optional<CheckDispatcher> dispatcher;
};

TEST_F(CheckDispatcherTest, LocalPoolFlagsBadProofsAndSignatures) {
  start_dispatcher({});
  EXPECT_EQ(check_items(), expected_flags);
}

TEST_F(CheckDispatcherTest, SmallJobsShareTheTasksOfTheLocalPool) {
  start_dispatcher({});
  const auto flags = std::make_shared<Bytes>();
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> future = done->get_future();
  loop.post([=, this] {
    for (const crypto::VerificationItem& item : items) {
      dispatcher->check_items({item}, [=, this](const Bytes& valid_flags) {
        flags->push_back(valid_flags.at(0));
        if (flags->size() == items.size()) done->set_value();
      });
    }
  });
  ASSERT_EQ(future.wait_for(timeout), std::future_status::ready);
  EXPECT_EQ(*flags, expected_flags);
  EXPECT_EQ(pool.task_count, 3);
}

TEST_F(CheckDispatcherTest, VerifierFlagsBadProofsAndSignatures) {
  connect_dispatcher(start_verifier());
  // On a loaded machine a reply can miss its timeout, and the local pool then repeats the check.
  const Instant deadline = runtime.get_clock().get_now() + timeout;
  do {
    pool.task_count = 0;
    ASSERT_EQ(check_items(), expected_flags);
  } while (pool.task_count > 0 && runtime.get_clock().get_now() < deadline);
  EXPECT_EQ(pool.task_count, 0);
}

TEST_F(CheckDispatcherTest, VerifierThatDiesWithARequestCostsOnlyTime) {
  connect_dispatcher(start_mock_verifier([this](const VerifyRequest& /*request*/) { mock_connection = nullptr; }));
  EXPECT_EQ(check_items(), expected_flags);
  EXPECT_GT(pool.task_count, 0);
}

TEST_F(CheckDispatcherTest, VerifierThatNeverRepliesCostsOnlyTime) {
  connect_dispatcher(start_mock_verifier([](const VerifyRequest& /*request*/) {}));
  EXPECT_EQ(check_items(), expected_flags);
  EXPECT_GT(pool.task_count, 0);
}

TEST_F(CheckDispatcherTest, ReplyWithTheWrongFlagCountIsNotUsed) {
  connect_dispatcher(start_mock_verifier([this](const VerifyRequest& request) {
    mock_connection->send(encode(VerifyReply{request.request_id, Bytes(request.items.size() + 1, 1)}));
  }));
  EXPECT_EQ(check_items(), expected_flags);
}

// Advances by an hour between the start and the end of every check.
class PausingClock final : public Clock {
 public:
  Instant get_now() const override { return Instant(3600s * ++read_count_); }
  uint64_t get_wall_time_ms() const override { return 0; }

 private:
  mutable std::atomic<int64_t> read_count_ = 0;
};

TEST_F(CheckDispatcherTest, CapacityEstimateSurvivesAPauseDuringACheck) {
  static const PausingClock clock;
  dispatcher.emplace(loop, pool, clock, identity, std::vector<VerifierEndpoint>(), proof_iteration_count);
  EXPECT_EQ(check_items(), expected_flags);
  // The estimate is published every 50 ms, so this task runs after the next publication.
  std::promise<double> estimate;
  loop.post_after(100ms, [&] { estimate.set_value(dispatcher->get_items_per_second()); });
  EXPECT_GT(estimate.get_future().get(), 1000);
}

}  // namespace
}  // namespace tuvalo::node
