#include "bridge/run.hpp"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <future>
#include <thread>

#include "bridge/endpoints.hpp"
#include "bridge/relayer.hpp"
#include "bridge/watcher.hpp"
#include "net/system_clock.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::bridge {
namespace {

constexpr Duration watch_interval = 100ms;
constexpr Duration relay_interval = 250ms;
constexpr Duration min_history_interval = 2s;
constexpr Duration history_interval_per_entry = 100us;
constexpr size_t max_request_body_bytes = 1024;

std::jthread start_polling(SharedState& shared, std::string activity, Duration interval,
                           std::function<Result<>()> poll) {
  return std::jthread(
      [&shared, activity = std::move(activity), interval, poll = std::move(poll)](const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        for (std::condition_variable_any stopped; !stop.stop_requested();) {
          shared.report_outcome(activity, poll());
          stopped.wait_for(lock, stop, interval, [] { return false; });
        }
      });
}

// Rewrites the file of the final history once it has changed. Another thread writes, because a disk that hangs must not
// stop the reader.
class HistoryWriter {
 public:
  explicit HistoryWriter(SharedState& shared) : shared_(shared) {}

  void store_history(const FinalHistory& history) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (history.block == stored_block_ || start_time < next_write_time_) return;
    if (write_.valid() && write_.wait_for(0s) != std::future_status::ready) return;
    stored_block_ = history.block;
    write_ = std::async(std::launch::async, [&shared = shared_, history] {
      shared.report_outcome("history", write_final_history(shared.config.data_directory, history));
    });
    // A large history takes long to copy and to write.
    const auto entry_count = static_cast<int64_t>(history.history.deposits.size() + history.history.payments.size());
    next_write_time_ = start_time + min_history_interval + entry_count * history_interval_per_entry;
  }

 private:
  SharedState& shared_;
  std::optional<evm::BlockId> stored_block_;
  TimePoint next_write_time_;
  std::future<void> write_;
};

Result<> poll_contract(SharedState& shared, ContractReader& reader, HistoryWriter& writer) {
  ContractStatePtr state = TUVALO_TRY(reader.poll_state());
  if (!state) return make_error("reading the contract's logs");
  std::unique_lock lock(shared.mutex);
  shared.latest_contract = std::move(state);
  lock.unlock();
  writer.store_history(reader.get_final_history());
  return {};
}

}  // namespace

Result<> check_files(const Config& config) {
  TUVALO_TRY(config.get_contract());
  TUVALO_TRY(read_consensus_keys(config));
  TUVALO_TRY(evm::AccountKey::read_file(config.evm_key_file));
  TUVALO_TRY(ValidatorClient::create(config));
  return {};
}

Result<> run_bridge(const Config& config) {
  net::ShutdownSignal shutdown;
  const evm::Address contract = TUVALO_TRY(config.get_contract());
  std::vector<crypto::SigningKey> consensus_keys = TUVALO_TRY(read_consensus_keys(config));
  const evm::AccountKey evm_key = TUVALO_TRY(evm::AccountKey::read_file(config.evm_key_file));
  WithdrawalLog log = TUVALO_TRY(WithdrawalLog::open(config.data_directory));
  SharedState shared{.config = config,
                     .consensus_keys = std::move(consensus_keys),
                     .evm_key = evm_key,
                     .observations = {.log = std::move(log)}};
  evm::RpcClient rpc(config.rpc_url);
  ContractReader reader(rpc, config.first_block, read_final_history(config.data_directory, contract));
  HistoryWriter writer(shared);
  Watcher watcher(shared, TUVALO_TRY(ValidatorClient::create(config)));
  Relayer relayer(shared);
  ClientLimiter limiter;
  const auto server = TUVALO_TRY(
      net::start_http_server({.address = config.listen, .max_body_bytes = max_request_body_bytes},
                             [&](const net::HttpRequest& request, const auto& responder) {
                               responder->reply(limiter.answer_request(shared, request, net::SystemClock().get_now()));
                             }));
  spdlog::info("bridging the contract {}, with gas from {}", evm::format_data(contract),
               evm::format_data(evm_key.get_address()));

  const std::array threads{
      start_polling(shared, "evm", config.poll_interval, [&] { return poll_contract(shared, reader, writer); }),
      start_polling(shared, "validator", watch_interval, [&] { return watcher.poll(); }),
      start_polling(shared, "verdict", watch_interval,
                    [&] {
                      watcher.update_verdict();
                      return Result<>();
                    }),
      start_polling(shared, "timers", watch_interval, [&] { return watcher.store_timers(); }),
      start_polling(shared, "relay", relay_interval, [&] { return relayer.poll(); })};
  shutdown.wait();
  return {};
}

}  // namespace tuvalo::bridge
