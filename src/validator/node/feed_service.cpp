#include "node/feed_service.hpp"

#include <spdlog/spdlog.h>

#include "execution/version_reporter.hpp"
#include "util/assert.hpp"

namespace tuvalo::node {

FeedService::FeedService(ValidatorContext& context, const crypto::SigningKey& key,
                         std::function<void(Bytes record)> submit_record)
    : context_(context),
      submit_record_(std::move(submit_record)),
      attester_(key, context.random),
      deposit_file_(context.file_system, context.config.data_directory, {context.config.storage_key, context.random}),
      disk_(context.runtime.create_loop("deposits", net::Priority::normal)) {
  set_key(key);
}

Result<> FeedService::load_deposits() {
  TUVALO_TRY(attester_.restore_queue(TUVALO_TRY(deposit_file_.read_queue())));
  poll_lost_queue();
  if (is_deposit_queue_lost_) spdlog::error("{}", lost_deposit_queue_message);
  return {};
}

void FeedService::poll_lost_queue() {
  is_deposit_queue_lost_ = deposit_file_.is_lost();
  if (is_deposit_queue_lost_) disk_.post_after(1s, [this] { poll_lost_queue(); });
}

void FeedService::set_key(const crypto::SigningKey& key) {
  if (key_ && key_->get_public_key() == key.get_public_key()) return;
  if (key_) context_.ledger.read_certified_state([this, key](const execution::State*) { attester_.set_key(key); });
  key_ = key;
  reporter_.emplace(context_.config.genesis.compute_chain_id(), key);
  next_repeat_time_ = {};
}

Result<> FeedService::set_prices(const std::vector<protocol::OraclePrice>& prices, bool is_held) {
  TUVALO_TRY(reporter_->set_prices(prices, context_.clock.get_now()));
  if (prices.empty()) held_prices_.clear();
  for (const protocol::OraclePrice& price : prices) {
    held_prices_.erase(price.market);
    if (is_held) held_prices_.emplace(price.market, price);
  }
  return {};
}

void FeedService::apply_deposit_request(execution::DepositRequest request, Validator::DepositHandler on_done) {
  context_.ledger.read_certified_state(
      [this, request = std::move(request), on_done = std::move(on_done)](const execution::State* state) {
        const auto status = attester_.apply_request(request, state);
        if (!status) spdlog::warn("refused the operator's deposits: {}", status.error().message);
        if (status && !status->unverified_ids.empty()) {
          spdlog::warn("ignored {} deposits, from id {}, that protocol version 1 credited with unknown contents",
                       status->unverified_ids.size(), status->unverified_ids.front());
        }
        if (!status || status->is_refused || (request.deposits.empty() && request.retracted_ids.empty()))
          return on_done(status);
        // The file keeps credited deposits until the next request. After a restart, the first poll discards them.
        disk_.post([this, status, on_done, queue = attester_.list_queue()] {
          const storage::StorageResult<> written = deposit_file_.write_queue(queue);
          written ? on_done(status) : context_.fail({written.error().message});
        });
      });
}

void FeedService::on_tick(Instant now, uint64_t chain_time_ms) {
  if (now >= next_repeat_time_) {
    next_repeat_time_ = now + execution::OracleReporter::max_price_age / 4;
    for (const auto& [market, price] : held_prices_) TUVALO_ASSERT(reporter_->set_prices({&price, 1}, now).has_value());
  }
  if (auto report = reporter_->poll_report(now, chain_time_ms)) submit_record_(std::move(*report));
}

void FeedService::on_block_certified() {
  context_.ledger.read_certified_state([this, keys = epoch_keys_, key = *key_](const execution::State* state) {
    if (state == nullptr) return;
    for (const auto& record : {attester_.poll_attestation(*state, keys), execution::poll_version_report(*state, key)}) {
      if (record) context_.core.post([this, bytes = *record] { submit_record_(bytes); });
    }
  });
}

void FeedService::export_metrics() const {
  context_.metrics.set_value("oracle_fed_markets", "Markets with a fresh price from this operator's feed",
                             reporter_->count_fresh_prices(context_.clock.get_now()));
}

}  // namespace tuvalo::node
