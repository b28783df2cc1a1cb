// A validator's two HTTP listeners: the public one, and the operator's, which takes prices and deposits.
#pragma once

#include "api/public_api.hpp"
#include "node/feed_health.hpp"
#include "node/metrics_cache.hpp"
#include "node/state_endpoints.hpp"
#include "node/validator.hpp"

namespace tuvalo::node {

// Destroy it after the pools have stopped.
class ValidatorHttp {
 public:
  // `validator` must have started. `state_pool` is separate, so that readers of history delay no feeder or vote.
  // The operator's listener appends the text of `format_host_metrics`, which is thread-safe, to the metrics.
  ValidatorHttp(
      const ValidatorConfig& config, Validator& validator, WorkerPool& pool, WorkerPool& state_pool,
      std::function<std::string()> format_host_metrics = [] { return std::string(); });

  [[nodiscard]] Result<> start();
  // Needs no start().
  void handle_public_request(net::HttpRequest request, const std::shared_ptr<net::HttpResponder>& responder);

 private:
  using Responder = std::shared_ptr<net::HttpResponder>;

  // Returns false for a request other than status, health and metrics.
  bool handle_monitoring_request(const net::HttpRequest& request, const Responder& responder, Audience audience);
  // Returns the refusal unless `headers` hold the token.
  std::optional<net::HttpResponse> check_operator_token(const net::HttpFields& headers) const;
  void handle_operator_request(const net::HttpRequest& request, const Responder& responder);
  net::HttpResponse make_status_response(bool is_health_check) const;

  const ValidatorConfig& config_;
  Validator& validator_;
  api::PublicApi api_;
  StateEndpoints state_endpoints_;
  std::function<std::string()> format_host_metrics_;
  FeedHealth feed_health_;
  MetricsCache public_metrics_{validator_, Audience::everyone};
  MetricsCache operator_metrics_{validator_, Audience::operator_only};
  std::unique_ptr<net::HttpServer> public_server_;
  std::unique_ptr<net::HttpServer> operator_server_;
};

}  // namespace tuvalo::node
