// Assigns one shard's traders to SDK clients, and the clients to threads. Each of the 50 busiest traders of the whole
// run has a client of its own, and brokers carry the others. By default all shards together have at least 14 brokers.
#pragma once

#include <span>

#include "load/options.hpp"

namespace tuvalo::load {

struct PlannedClient {
  std::vector<uint32_t> traders;
  uint64_t action_count = 0;
  bool is_light = false;  // It keeps one connection, instead of one to every validator.
  size_t thread_index = 0;
};

// `action_counts` has an element for each trader of every shard. The busiest client comes first. Direct clients get the
// first `thread_count` threads and light ones as many again, since a maker shares its thread with no small trader.
std::vector<PlannedClient> plan_clients(const Options& options, std::span<const uint64_t> action_counts,
                                        size_t thread_count);
// At least 1.
size_t count_threads(std::span<const PlannedClient> clients);

}  // namespace tuvalo::load
