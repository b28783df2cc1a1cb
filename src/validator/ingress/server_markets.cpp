#include "ingress/server.hpp"

namespace tuvalo::ingress {
namespace {

// Prices can change in every block, and 120 markets take 5 KB.
constexpr Duration min_push_interval = 100ms;

protocol::ProvenMarkets prove_markets(const ProvenBlock& block, bool has_parameters) {
  protocol::ProvenMarkets proven{block.certificate};
  for (const protocol::MarketView& market : block.proofs->get_markets()) {
    if (has_parameters) proven.parameters.push_back(market.parameters);
    proven.statuses.push_back(market.status);
  }
  return proven;
}

int64_t compute_reply_work(const ProvenBlock& block) { return read_work + 4 * std::ssize(block.proofs->get_markets()); }

}  // namespace

Server::Handled Server::handle(Session& session, const protocol::MarketsRequest& request) {
  protocol::MarketsReply reply{request.request_id};
  if (const ProvenBlock* block = recent_proofs_.find_last_block()) {
    session.work.take(work_quota, get_now(), compute_reply_work(*block));
    reply.markets = prove_markets(*block, true);
  }
  send(session, std::move(reply));
  return {};
}

Server::Handled Server::handle(Session& session, const protocol::MarketsSubscription& /*request*/) {
  if (!market_subscribers_.insert(session.id).second) return {};
  if (const ProvenBlock* block = recent_proofs_.find_last_block()) {
    session.work.take(work_quota, get_now(), compute_reply_work(*block));
    push_markets(session, *block);
  }
  return {};
}

void Server::track_markets(const ProvenBlock& block) {
  const protocol::Hash& hash = block.certificate.header.state_roots->markets_hash;
  if (std::exchange(markets_hash_, hash) == hash) return;
  const std::vector<protocol::MarketView>& markets = block.proofs->get_markets();
  if (!std::ranges::equal(markets, market_parameters_, {}, &protocol::MarketView::parameters)) {
    market_parameters_.clear();
    for (const protocol::MarketView& market : markets) market_parameters_.push_back(market.parameters);
    parameters_height_ = get_height();
  }
  markets_height_ = get_height();
  schedule_market_pushes();
}

void Server::schedule_market_pushes() {
  if (market_subscribers_.empty() || next_market_recipient_) return;
  set_timer(markets_deadline_, std::max(get_now(), market_push_time_ + min_push_interval),
            &Server::start_market_pushes);
}

void Server::start_market_pushes() {
  market_push_time_ = get_now();
  market_push_height_ = get_height();
  next_market_recipient_ = 0;
  push_next_markets();
}

void Server::push_next_markets() {
  auto id = market_subscribers_.lower_bound(*next_market_recipient_);
  const ProvenBlock* block = recent_proofs_.find_last_block();
  for (size_t count = 0; count < max_task_recipient_count && id != market_subscribers_.end(); ++count) {
    Session* session = sessions_.find(*id);
    id = session != nullptr ? std::next(id) : market_subscribers_.erase(id);
    if (session != nullptr && block != nullptr && session->markets_height < markets_height_)
      push_markets(*session, *block);
  }
  next_market_recipient_ = id != market_subscribers_.end() ? std::optional(*id) : std::nullopt;
  if (next_market_recipient_) return schedule(Duration::zero(), &Server::push_next_markets);
  if (market_push_height_ < markets_height_) schedule_market_pushes();
}

void Server::push_markets(Session& session, const ProvenBlock& block) {
  send(session, prove_markets(block, std::exchange(session.markets_height, get_height()) < parameters_height_));
}

}  // namespace tuvalo::ingress
