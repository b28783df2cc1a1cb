// The largest case writes about 11 GB to the temporary directory.
#include <benchmark/benchmark.h>
#include <fcntl.h>

#include "crypto/curve.hpp"
#include "net/system_runtime.hpp"
#include "observer/observer_testing.hpp"
#include "statement/statement.hpp"

namespace tuvalo::statement {
namespace {

using storage::require_value;

constexpr size_t trade_count = 10'000;
// 150M outputs a day, at 20 blocks a second, are 87 a block.
constexpr size_t outputs_per_block = 100;
constexpr size_t epoch_blocks = 72'000;

// Every trade is in a block of its own, which is the most expensive case.
struct FilledArchive {
  explicit FilledArchive(size_t output_count) {
    archive = require_value(observer::Archive::open({.data_directory = directory.get_path()}, chain.chain_id));
    InlinePool pool;
    const size_t block_count = output_count / outputs_per_block;
    for (size_t index = 0; index <= block_count; ++index) {
      const size_t fill_count = index > 0 && index % (block_count / trade_count) == 0;
      const auto produced = chain.produce_block(
          {std::vector(fill_count, &account), outputs_per_block - fill_count, {}, index % epoch_blocks == 0});
      require_value(
          archive->append_result({produced.result, api::build_output_tree(produced.result.outputs)}, {}, pool));
      if (produced.epoch_proof) require_value(archive->get_results().put_epoch_proof(*produced.epoch_proof));
      if (index % 10'000 == 0) require_value(archive->sync());
    }
  }

  void visit_files(const std::function<void(const std::filesystem::directory_entry&)>& visit) const {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
      if (entry.is_regular_file()) visit(entry);
    }
  }

  storage::TemporaryDirectory directory;
  api::SyntheticChain chain;
  api::TestAccount account{1};
  std::unique_ptr<observer::Archive> archive;
};

// A static that is constructed after RocksDB's own is destroyed before them.
template <size_t OutputCount>
const FilledArchive& get_archive() {
  static const FilledArchive archive(OutputCount);
  return archive;
}

void evict_from_page_cache(const std::filesystem::directory_entry& entry) {
  const int descriptor = ::open(entry.path().c_str(), O_RDONLY);
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  ::close(descriptor);
}

void build_statement(benchmark::State& state) {
  const FilledArchive& filled = state.range(0) == 5'000'000 ? get_archive<5'000'000>() : get_archive<50'000'000>();
  net::SystemRuntime runtime;
  WorkerPool& pool = runtime.create_pool("requests", observer::ObserverConfig().thread_count, net::Priority::normal);
  api::PublicApi api({filled.chain.genesis, filled.archive->get_results(), filled.archive->get_log(),
                      [] { return api::ChainTip{}; }, pool});
  observer::add_index_routes(api, *filled.archive, pool);
  const auto server =
      require_value(net::start_http_server({{"127.0.0.1"}}, std::bind_front(&api::PublicApi::handle_request, &api)));
  api::ApiClient client("http://" + net::to_string(server->get_address()), 60s);
  if (state.range(2) == 1) filled.visit_files(evict_from_page_cache);
  for ([[maybe_unused]] const auto iteration : state) {
    Statement statement;
    require_value(update_statement(statement, filled.account.keys.viewer_key, client,
                                   {.bucket_size = static_cast<uint32_t>(state.range(1)), .trusts_observer = true}));
    if (!std::ranges::equal(statement.entries, filled.account.notes, {}, &Entry::note))
      state.SkipWithError("wrong notes");
  }
  runtime.stop();
  std::error_code error;
  filled.visit_files([&](const auto& entry) {
    const uintmax_t size = entry.file_size(error);
    if (!error) state.counters["disk_bytes_per_output"] += static_cast<double>(size) / state.range(0);
  });
}
BENCHMARK(build_statement)
    ->ArgNames({"outputs", "bucket_size", "cold"})
    ->ArgsProduct({{5'000'000, 50'000'000}, {4, 1, 16}, {0}})
    ->Args({50'000'000, 4, 1})
    ->Iterations(1)
    ->Repetitions(3)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

// What an ERC-5564 scan pays for every output of the chain: a key exchange and a hash.
void exchange_key_per_output(benchmark::State& state) {
  const api::TestAccount account(1);
  const crypto::EpochPublicKeys keys = api::SyntheticChain::get_secret(protocol::Epoch(1)).derive_public_keys();
  for ([[maybe_unused]] const auto iteration : state) {
    benchmark::DoNotOptimize(crypto::compute_sha256(
        crypto::compute_shared_point(account.keys.viewer_key.secret, keys.stealth_key).value().bytes));
  }
}
BENCHMARK(exchange_key_per_output)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tuvalo::statement
