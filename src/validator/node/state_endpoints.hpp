// The public endpoints that need the live state: staking, markets and the submission of records. They are
// unauthenticated and run on the replica thread, so they share one read per height and take few records per height.
#pragma once

#include <mutex>

#include "api/public_api.hpp"
#include "node/validator.hpp"

namespace tuvalo::node {

// Thread-safe.
class StateEndpoints {
 public:
  using Responder = std::shared_ptr<net::HttpResponder>;

  StateEndpoints(Validator& validator, const api::PublicApi& api, WorkerPool& pool)
      : validator_(validator), api_(api), pool_(pool) {}

  // Returns false if the request is for none of these endpoints.
  bool handle_request(const net::HttpRequest& request, const Responder& responder);

 private:
  struct PublicState {
    execution::StakingView staking;
    std::vector<protocol::MarketView> markets;
    std::vector<protocol::OraclePrice> oracle_prices;
  };
  using PublicStatePtr = std::shared_ptr<const PublicState>;

  struct Reader {
    std::string path;
    Responder responder;
  };

  void read(Reader reader);
  void answer_waiting_readers(const PublicStatePtr& state);
  net::HttpResponse make_response(const std::string& path, const PublicStatePtr& state) const;
  net::HttpResponse poll_absence(const net::HttpRequest& request);
  void submit_record(const net::HttpRequest& request, const Responder& responder);

  Validator& validator_;
  const api::PublicApi& api_;
  WorkerPool& pool_;

  std::mutex mutex_;
  PublicStatePtr cached_state_;
  std::vector<Reader> waiting_readers_;
  protocol::Height record_height_;
  // Both count at `record_height_`. Refused records count only against their host.
  std::map<std::string, size_t> host_record_counts_;
  size_t accepted_record_count_ = 0;
};

}  // namespace tuvalo::node
