#include "load/check.hpp"

#include <thread>

#include "api/api_client.hpp"
#include "audit/audit.hpp"
#include "devnet/funding.hpp"
#include "load/upgrade_model.hpp"
#include "net/http.hpp"

namespace tuvalo::load {
namespace {

constexpr Duration request_timeout = 20s;
// A recorder soon asks again, so that it sees a node's first answers after a partition or a pause.
constexpr Duration recording_request_timeout = 2s;
constexpr Duration retry_delay = 50ms;
constexpr size_t connections_per_node = 6;

// Thread-safe.
class NodeConnections {
 public:
  NodeConnections(const std::string& url, Duration timeout) : timeout_(timeout) {
    for (Connection& connection : connections_)
      connection.client.emplace(url, net::HttpClientOptions{timeout, api::max_reply_bytes});
  }

  std::optional<std::string> fetch_body(const std::string& target) {
    Connection& connection = connections_[request_count_++ % connections_.size()];
    const std::lock_guard lock(connection.mutex);
    for (const auto deadline = std::chrono::steady_clock::now() + timeout_;; std::this_thread::sleep_for(retry_delay)) {
      Result<net::HttpResponse> response = connection.client->get(target);
      if (!response) throw audit::NodeError(response.error().message);
      if (response->status == 200) return std::move(response->body);
      if (response->status == 404) return std::nullopt;
      if ((response->status != 429 && response->status != 503) || std::chrono::steady_clock::now() > deadline)
        throw audit::NodeError(fmt::format("GET {} returned {}: {}", target, response->status, response->body));
    }
  }

 private:
  struct Connection {
    std::mutex mutex;
    std::optional<net::HttpClient> client;
  };

  Duration timeout_;
  std::array<Connection, connections_per_node> connections_;
  std::atomic<size_t> request_count_ = 0;
};

std::vector<audit::Node> list_nodes(const devnet::Devnet& devnet, Duration timeout) {
  std::vector<audit::Node> nodes;
  for (const devnet::Node& node : devnet.nodes) {
    if (node.role != devnet::Role::verifier)
      nodes.push_back({node.get_name(), make_http_fetcher(node.http_url, timeout)});
  }
  return nodes;
}

Result<> report_findings(const audit::Findings& findings, size_t node_count, std::ostream& output) {
  for (const std::string& note : findings.get_notes()) output << "note: " << note << '\n';
  for (const auto& [name, histogram] : findings.get_histograms()) {
    output << name << ", as value:count:";
    for (const auto& [value, count] : histogram) output << ' ' << value << ':' << count;
    output << '\n';
  }
  for (const auto& [name, count] : findings.get_counts()) output << name << '=' << count << ' ';
  output << '\n';
  if (findings.get_violation_count() > 0) {
    return make_error("{}\ncheck failed: {} violations", fmt::join(findings.get_messages(), "\n"),
                      findings.get_violation_count());
  }
  const uint64_t recomputed_count = findings.get_count("updates_recomputed");
  const uint64_t skipped_count = findings.get_count("updates_not_recomputed");
  if (findings.get_count("blocks_not_recomputed") > 0) {
    return make_error(
        "check inconclusive: a result differs from the recomputed one, which a missing input "
        "could explain (see the note). {} of {} account updates were recomputed. Name the history of every run "
        "with --history",
        recomputed_count, recomputed_count + skipped_count);
  }
  output << fmt::format(
      "check passed: {} certified blocks agree on {} of {} nodes; {} orders; {} of {} account updates recomputed\n",
      findings.get_count("blocks"), findings.get_count("nodes_compared"), node_count, findings.get_count("orders"),
      recomputed_count, recomputed_count);
  return {};
}

}  // namespace

audit::FetchFunction make_http_fetcher(const std::string& url, Duration timeout) {
  return std::bind_front(&NodeConnections::fetch_body, std::make_shared<NodeConnections>(url, timeout));
}

Result<> run_check(const CheckOptions& options, std::ostream& output, std::ostream& progress) {
  const devnet::Devnet devnet = TUVALO_TRY(devnet::open_devnet(options.devnet_directory));
  audit::AuditOptions inputs{.nodes = list_nodes(devnet, request_timeout),
                             .history_paths = options.history_paths,
                             .accounts = {devnet.header.trader_count, devnet.header.initial_balance.value},
                             .catch_up_timeout = std::chrono::seconds(options.catch_up_timeout_seconds),
                             .clock_tolerance_ms = options.clock_tolerance_ms,
                             .is_strict = options.is_strict,
                             .make_upgrade_model = make_upgrade_model};
  if (std::optional<devnet::RegistrationRecord> record = TUVALO_TRY(devnet::read_registration_record(devnet))) {
    inputs.accounts.registration_order = std::move(record->traders);
    inputs.accounts.registration_retry_count = record->retry_count;
  } else {
    inputs.accounts.missing_order_cause =
        fmt::format("the order of registration is unknown: copy {} from the host that ran `devnet fund`",
                    devnet::get_registration_path(devnet).string());
  }
  inputs.accounts.get_account_id = [&](uint32_t trader) { return devnet.derive_trader_keys(trader).get_account_id(); };
  audit::Findings findings;
  try {
    if (options.reads_path) inputs.reads = audit::load_read_log(*options.reads_path);
    if (options.answers_path) inputs.answers = audit::load_answers(*options.answers_path);
    audit::run_audit(inputs, findings, progress);
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
  return report_findings(findings, inputs.nodes.size(), output);
}

Result<> record_reads(const std::filesystem::path& devnet_directory, const std::filesystem::path& path) {
  const devnet::Devnet devnet = TUVALO_TRY(devnet::open_devnet(devnet_directory));
  try {
    audit::record_reads(list_nodes(devnet, recording_request_timeout), path);
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
  return {};
}

}  // namespace tuvalo::load
