#include "node/run.hpp"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <ranges>

#include "api/api_client.hpp"
#include "api/connection_limits.hpp"
#include "api/finality_time_file.hpp"
#include "ledger/history.hpp"
#include "net/system_runtime.hpp"
#include "node/consensus_service.hpp"
#include "node/history_keeper.hpp"
#include "node/validator_http.hpp"

namespace tuvalo::node {

constexpr size_t read_thread_count = 2;

namespace {

constexpr Duration bootstrap_interval = 250ms;
constexpr Duration bootstrap_timeout = 2s;
constexpr Duration max_backfill_idle_duration = 2s;

// An observer may hold the results that no validator does. Fetches a range that ends at `last_height`.
Result<> restore_history(Validator& validator, api::ApiClient& client, protocol::Height last_height) {
  if (TUVALO_TRY(client.get_results(last_height, 1, false)).empty()) return {};
  for (uint64_t count = std::min<uint64_t>(last_height.value, catch_up::max_history_height_count); count > 0;
       count /= 2) {
    const auto results = TUVALO_TRY(client.get_results(last_height - count + 1, count));
    if (results.size() < count) continue;
    Bytes encoding;
    for (const api::PublishedResult& result : std::views::reverse(results))
      Encoder(encoding).write(
          ledger::HeightHistory{result.block, result.certificate, {encode(result.public_result), result.outputs}});
    validator.add_history(last_height, std::move(encoding));
    break;
  }
  return {};
}

Result<> fetch_epoch_proofs(Validator& validator, api::ApiClient& client) {
  const protocol::Epoch first_epoch = validator.get_status().newest_known_epoch + 1;
  auto proofs = TUVALO_TRY(client.get_epoch_proofs(first_epoch, catch_up::max_epoch_proof_count));
  if (!proofs.empty()) validator.add_epoch_proofs(std::move(proofs));
  return {};
}

// Reads from the node at `bootstrap_url` what the validator's peers cannot supply.
class Bootstrapper {
 public:
  Bootstrapper(const std::string& url, net::ShutdownSignal& shutdown)
      : url_(url), client_(url, bootstrap_timeout, [&shutdown] { return shutdown.wait_for({}); }) {}

  void poll(Validator& validator, const ValidatorStatus& status) {
    if (status.state != protocol::ChainState::live) return log_failure(fetch_epoch_proofs(validator, client_));
    const bool has_progress = std::exchange(start_height_, status.history.start_height) != status.history.start_height;
    idle_duration_ = has_progress ? Duration() : idle_duration_ + bootstrap_interval;
    const bool awaits_peers = status.history.is_backfilling && idle_duration_ < max_backfill_idle_duration;
    if (!awaits_peers && start_height_ > validator.get_result_store().get_first_result_height())
      log_failure(restore_history(validator, client_, start_height_ - 1));
  }

 private:
  void log_failure(const Result<>& result) {
    if (!std::exchange(has_failed_, !result) && !result)
      spdlog::warn("cannot read bootstrap_url {}: {}", url_, result.error().message);
  }

  std::string url_;
  api::ApiClient client_;
  bool has_failed_ = false;
  protocol::Height start_height_;
  Duration idle_duration_{};
};

// A validator connects only to the keys that it knows, so it reads the epoch proofs that name later keys over HTTP.
void bootstrap_until_shutdown(Validator& validator, const std::optional<std::string>& url,
                              net::ShutdownSignal& shutdown) {
  std::optional<Bootstrapper> bootstrapper;
  if (url) bootstrapper.emplace(*url, shutdown);
  while (!shutdown.wait_for(bootstrap_interval)) {
    const ValidatorStatus status = validator.get_status();
    if (bootstrapper) bootstrapper->poll(validator, status);
    for (const std::string& address : validator.take_epoch_proof_sources()) {
      if (status.state == protocol::ChainState::live || shutdown.wait_for({})) break;
      api::ApiClient client("http://" + address);
      // Other members come next, so one that drips bytes gets no more time.
      client.set_timeouts(bootstrap_timeout, 2 * bootstrap_timeout);
      if (const Result<> fetched = fetch_epoch_proofs(validator, client); !fetched)
        spdlog::debug("cannot read epoch proofs from {}: {}", address, fetched.error().message);
    }
  }
}

// A disk image keeps the inode and the machine id, but not the boot id. If either is unknown, no location matches.
std::string read_location(const storage::Path& directory) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  struct stat status{};
  if (boot_id.empty() || stat(directory.c_str(), &status) != 0)
    return to_hex(crypto::get_system_random().generate_bytes<16>());
  return fmt::format("{} {} {}", boot_id, status.st_dev, status.st_ino);
}

}  // namespace

Result<> initialize_data_directory(storage::FileSystem& file_system, const storage::Path& data_directory) {
  const storage::Path path = get_safety_path(data_directory);
  if (!storage::has_error(storage::SafetyFile::open(file_system, path), storage::ErrorKind::missing)) {
    return make_error("data directory {} already has a safety record", data_directory.string());
  }
  TUVALO_TRY(storage::SafetyFile::create(file_system, path, consensus::make_genesis_safety_record()));
  return {};
}

Result<> run_validator(const ValidatorConfig& config) {
  // A write past the file size limit then fails like one to a full disk, with a message.
  std::signal(SIGXFSZ, SIG_IGN);
  net::ShutdownSignal shutdown;
  std::once_flag failure_flag;
  Result<> outcome;
  const auto fail = [&](const Error& error) {
    std::call_once(failure_flag, [&] { outcome = tl::unexpected(error); });
    shutdown.request_shutdown();
  };

  net::SystemRuntime runtime;
  ValidatorConfig limited_config = config;
  limited_config.max_trader_file_count = TUVALO_TRY(api::get_connection_limits()).trader_count;
  const auto validator = create_validator(
      std::move(limited_config),
      {runtime, storage::get_posix_file_system(), crypto::get_system_random(), fail, {}, {}, api::read_boot_id(), [&] {
         return read_location(config.data_directory);
       }});
  std::optional<HistoryKeeper> history_keeper;
  std::optional<ValidatorHttp> http;
  validator->start()
      .and_then([&] { return protocol::create_genesis_committee(config.genesis); })
      .and_then([&](const protocol::CommitteePtr& genesis_committee) {
        history_keeper.emplace(config, genesis_committee, *validator, runtime.get_clock());
        return http
            .emplace(config, *validator, runtime.create_pool("reads", read_thread_count, net::Priority::normal),
                     runtime.create_pool("reads", 1, net::Priority::normal),
                     [&] { return history_keeper->format_metrics(); })
            .start();
      })
      .map_error(fail);
  bootstrap_until_shutdown(*validator, config.bootstrap_url, shutdown);
  spdlog::info("stopping");
  runtime.stop();
  return outcome.and_then([&] { return validator->flush_stores(); });
}

Result<> run_verifier(const VerifierConfig& config) {
  net::ShutdownSignal shutdown;
  net::SystemRuntime runtime;
  const auto verifier = Verifier::start(config, runtime);
  if (verifier) {
    spdlog::info("verifying on {} with {} threads", to_string((*verifier)->get_address()), config.thread_count);
    shutdown.wait();
  }
  runtime.stop();
  if (!verifier) return tl::unexpected(verifier.error());
  return {};
}

}  // namespace tuvalo::node
