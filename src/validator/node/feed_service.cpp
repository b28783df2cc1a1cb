#include "node/feed_service.hpp"

#include <spdlog/spdlog.h>

#include "execution/version_reporter.hpp"
#include "util/assert.hpp"

namespace tuvalo::node {

FeedService::FeedService(ValidatorContext& context, const crypto::SigningKey& key,
                         std::function<void(Bytes record)> submit_record)
    : context_(context), submit_record_(std::move(submit_record)) {
  set_key(key);
}

void FeedService::set_key(const crypto::SigningKey& key) {
  if (key_ && key_->get_public_key() == key.get_public_key()) return;
  key_ = key;
  reporter_.emplace(context_.config.genesis.compute_chain_id(), key);
  attester_ = std::make_shared<execution::DepositAttester>(key, context_.random);
  next_repeat_time_ = {};
}

Result<> FeedService::set_prices(const std::vector<protocol::OraclePrice>& prices, bool is_held) {
  TUVALO_TRY(reporter_->set_prices(prices, context_.clock.get_now()));
  for (const protocol::OraclePrice& price : prices) {
    held_prices_.erase(price.market);
    if (is_held) held_prices_.emplace(price.market, price);
  }
  return {};
}

void FeedService::apply_deposit_request(execution::DepositRequest request, Validator::DepositHandler on_done) {
  context_.ledger.read_state([attester = attester_, request = std::move(request),
                              on_done = std::move(on_done)](const execution::State* state) {
    const auto status = attester->apply_request(request, state);
    if (!status) spdlog::warn("refused the operator's deposits: {}", status.error().message);
    if (status && !status->unverified_ids.empty()) {
      spdlog::warn("ignored {} deposits, from id {}, that protocol version 1 credited with unknown contents",
                   status->unverified_ids.size(), status->unverified_ids.front());
    }
    on_done(status);
  });
}

void FeedService::on_tick(Instant now, uint64_t chain_time_ms) {
  if (now >= next_repeat_time_) {
    next_repeat_time_ = now + execution::OracleReporter::max_price_age / 4;
    for (const auto& [market, price] : held_prices_) TUVALO_ASSERT(reporter_->set_prices({&price, 1}, now).has_value());
  }
  if (auto report = reporter_->poll_report(now, chain_time_ms)) submit_record_(std::move(*report));
}

void FeedService::on_block_executed() {
  context_.ledger.read_state([this, attester = attester_, keys = epoch_keys_,
                              key = *key_](const execution::State* state) {
    if (state == nullptr) return;
    for (const auto& record : {attester->poll_attestation(*state, keys), execution::poll_version_report(*state, key)}) {
      if (record) context_.core.post([this, bytes = *record] { submit_record_(bytes); });
    }
  });
}

void FeedService::export_metrics() const {
  context_.metrics.set_value("oracle_fed_markets", "Markets with a fresh price from this operator's feed",
                             reporter_->count_fresh_prices(context_.clock.get_now()));
}

}  // namespace tuvalo::node
