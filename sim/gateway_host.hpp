// The production gateway of one account on a simulated host, without its HTTP server, and the faults of that host.
#pragma once

#include "gateway/database_testing.hpp"
#include "gateway/market_data_service.hpp"
#include "gateway/router.hpp"
#include "sim/cluster.hpp"

namespace tuvalo::sim {

using GatewayResult = gateway::ApiResult<boost::json::value>;

// Everything that a gateway stores.
struct GatewayDisk {
  std::unique_ptr<storage::MemoryFileSystem> files = std::make_unique<storage::MemoryFileSystem>();
  std::shared_ptr<gateway::MemoryDatabase> database = std::make_shared<gateway::MemoryDatabase>();

  GatewayDisk copy() const { return {files->copy_disk(), std::make_shared<gateway::MemoryDatabase>(*database)}; }
};

// Calls `on_update` for each of the account's updates above `after_height`, up to the executed height.
void visit_updates(const Checker& checker, const protocol::AccountId& account, protocol::Height after_height,
                   const std::function<void(const protocol::ResultHeader&, const protocol::AccountUpdate&)>& on_update);

class GatewayHost {
 public:
  // The host must be destroyed before the cluster.
  GatewayHost(Cluster& cluster, HostId host, crypto::TraderKeys keys, gateway::RowLimits row_limits);
  ~GatewayHost();

  void start();
  // Each does nothing to a stopped gateway. Its waiting requests get no reply.
  void stop_cleanly();
  void kill();
  void cut_power();

  bool is_running() const { return run_ != nullptr; }
  const gateway::OrderStore& get_store() const;
  // `route_name` is as in Router::find_route(). A stopped gateway never calls `on_reply`.
  void send_request(std::string_view route_name, net::HttpFields fields,
                    std::function<void(const GatewayResult&)> on_reply);

  GatewayDisk disk;  // Replace it only while the gateway is stopped.
  MachineConditions conditions;
  Duration archive_delay{};  // Before each write of the archive and each compaction.
  bool is_observer_reachable = true;
  size_t gap_request_count = 0;  // Of the requests that arrived while the gateway lacked the updates of an outage.

 private:
  struct Run;

  // Stands in for an observer, with the notes of the checker's record.
  Result<> update_statement(statement::Statement& current, const statement::UpdateOptions& options) const;

  Cluster& cluster_;
  HostId host_;
  crypto::TraderKeys keys_;
  gateway::RowLimits row_limits_;
  std::unique_ptr<Run> run_;
};

}  // namespace tuvalo::sim
