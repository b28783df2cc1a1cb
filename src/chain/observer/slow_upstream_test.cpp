// The follower over real connections, whose replies take longer than its timeouts.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <future>
#include <sstream>

#include "net/paced_server_testing.hpp"
#include "observer/observer_testing.hpp"

namespace tuvalo::observer {
namespace {

class SlowUpstreamTest : public testing::Test {
 protected:
  SlowUpstreamTest() {
    for (int index = 0; index < 20; ++index) chain.add_block({.dummy_count = 50, .bodies = {chain.make_body(40)}});
  }

  api::ApiClient connect_upstream(size_t bytes_per_second) {
    const auto answer = [this](const std::string& target) {
      const std::lock_guard lock(mutex_);
      return chain.api.answer_request(api::make_request("GET", target, {}));
    };
    return api::ApiClient(servers_.emplace_back(bytes_per_second, answer).get_url());
  }

  bool follow_chain(std::vector<api::ApiClient> upstreams) {
    TestObserver observer(chain.genesis, std::move(upstreams), {.verifies_proofs = true, .upstream_timeout = 200ms});
    const auto get_now = [] {
      return Instant(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
    };
    for (const Instant deadline = get_now() + 100s; observer.get_height() < chain.get_height() && get_now() < deadline;)
      std::this_thread::sleep_for(require_value(observer.follower->poll_upstream(get_now())));
    return observer.get_height() == chain.get_height();
  }

  api::ServedChain chain;

 private:
  std::mutex mutex_;
  std::list<net::PacedServer> servers_;
};

TEST_F(SlowUpstreamTest, CatchesUpAlthoughResultsBodiesAndWitnessesEachOutlastTheTimeout) {
  EXPECT_TRUE(follow_chain({connect_upstream(300'000)}));
}

TEST_F(SlowUpstreamTest, ALaggingUpstreamDoesNotShortenTheTimeOfASlowOne) {
  const api::ServedChain lagging_chain;
  EXPECT_TRUE(follow_chain({connect_upstream(300'000), api::connect_directly(lagging_chain.api)}));
}

// Its reply would take over 100 s.
TEST_F(SlowUpstreamTest, LeavesAnUpstreamThatDripsBytes) {
  EXPECT_TRUE(follow_chain({connect_upstream(1'000), connect_upstream(SIZE_MAX)}));
}

TEST_F(SlowUpstreamTest, PausedUpstreamCostsOneShortTimeout) {
  std::atomic<bool> is_paused = false;
  std::atomic<int> unanswered_count = 0;
  std::promise<void> resumption;
  const net::PacedServer server(SIZE_MAX, [&, resumed = resumption.get_future().share()](const std::string& target) {
    if (!is_paused) return chain.api.answer_request(api::make_request("GET", target, {}));
    ++unanswered_count;
    resumed.wait();
    return net::HttpResponse{504};
  });
  TestObserver observer(chain, {.upstream_timeout = 12s});
  Follower follower(observer.config, require_value(protocol::create_genesis_committee(chain.genesis)),
                    {api::ApiClient(server.get_url()), api::connect_directly(chain.api)}, *observer.archive,
                    *observer.follower_pool,
                    [&](const std::string& /*url*/) { return api::connect_directly(chain.api); });
  EXPECT_TRUE(follower.poll_upstream(Instant(1s)));
  is_paused = true;
  chain.add_block({});
  std::ostringstream log;
  const auto sinks =
      std::exchange(spdlog::default_logger()->sinks(), {std::make_shared<spdlog::sinks::ostream_sink_mt>(log)});
  for (const Instant now : {Instant(2s), Instant(3s)}) EXPECT_TRUE(follower.poll_upstream(now));
  spdlog::default_logger()->sinks() = sinks;
  resumption.set_value();
  EXPECT_EQ(observer.get_height(), chain.get_height());
  EXPECT_EQ(unanswered_count, 1);
  EXPECT_THAT(log.str(), testing::HasSubstr("timeout after 2000 ms"));
}

}  // namespace
}  // namespace tuvalo::observer
