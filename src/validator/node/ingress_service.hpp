// Connects the ingress, on its own loop, to the rest of the validator.
#pragma once

#include "ingress/ingress.hpp"
#include "node/validator_context.hpp"

namespace tuvalo::node {

class IngressService final : private ingress::Backend {
 public:
  // They run on the core loop.
  struct Handlers {
    std::function<void(ingress::BatchToken, protocol::BatchBody, const protocol::BodyDigest&)> on_batch;
    std::function<void(promises::PromisedOrders)> on_promised;
  };

  IngressService(ValidatorContext& context, net::Loop& loop, Handlers handlers)
      : context_(context), loop_(loop), handlers_(std::move(handlers)) {}

  [[nodiscard]] Result<> start(WorkerPool& login_pool, size_t validator_count);
  // Gives the ingress every account's collateral. Call it whenever the state has been replaced.
  void load_collateral();
  void load_stream_gaps();

  // Calls `function` with the ingress, on its loop.
  template <class Function>
  void post(Function function) {
    loop_.post([this, function = std::move(function)] { function(*ingress_); });
  }

 private:
  void submit_batch(ingress::BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest) override;
  void track_promises(promises::PromisedOrders promised) override;
  void add_certificate(const protocol::ResultCertificate& certificate) override;
  void read_trade_key_expiries(std::vector<ingress::TradeKeyQuery> queries,
                               ingress::ReadHandler<std::optional<ingress::TradeKeyExpiries>> on_read) override;
  void read_update_heights(std::vector<protocol::AccountId> accounts, protocol::Height height,
                           ingress::ReadHandler<std::vector<std::optional<protocol::Height>>> on_read) override;
  void read_updates(const protocol::AccountId& account, protocol::Height after, size_t max_count,
                    ingress::ReadHandler<ingress::UpdatesResult> on_read) override;

  void read_state(std::function<void(const execution::State*)> read);

  ValidatorContext& context_;
  net::Loop& loop_;
  Handlers handlers_;
  std::shared_ptr<ingress::Ingress> ingress_;
};

}  // namespace tuvalo::node
