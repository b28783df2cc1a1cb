// The unauthenticated read API that validators and observers share. It reads only the public parts of the stores, does
// its work on a pool with a bounded backlog, and puts the finalized height and its age in every reply. Thread-safe.
//
//   server handler:       if the path is not the node's own, api.handle_request(request, responder)
//   make_error_response:  api.make_error_response(status, cause)
#pragma once

#include <boost/json/fwd.hpp>

#include "api/host_shares.hpp"
#include "api/messages.hpp"
#include "net/http.hpp"
#include "protocol/genesis.hpp"
#include "storage/result_store.hpp"

namespace tuvalo::api {

// All of it outlives the PublicApi, which outlives the pool's tasks.
struct PublicApiSources {
  const protocol::Genesis& genesis;
  const storage::ResultStore& results;
  const storage::BatchLog& log;
  // Called from any thread. Its height must be readable in `results`, or become so on `store_runner`.
  std::function<ChainTip()> get_tip;
  WorkerPool& pool;
  std::vector<std::string> archive_urls{};  // named in replies to requests for pruned heights
  TaskRunner* store_runner = nullptr;       // a request for an absent height is answered again behind its tasks
};

// Converts to a JSON reply.
struct HttpError {
  unsigned status = 400;
  std::string cause;

  HttpError(unsigned error_status, std::string error_cause) : status(error_status), cause(std::move(error_cause)) {}
  // Implicit, for TUVALO_TRY. The cause names no path.
  HttpError(const storage::StorageError& error);
};
using HttpResult = Result<net::HttpResponse, HttpError>;

template <class T>
net::HttpResponse make_binary_response(const T& value) {
  return {200, "application/octet-stream", std::string(to_text(encode(value)))};
}

// Fails with status 400 if the parameter is malformed, or is absent and has no default.
[[nodiscard]] Result<uint64_t, HttpError> get_integer_parameter(const net::HttpRequest& request, std::string_view name,
                                                                std::optional<uint64_t> default_value = {});

class PublicApi {
 public:
  using Handler = std::function<HttpResult(const net::HttpRequest&)>;

  explicit PublicApi(PublicApiSources sources);

  // Adds an endpoint that runs on the pool. Call it before the first request. A query parameter outside
  // `parameter_names` gets status 400. A `path` that ends with a slash also takes every path below it.
  void add_route(std::string method, std::string path, std::vector<std::string> parameter_names, Handler handler);

  // Answers every request: an unknown path gets 404, and a full backlog 503.
  void handle_request(net::HttpRequest request, std::shared_ptr<net::HttpResponder> responder);
  // Answers on the calling thread.
  net::HttpResponse answer_request(const net::HttpRequest& request) const;

  // For an endpoint outside add_route() that takes no parameter. If `request` has one, it replies with status 400 and
  // returns true.
  bool refuse_parameters(const net::HttpRequest& request, net::HttpResponder& responder) const;

  // These add the finalized height and its age.
  net::HttpResponse make_json_response(boost::json::object body, unsigned status = 200) const;
  net::HttpResponse make_error_response(unsigned status, const std::string& cause) const;
  net::HttpResponse add_tip_headers(net::HttpResponse response) const;

 private:
  struct Route {
    std::string method;
    std::vector<std::string> parameter_names;
    Handler handler;
  };

  void post_request(net::HttpRequest request, std::shared_ptr<net::HttpResponder> responder, bool may_wait_for_store);
  HttpResult route_request(const net::HttpRequest& request) const;
  HttpResult get_block_json(const net::HttpRequest& request) const;
  // Adds an endpoint whose parameter "from" is a height.
  void add_height_route(std::string path, std::vector<std::string> parameter_names,
                        HttpResult (*serve)(const PublicApiSources&, const net::HttpRequest&));
  // Fails with status 410.
  Result<void, HttpError> check_not_pruned(protocol::Height height) const;

  PublicApiSources sources_;
  protocol::ChainId chain_id_;
  std::map<std::string, Route, std::less<>> routes_;  // by path
  HostShares pending_requests_;
};

}  // namespace tuvalo::api
