#include "load/client_plan.hpp"

#include <algorithm>
#include <numeric>

namespace tuvalo::load {
namespace {

constexpr size_t dedicated_client_count = 50;
constexpr size_t default_broker_count = 14;
// With more than this in all shards, they stand for small traders rather than for brokers.
constexpr size_t max_direct_broker_count = 256;

uint64_t find_max_rate(const std::vector<trace::RateStep>& schedule) {
  return std::ranges::max(schedule, {}, &trace::RateStep::actions_per_second).actions_per_second;
}

// A trace promises each trader's order of events, which only one stream keeps.
uint64_t count_trader_clients(const Options& options, uint64_t action_count, uint64_t total_action_count) {
  if (options.trace_path || options.connection_count > 0 || options.max_client_rate == 0 || action_count == 0) return 1;
  // The limit is a mean rate, whose own bursts reach three times as much.
  const uint64_t peak_rate = std::max(find_max_rate(options.rate_schedule),
                                      find_max_rate(add_bursts(options.rate_schedule, options.bursts)) / 3);
  return 1 + peak_rate * action_count / total_action_count / options.max_client_rate;
}

void assign_threads(std::vector<PlannedClient>& clients, size_t thread_count) {
  std::ranges::stable_sort(clients, std::greater(), &PlannedClient::action_count);
  std::vector<uint64_t> thread_loads(2 * thread_count);
  for (PlannedClient& client : clients) {
    const auto first = thread_loads.begin() + static_cast<ptrdiff_t>(client.is_light ? thread_count : 0);
    const auto least_loaded = std::min_element(first, first + static_cast<ptrdiff_t>(thread_count));
    *least_loaded += client.action_count + 1;
    client.thread_index = least_loaded - thread_loads.begin();
  }
}

}  // namespace

std::vector<PlannedClient> plan_clients(const Options& options, std::span<const uint64_t> action_counts,
                                        size_t thread_count) {
  std::vector<uint32_t> ranking(action_counts.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::stable_sort(ranking, std::greater(), [&](uint32_t trader) { return action_counts[trader]; });

  const bool has_fixed_count = options.connection_count > 0;
  const uint64_t total_action_count = std::reduce(action_counts.begin(), action_counts.end());
  std::vector<PlannedClient> clients;
  std::vector<uint32_t> other_traders;
  for (size_t rank = 0; rank < ranking.size(); ++rank) {
    const uint32_t trader = ranking[rank];
    if (trader % options.shard_count != options.shard_index) continue;
    if (rank < dedicated_client_count && (!has_fixed_count || clients.size() + 1 < options.connection_count)) {
      const size_t count =
          std::min(count_trader_clients(options, action_counts[trader], total_action_count), thread_count);
      clients.insert(clients.end(), count, {{trader}, action_counts[trader] / count});
    } else {
      other_traders.push_back(trader);
    }
  }

  const size_t requested_count = has_fixed_count
                                     ? options.connection_count - clients.size()
                                     : (default_broker_count + options.shard_count - 1) / options.shard_count;
  const size_t broker_count = std::min(requested_count, other_traders.size());
  const bool is_light = has_fixed_count && (broker_count == other_traders.size() ||
                                            broker_count * options.shard_count > max_direct_broker_count);
  for (size_t broker = 0; broker < broker_count; ++broker) {
    PlannedClient& client = clients.emplace_back(PlannedClient{.is_light = is_light});
    for (size_t index = broker; index < other_traders.size(); index += broker_count) {
      client.traders.push_back(other_traders[index]);
      client.action_count += action_counts[other_traders[index]];
    }
  }
  assign_threads(clients, thread_count);
  return clients;
}

size_t count_threads(std::span<const PlannedClient> clients) {
  return clients.empty() ? 1 : std::ranges::max(clients, {}, &PlannedClient::thread_index).thread_index + 1;
}

}  // namespace tuvalo::load
