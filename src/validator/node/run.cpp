#include "node/run.hpp"

#include <spdlog/spdlog.h>

#include <csignal>

#include "api/api_client.hpp"
#include "catch_up/messages.hpp"
#include "net/system_runtime.hpp"
#include "node/consensus_service.hpp"
#include "node/validator_http.hpp"

namespace tuvalo::node {

constexpr size_t read_thread_count = 2;

namespace {

constexpr Duration bootstrap_interval = 250ms;
constexpr Duration bootstrap_timeout = 2s;

// Peers admit only the keys that they know, so a validator cannot ask them for the epoch proofs that name those keys.
void bootstrap_until_shutdown(Validator& validator, const std::string& url, net::ShutdownSignal& shutdown) {
  api::ApiClient client(url, bootstrap_timeout);
  bool has_failed = false;
  while (!shutdown.wait_for(bootstrap_interval)) {
    const ValidatorStatus status = validator.get_status();
    if (status.state == protocol::ChainState::live) continue;
    auto proofs = client.get_epoch_proofs(status.newest_known_epoch + 1, catch_up::max_epoch_proof_count);
    if (!proofs && !has_failed) spdlog::warn("cannot read bootstrap_url {}: {}", url, proofs.error().message);
    has_failed = !proofs;
    if (proofs && !proofs->empty()) validator.add_epoch_proofs(std::move(*proofs));
  }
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
  const auto validator =
      create_validator(config, {runtime, storage::get_posix_file_system(), crypto::get_system_random(), fail});
  std::optional<ValidatorHttp> http;
  validator->start()
      .and_then([&] {
        return http.emplace(config, *validator, runtime.create_pool("reads", read_thread_count, net::Priority::normal))
            .start();
      })
      .map_error(fail);
  if (config.bootstrap_url) bootstrap_until_shutdown(*validator, *config.bootstrap_url, shutdown);
  shutdown.wait();
  spdlog::info("stopping");
  runtime.stop();
  return outcome;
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
