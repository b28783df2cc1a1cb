// The follower over real connections, whose replies take longer than its timeouts.
#include <gmock/gmock.h>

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

// Its reply would take over 100 s.
TEST_F(SlowUpstreamTest, LeavesAnUpstreamThatDripsBytes) {
  EXPECT_TRUE(follow_chain({connect_upstream(1'000), connect_upstream(SIZE_MAX)}));
}

}  // namespace
}  // namespace tuvalo::observer
