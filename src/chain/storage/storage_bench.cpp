// These use the disk of the temporary directory.
#include <benchmark/benchmark.h>

#include <thread>

#include "storage/safety_file.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

using SteadyClock = std::chrono::steady_clock;

// Appends 10,000 batches a second, and times each sync from the arrival of the block's last batch.
void sync_batch_log(benchmark::State& state) {
  const TemporaryDirectory directory;
  const auto log = require_value(BatchLog::open(get_posix_file_system(), {directory.get_path(), 512 << 20}, {})).log;
  const auto batch = std::make_shared<protocol::Batch>(*make_test_batch(0, 1, state.range(0)));
  std::vector<double> waits_ms;
  auto arrival = SteadyClock::now();
  for ([[maybe_unused]] const auto iteration : state) {
    for (int index = 0; index < 500; ++index) {
      if (index % 10 == 0) std::this_thread::sleep_until(arrival += std::chrono::milliseconds(1));
      batch->header.hash = crypto::hash_encoded("test/batch", ++batch->header.sequence);
      require_value(append_batch(*log, batch));
    }
    require_value(log->sync());
    waits_ms.push_back(std::chrono::duration<double, std::milli>(SteadyClock::now() - arrival).count());
    log->release(*make_test_block(batch->header.sequence));
    require_value(log->prune(protocol::Height(batch->header.sequence)));
  }
  std::ranges::sort(waits_ms);
  state.counters["p50_ms"] = waits_ms[waits_ms.size() / 2];
  state.counters["p99_ms"] = waits_ms[waits_ms.size() * 99 / 100];
}
BENCHMARK(sync_batch_log)->Arg(2)->Arg(40)->Iterations(200)->UseRealTime()->Unit(benchmark::kMillisecond);

void write_safety_record(benchmark::State& state) {
  const TemporaryDirectory directory;
  const Bytes record(state.range(0), 1);
  SafetyFile file = require_value(SafetyFile::create(get_posix_file_system(), directory.get_path() / "safety", record));
  for ([[maybe_unused]] const auto iteration : state) require_value(file.write(record));
}
BENCHMARK(write_safety_record)->Arg(6000)->Arg(64000)->UseRealTime()->Unit(benchmark::kMicrosecond);

void read_account_update(benchmark::State& state) {
  const TemporaryDirectory directory;
  const auto store = require_value(ResultStore::open(get_posix_file_system(), {directory.get_path(), make_test_key()}));
  const std::vector<StoredUpdate> updates = make_test_updates(1, state.range(0), 1000);
  require_value(store->put_updates(protocol::Height(1), updates));
  for ([[maybe_unused]] const auto iteration : state) {
    require_value(store->get_update(protocol::Height(1), updates.back().account_id));
  }
}
BENCHMARK(read_account_update)->Arg(100)->Arg(5000)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace tuvalo::storage
