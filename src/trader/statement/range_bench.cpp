// Statements on chains of two ages. The older writes about 5 GB to the temporary directory.
#include <benchmark/benchmark.h>

#include "observer/observer_testing.hpp"
#include "statement/statement.hpp"

namespace tuvalo::statement {
namespace {

using storage::require_value;

constexpr uint64_t range_block_count = 10'000;
constexpr uint64_t epoch_blocks = 10'000;

// `maker` has two of each block's 32 outputs, and `dormant` one fill at the start.
struct AgedChain {
  explicit AgedChain(uint64_t block_count) {
    archive = require_value(observer::Archive::open({.data_directory = directory.get_path()}, chain.chain_id));
    for (uint64_t index = 0; index < block_count; ++index) {
      api::TestBlockContents contents{{&maker, index == 1 ? &dormant : &maker}, 30, {}, index % epoch_blocks == 0};
      if (index == 0) contents.filled_accounts.clear();
      const auto [result, batches, epoch_proof] = chain.produce_block(contents);
      require_value(archive->append_result({result, api::build_output_tree(result.outputs)}, {}, pool));
      if (epoch_proof) require_value(archive->get_results().put_epoch_proof(*epoch_proof));
      if (index % epoch_blocks == 0) require_value(archive->sync());
    }
  }

  storage::TemporaryDirectory directory;
  InlinePool pool;
  api::SyntheticChain chain;
  api::TestAccount maker{1};
  api::TestAccount dormant{2};
  std::unique_ptr<observer::Archive> archive;
};

template <uint64_t BlockCount>
AgedChain& get_chain() {
  static AgedChain chain(BlockCount);
  return chain;
}

// The observer runs on the same thread, so its time counts.
void read_statement(benchmark::State& state) {
  const auto [block_count, is_maker, has_range] = std::tuple(state.range(0), state.range(1), state.range(2));
  AgedChain& aged = block_count == 50'000 ? get_chain<50'000>() : get_chain<500'000>();
  api::PublicApi api({aged.chain.genesis, aged.archive->get_results(), aged.archive->get_log(),
                      [] { return api::ChainTip{}; }, aged.pool});
  observer::add_index_routes(api, *aged.archive, aged.pool);
  api::ApiClient client = api::connect_directly(api);
  const auto get_time_ms = [&](uint64_t height) {
    return static_cast<int64_t>(
        require_value(aged.archive->get_results().get_certificate(protocol::Height(height))).header.time_ms);
  };
  const uint64_t last_height = block_count - epoch_blocks / 2;
  const TimeRange range = has_range != 0
                              ? TimeRange{get_time_ms(last_height - range_block_count + 1), get_time_ms(last_height)}
                              : TimeRange();
  for ([[maybe_unused]] const auto iteration : state) {
    uint64_t row_count = 0;
    require_value(stream_range((is_maker != 0 ? aged.maker : aged.dormant).keys.viewer_key, client, {}, range,
                               {.proves_completeness = true}, [&](const auto&...) { ++row_count; }));
    state.counters["rows"] = static_cast<double>(row_count);
  }
}

void add_cases(benchmark::internal::Benchmark* benchmark) {
  for (const int64_t block_count : {50'000, 500'000}) {
    for (const int64_t has_range : {1, 0})
      benchmark->Args({block_count, 1, has_range})->Args({block_count, 0, has_range});
  }
}
BENCHMARK(read_statement)
    ->ArgNames({"blocks", "maker", "range"})
    ->Apply(add_cases)
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace tuvalo::statement
