// An observer's archive, follower and API in a temporary directory, driven by the test's own thread.
#pragma once

#include "api/chain_testing.hpp"
#include "observer/observer.hpp"

namespace tuvalo::observer {

using storage::require_value;

class TestObserver {
 public:
  TestObserver(const protocol::Genesis& genesis, std::vector<api::ApiClient> upstreams, ObserverConfig settings = {})
      : config(std::move(settings)), upstreams_(std::move(upstreams)) {
    config.genesis = genesis;
    config.data_directory = directory_.get_path();
    restart();
  }
  explicit TestObserver(const api::ServedChain& chain, ObserverConfig settings = {})
      : TestObserver(chain.genesis, {api::connect_directly(chain.api)}, std::move(settings)) {}

  // Closes the archive without a sync, calls `while_stopped`, and opens it again.
  void restart(const Task& while_stopped = [] {}) {
    api.reset();
    repairer.reset();
    follower.reset();
    archive.reset();
    while_stopped();
    archive = require_value(Archive::open(config, config.genesis.compute_chain_id()));
    follower.emplace(config, require_value(protocol::create_genesis_committee(config.genesis)), upstreams_, *archive,
                     *follower_pool, Follower::ClientFactory(), segments::open_archives(config.archives));
    repairer.emplace(config, upstreams_, *archive, follower->get_counters());
    follower->on_incomplete_height = std::bind_front(&Repairer::add_incomplete_height, &*repairer);
    const auto get_tip = [this] { return api::ChainTip{get_height()}; };
    api.emplace(api::PublicApiSources{config.genesis, archive->get_results(), archive->get_log(), get_tip, pool_});
    add_index_routes(*api, *archive, pool_);
  }

  // Each poll also syncs and repairs, because a second passes between two.
  void poll_upstream(int poll_count = 4) {
    for (; poll_count > 0; --poll_count) {
      require_value(follower->poll_upstream(now_ += 1s));
      require_value(repairer->repair_next(now_));
    }
  }

  protocol::Height get_height() const { return archive->get_progress().last_block->height; }

 private:
  storage::TemporaryDirectory directory_;
  InlinePool pool_;

 public:
  WorkerPool* follower_pool = &pool_;  // a change applies from the next restart
  ObserverConfig config;
  std::unique_ptr<Archive> archive;
  std::optional<Follower> follower;
  std::optional<Repairer> repairer;
  std::optional<api::PublicApi> api;

 private:
  std::vector<api::ApiClient> upstreams_;
  Instant now_{};
};

}  // namespace tuvalo::observer
