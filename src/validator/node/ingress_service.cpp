#include "node/ingress_service.hpp"

namespace tuvalo::node {

using protocol::ReadFailure;

namespace {

// A leader gets every batch of every lane at once. This keeps it under 7,000 packets a second
// (journal/decisions/dissemination.md).
Duration choose_batch_interval(const ValidatorConfig& config, size_t validator_count) {
  constexpr Duration interval_per_validator = 150us;
  if (config.batch_interval > 0us) return config.batch_interval;
  return std::max<Duration>(1ms, interval_per_validator * static_cast<int64_t>(validator_count));
}

}  // namespace

Result<> IngressService::start(WorkerPool& login_pool, size_t validator_count) {
  const ValidatorConfig& config = context_.config;
  ingress::Options options{config.listen.client, choose_batch_interval(config, validator_count)};
  options.max_connection_count = std::min(options.max_connection_count, config.max_trader_file_count);
  ingress_ = TUVALO_TRY(ingress::start_ingress(
      options, {loop_, context_.clock, login_pool, *this, std::make_shared<protocol::Genesis>(config.genesis),
                config.consensus_keys, context_.issuer}));
  return {};
}

void IngressService::submit_batch(ingress::BatchToken token, protocol::BatchBody body,
                                  const protocol::BodyDigest& digest) {
  context_.core.post(
      [this, token, body = std::move(body), digest]() mutable { handlers_.on_batch(token, std::move(body), digest); });
}

void IngressService::track_promises(promises::PromisedOrders promised) {
  context_.core.post([this, promised = std::move(promised)]() mutable { handlers_.on_promised(std::move(promised)); });
}

void IngressService::add_certificate(const protocol::ResultCertificate& certificate) {
  // A certificate proves itself, so the ledger ignores its sender.
  context_.core.post([this, certificate] { context_.ledger.on_message({}, catch_up::CertificateReply{certificate}); });
}

void IngressService::read_state(std::function<void(const execution::State*)> read) {
  context_.core.post(
      [this, read = std::move(read)]() mutable { context_.ledger.read_certified_state(std::move(read)); });
}

void IngressService::load_collateral() {
  context_.ledger.read_certified_state([this](const execution::State* state) {
    if (state == nullptr) return;
    post([height = state->get_height(), accounts = state->list_funded_accounts()](ingress::Ingress& ingress) {
      ingress.load_collateral(height, accounts);
    });
  });
}

void IngressService::load_stream_gaps() {
  context_.ledger.read_certified_state([this](const execution::State* state) {
    if (state == nullptr) return;
    post([height = state->get_height(), gaps = state->list_stream_gaps()](ingress::Ingress& ingress) {
      ingress.load_stream_gaps(height, gaps);
    });
  });
}

void IngressService::read_trade_key_expiries(std::vector<ingress::TradeKeyQuery> queries,
                                             ingress::ReadHandler<std::optional<ingress::TradeKeyExpiries>> on_read) {
  read_state([queries = std::move(queries), on_read = std::move(on_read)](const execution::State* state) {
    if (state == nullptr) return on_read(std::nullopt);
    ingress::TradeKeyExpiries keys{state->get_height()};
    keys.keys.reserve(queries.size());
    for (const auto& [account, key] : queries) keys.keys.push_back(state->find_authorized_key(account, key));
    on_read(std::move(keys));
  });
}

void IngressService::read_update_heights(std::vector<protocol::AccountId> accounts, protocol::Height height,
                                         ingress::ReadHandler<std::vector<std::optional<protocol::Height>>> on_read) {
  context_.core.post([this, accounts = std::move(accounts), height, on_read = std::move(on_read)]() mutable {
    context_.ledger.read_update_heights(std::move(accounts), height, std::move(on_read));
  });
}

void IngressService::read_updates(const protocol::AccountId& account, protocol::Height after, size_t max_count,
                                  ingress::ReadHandler<ingress::UpdatesResult> on_read) {
  auto on_stored = [on_read = std::move(on_read)](ledger::UpdatesPage stored) {
    if (!stored && stored.error() == ledger::UpdatesFailure::busy) return on_read(std::nullopt);
    if (!stored) return on_read(tl::unexpected(ReadFailure::unavailable));
    std::vector<ingress::CertifiedUpdate> updates;
    for (auto& [certificate, update] : *stored) updates.push_back({std::move(certificate), std::move(update)});
    on_read(std::move(updates));
  };
  context_.core.post([=, this] { context_.ledger.read_updates(account, after, max_count, on_stored); });
}

}  // namespace tuvalo::node
