// Records a random chain with the libraries of release 0.5.0, against which alone it compiles:
//
//   record_chain OUTPUT_FILE SEED GENESIS_VERSION BLOCKS_PER_VERSION ORDERS_PER_BLOCK TRADER_COUNT
//
// With GENESIS_VERSION 1 the chain passes through versions 1, 2 and 3.
#include <fstream>
#include <random>

#include "execution/chain_testing.hpp"
#include "execution/parameter_changes.hpp"
#include "util/assert.hpp"

using namespace tuvalo;
using namespace tuvalo::execution;

namespace {

struct RecordedBlock {
  FullBlock block;
  Hash result_root;
  Hash state_hash;
  TUVALO_FIELDS(block, result_root, state_hash)
};

constexpr uint64_t operator_count = 7;

Genesis make_genesis() {
  Genesis genesis = make_test_genesis({10'000, 10'000, 10'000, 10'000, 4'000});
  genesis.parameters = {.epoch_blocks = 70,
                        .evidence_window_blocks = 60,
                        .unbonding_blocks = 90,
                        .governance_delay_blocks = 8,
                        .jail_after_blocks = 200,
                        .fee_payout_unit = to_usd(1),
                        .max_unfunded_account_count = 2};
  genesis.insurance_fund = to_usd(300);
  genesis.markets = {{.name = "BTCUSDC"}, {.name = "ETHUSDC"}, {.name = "SOLUSDC"}};
  genesis.markets[1].tiers = {{Money(), 200, 100}, {to_usd(20'000), 1'000, 500}};
  genesis.markets[1].insurance_budget = to_usd(100);
  for (MarketParameters& market : genesis.markets) {
    market.impact_notional = to_usd(500);
    market.liquidation_slice_notional = to_usd(5'000);
  }
  return genesis;
}

class Recorder {
 public:
  Recorder(uint64_t seed, ProtocolVersion version, uint64_t trader_count)
      : chain(make_genesis(), version), random_(seed) {
    // The constructor of ExecutedChain has run some blocks, which are replayed here to record their state hashes.
    State state = State::create(chain.genesis).value();
    for (size_t index = 0; index < chain.blocks.size(); ++index) {
      state.follow_block(open_block(chain.blocks[index], state.get_cursor(), chain.keys, chain.pool).value());
      record_block(chain.blocks[index], *chain.results[index], state);
    }
    for (uint64_t index = 0; index < trader_count; ++index) traders_.push_back(make_trader(index));
    last_ids_.resize(trader_count);
    sequences_.resize(trader_count);
    std::vector<Deposit> deposits;
    for (uint64_t index = 0; index < trader_count; ++index) {
      if (index % 12 != 11) deposits.push_back(make_deposit(index));
      if (index % 12 != 10) chain.submit_registration(traders_[index]);
    }
    for (uint64_t index = 0; index < operator_count; ++index)
      deposits.push_back({chain.next_deposit_id++, DepositTarget::operator_balance, get_id(index), to_usd(9'000)});
    chain.attest_by_all(deposits);
    run_block();
  }

  ProtocolVersion get_version() const { return chain.state.get_committee()->get_version(); }

  void run_random_block(uint64_t order_count) {
    if (stale_block_count_ > 0) --stale_block_count_;
    if (draw(60) == 0) stale_block_count_ = 4;
    chain.time_ms += stale_block_count_ > 0 ? 5'000 : pick<uint64_t>({0, 0, 0, 100, 1'000, 3'000});
    if (draw(45) == 0) chain.time_ms += 1'800'000, report_prices();
    if (stale_block_count_ == 0 && draw(3) == 0) move_prices();
    for (uint64_t count = draw(2 * order_count + 1); count > 0; --count) submit_action();
    if (draw(25) == 0) attest_deposits();
    if (draw(7) == 0) submit_operation();
    if (draw(14) == 0) submit_votes(draw_proposal(), pick<uint64_t>({1, 2, 7, 7, 7, 7}));
    if (draw(250) == 0) submit_evidence();
    if (draw(10) == 0 && !chain.orders.empty()) chain.verdict.invalid_indexes = {0};
    if (get_version() > 1 && draw(3) == 0) {
      for (size_t index = 0; index < chain.orders.size(); ++index)
        chain.arrival_ranks.carried.append(draw(5) == 0 ? deferred_rank : draw(get_version() > 2 ? 400 : 4));
    }
    run_block();
  }

  void submit_upgrade() {
    for (uint64_t index = 0; index < operator_count; ++index)
      chain.submit_record(VersionReport{chain.state.get_height(), 3}, make_consensus_key(index));
    submit_votes(UpgradeProtocol{3}, operator_count);
    run_block();
  }

  ExecutedChain chain;
  std::vector<RecordedBlock> blocks;
  std::map<std::string, uint64_t> counts;

 private:
  uint64_t draw(uint64_t count) { return random_() % count; }
  int64_t draw_signed(int64_t bound) { return static_cast<int64_t>(draw(2 * bound + 1)) - bound; }
  template <class T>
  T pick(std::initializer_list<T> values) {
    return values.begin()[draw(values.size())];
  }
  static AccountId get_id(uint64_t index) {
    return crypto::derive_account_id(make_operator_key(index).get_public_key());
  }
  MarketId draw_market() { return draw(50) == 0 ? 99 : pick<uint64_t>({0, 0, 1, 1, chain.prices.size() - 1}); }
  Price draw_price(MarketId market, int64_t range_bps) {
    const Price mark = market < chain.prices.size() ? chain.prices[market] : test_price;
    return Price(mark.value * (10'000 + draw_signed(range_bps)) / 10'000);
  }

  void record_block(FullBlock block, const BlockResult& result, const State& state) {
    for (VerifiedBatch& entry : block.batches) {
      const Batch& batch = *entry.batch;
      const BatchHeader header{batch.header.epoch, batch.header.lane, 1, {}, batch.body.compute_digest()};
      entry.batch = std::make_shared<Batch>(Batch{Hashed(header), {}, batch.body});
    }
    blocks.push_back({std::move(block), result.header.hash, crypto::compute_sha256(encode(state))});
    const auto count = [&](std::string_view name, uint64_t number = 1) {
      if (number > 0) counts[fmt::format("{} {}", state.get_committee()->get_version(), name)] += number;
    };
    count("blocks");
    count("funding_rates", result.public_result.funding_rates.size());
    count("market_changes", result.public_result.market_changes.size());
    for (const auto& change : result.public_result.market_states)
      count(fmt::format("state:{}", get_name(change.state)));
    for (const auto& event : result.public_result.staking_events)
      count(fmt::format("staking:{}", get_name(event.kind)));
    for (const AccountUpdate& update : result.updates.get_updates()) {
      count("outcomes", update.outcomes.size());
      for (const OrderOutcome& outcome : update.outcomes)
        if (outcome.refusal) count(fmt::format("refusal:{}", get_name(*outcome.refusal)));
      for (const TradingEvent& event : update.events) {
        if (const auto* fill = std::get_if<FillEvent>(&event)) count(fmt::format("fill:{}", get_name(fill->type)));
        if (const auto* cancel = std::get_if<OrderCancelledEvent>(&event))
          count(fmt::format("cancel:{}", get_name(cancel->reason)));
        count("triggered", std::holds_alternative<OrderTriggeredEvent>(event));
        count("funding", std::holds_alternative<FundingEvent>(event));
        count("write_off", std::holds_alternative<WriteOffEvent>(event));
      }
    }
  }

  void run_block() {
    chain.run_block();
    record_block(chain.blocks.back(), *chain.results.back(), chain.state);
    chain.prices.resize(chain.state.get_markets().size(), test_price);
    submitted_counts_.clear();
  }

  void report_prices() {
    for (const ValidatorInfo& member : chain.state.get_committee()->get_validators()) {
      if (!chain.absent.contains(member.index))
        chain.submit_record(OracleReport{chain.time_ms, chain.prices}, make_consensus_key(member.index));
    }
  }

  void move_prices() {
    const MarketId market = draw(chain.prices.size());
    const Price price = draw_price(market, pick<int64_t>({30, 30, 100, 300, 300, 800, 2'500}));
    chain.prices[market] = std::clamp(price, Price(500'000), Price(2'000'000));
    report_prices();
  }

  Deposit make_deposit(uint64_t index) {
    return {chain.next_deposit_id++, DepositTarget::account, traders_[index].get_account_id(),
            to_usd(index % 6 == 0 ? 200'000 : pick<int64_t>({30, 600, 600, 2'000}))};
  }

  void attest_deposits() {
    std::vector<Deposit> deposits;
    for (uint64_t count = 0; count < std::min<uint64_t>(traders_.size() / 2, 2'000); ++count)
      deposits.push_back(make_deposit(draw(traders_.size())));
    if (draw(2) == 0) deposits.push_back({chain.next_deposit_id++, DepositTarget::insurance_fund, {}, to_usd(500)});
    if (draw(4) > 0) return chain.attest_by_all(deposits);
    chain.attest(0, deposits);
    chain.attest(0, {Deposit{deposits[0].id}});
    chain.attest(1, deposits);
  }

  PlaceOrder draw_order(uint64_t index, MarketId market) {
    PlaceOrder order{
        .client_order_id = draw(30) == 0 ? pick<uint64_t>({1, last_ids_[index] + 2, random_()}) : ++last_ids_[index],
        .market = market,
        .side = pick({Side::buy, Side::sell}),
        .price = draw_price(market, pick<int64_t>({20, 60, 60, 60, 300, 1'300})),
        .size = Size(pick<int64_t>({1, 5, 20, 50, 100, 250})),
        .time_in_force = draw(3) > 0 ? TimeInForce::gtc : static_cast<TimeInForce>(draw(4)),
        .reduce_only = draw(12) == 0};
    if (draw(4) == 0) order.type = OrderType::market, order.price = {}, order.time_in_force = TimeInForce::ioc;
    if (draw(5) == 0) {
      order.trigger = pick({TriggerType::stop, TriggerType::take_profit});
      const bool is_above = (order.trigger == TriggerType::stop) == (order.side == Side::buy);
      order.trigger_price = draw_price(market, 0) + (is_above ? 1 : -1) * (draw_signed(15'000) + 13'000);
      order.reduce_only = draw(2) == 0;
      if (draw(5) == 0) order.size = {};
    }
    return order;
  }

  AccountOperation draw_operation(uint64_t index) {
    MarketId market = draw_market();
    ClientOrderId id = last_ids_[index] + 1 - draw(4);
    if (const auto view = chain.state.get_account_view(traders_[index].get_account_id());
        view && !view->open_orders.empty() && draw(5) > 0) {
      const PlaceOrder& order = view->open_orders[draw(view->open_orders.size())].order;
      id = order.client_order_id;
      market = order.market;
    }
    const auto scope = draw(2) == 0 ? std::optional(market) : std::nullopt;
    const PublicKey trade_key = make_role_key("test/trade-key", index).get_public_key();
    switch (draw(40)) {
      case 0:
      case 1:
        return CancelOrder{id, market};
      case 2:
      case 3:
        return ModifyOrder{id, market, draw_price(market, 80), Size(draw(60))};
      case 4:
        return AmendOrder{id, market, draw_price(market, 80), Size(draw(60))};
      case 5:
        return AmendOrder{id, market, {}, Size(draw(10))};
      case 6:
        return CancelAll{scope, static_cast<CancelScope>(draw(3))};
      case 7:
        return SetDeadManSwitch{scope, pick<uint32_t>({0, 50, 200, 3'000, 20'000})};
      case 8:
        return SetLeverage{draw_market(), pick<uint16_t>({2, 20, 20, 50, 50})};
      case 9:
        return SetMarginMode{draw_market(), pick({MarginMode::isolated, MarginMode::isolated, MarginMode::cross})};
      case 10:
        return TransferIsolatedMargin{draw_market(), to_usd(draw_signed(100))};
      case 11:
        return Withdraw{to_usd(pick<int64_t>({0, 20, 400})), {static_cast<uint8_t>(draw(4))}};
      case 12:
        return draw(4) > 0
                   ? AccountOperation(AuthorizeKey{trade_key, chain.time_ms + draw_signed(2'000'000) + 1'500'000})
                   : RevokeKey{trade_key};
      default:
        return draw_order(index, draw_market());
    }
  }

  void submit_action() {
    const uint64_t index = draw(traders_.size());
    const crypto::TraderKeys& trader = traders_[index];
    if (draw(100) == 0) return (void)chain.submit_registration(trader);
    if (draw(150) == 0 && !chain.orders.empty()) return chain.orders.push_back(chain.orders.back());
    AccountAction body{trader.get_account_id(), draw_operation(index)};
    if (draw(get_version() == 1 ? 80 : 4) == 0) {
      const uint64_t sequence = sequences_[index] += pick<uint64_t>({1, 1, 1, 2});
      const uint64_t sent = sequence > 1 && draw(8) == 0 ? sequence - 1 : sequence;
      body.stream = {7, sent, draw(5) == 0, static_cast<uint16_t>(draw(std::min<uint64_t>(sent, 3)))};
    }
    Action action{chain.get_expiry(), body};
    if (draw(100) == 0) action.expiry = pick<Expiry>({{action.expiry.height, 1}, {Height(1), UINT64_MAX}});
    crypto::ActionBytes bytes = encode_action(action);
    // A later version may give these padding bytes a meaning.
    const auto* trading = std::get_if<TradingAction>(&body.operation);
    if (draw(trading != nullptr && std::holds_alternative<SetDeadManSwitch>(*trading) ? 4 : 100) == 0)
      bytes[std::min(bytes.size() - 1, encode(action).size() - pick<size_t>({0, encode(body.stream).size()}))] = 1;
    const crypto::SigningKey key = draw(25) == 0 ? make_role_key("test/trade-key", index) : trader.account_key;
    chain.submit(crypto::sign_action(chain.chain_id, key, bytes, chain.random.generate_bytes<16>()));
  }

  void submit_request(uint64_t index, const Operation& operation) {
    StakingView view = chain.state.get_staking_view();
    const uint64_t nonce = view.operators[get_id(index)].nonce + submitted_counts_[index]++;
    chain.submit_record(OperatorRequest{nonce, view.height + 60, operation}, make_operator_key(index));
  }

  void submit_votes(const Proposal& proposal, uint64_t voter_count) {
    const auto validators = chain.state.get_committee()->get_validators();
    for (size_t index = 0; index < std::min<size_t>(voter_count, validators.size()); ++index) {
      for (uint64_t voter = 0; voter < operator_count; ++voter)
        if (make_consensus_key(voter).get_public_key() == validators[index].consensus_key)
          submit_request(voter, CastVote{proposal});
    }
  }

  // Operators 5 and 6 join in that order, so that each has the validator index of its keys.
  void submit_operation() {
    const uint64_t index = draw(5);
    const uint64_t joiner =
        chain.state.get_staking_view().operators[get_id(5)].status == ValidatorStatus::active ? 6 : 5;
    ValidatorDescriptor descriptor = make_descriptor(index);
    descriptor.name += fmt::format("-{}", draw(100));
    descriptor.tls_key = crypto::hash_encoded("test/tls-key", pick<uint64_t>({index, (index + 1) % 5, index + 100}));
    const ProvenJoin join = make_proven_join(joiner, joiner, to_stake(3'000));
    switch (draw(10)) {
      case 0:
        return submit_request(index, AddStake{to_stake(draw(900))});
      case 1:
        return submit_request(index, Unbond{to_stake(draw(900))});
      case 2:
        return submit_request(index, UpdateDescriptor{descriptor});
      case 3:
        return submit_request(index,
                              make_proven_descriptor("test", descriptor, make_operator_key(index).get_public_key(),
                                                     make_consensus_key(index)));
      case 4:
        return submit_request(index, Withdraw{to_usd(5), {static_cast<uint8_t>(draw(2))}});
      case 5:
        return submit_request(joiner, (get_version() > 2) == (draw(5) > 0) ? Operation(join) : join.join);
      case 6:
        return submit_votes(AdmitValidator{make_operator_key(joiner).get_public_key()}, operator_count);
      case 7:
        return draw(3) == 0 && get_version() > 1 ? submit_request(5, Leave{}) : void();
      case 8:
        return submit_request(4, Unjail{});
      default:
        chain.absent = {4};
    }
  }

  void submit_evidence() {
    if (get_version() == 1) return;
    const auto sign = [&](const VoteStatement& vote) {
      return make_consensus_key(get_version()).sign(compute_signing_hash(chain.chain_id, vote));
    };
    const VoteStatement first{{chain.get_epoch(), Round(5), {1}}}, second{{chain.get_epoch(), Round(5), {2}}};
    chain.submit_record(Evidence(Equivocation<VoteStatement>{get_version(), first, sign(first), second, sign(second)}),
                        make_role_key("test/anyone", 0));
  }

  Proposal draw_proposal() {
    const std::vector<MarketView> markets = chain.state.get_markets();
    const auto last = static_cast<MarketId>(markets.size() - 1);
    const bool is_keyed = (get_version() > 2) == (draw(8) > 0);
    const auto propose = [&](const MarketParameters& market) -> Proposal {
      if (!is_keyed) return SetMarket{market};
      ChangeMarket change{market.name, list_values(market), market.tiers};
      if (draw(5) == 0) change.values["max_open_interest_micro_usd"] = 1'000'000'000;
      return change;
    };
    if (markets[last].status.state == MarketState::settled)
      return propose({.name = fmt::format("NEW{}USDC", last), .impact_notional = to_usd(500)});
    for (MarketId market = 0; market <= last; ++market)
      if (markets[market].status.state == MarketState::paused && draw(4) > 0)
        return SetMarketState{market, MarketState::trading};
    if (markets[last].status.state == MarketState::delisted && draw(2) == 0)
      return SetMarketState{last, MarketState::settled, pick({Price(), draw_price(last, 500)})};
    MarketParameters market = markets[draw(markets.size())].parameters;
    market.taker_fee_ppm = 300 + draw(300);
    market.tiers[0] = pick<MarginTier>({{Money(), 200, 100}, {Money(), 500, 250}});
    ChainParameters parameters = chain.state.get_parameters();
    parameters.evidence_window_blocks = 50 + draw(30);
    switch (draw(7)) {
      case 0:
      case 1:
        return propose(market);
      case 2:
        return is_keyed ? Proposal(ChangeParameters{list_values(parameters)}) : parameters;
      case 3:
      case 4:
        return SetMarketState{draw_market(), MarketState::paused};
      default:
        return SetMarketState{last, MarketState::delisted};
    }
  }

  std::mt19937_64 random_;
  std::vector<crypto::TraderKeys> traders_;
  std::vector<ClientOrderId> last_ids_;
  std::vector<uint64_t> sequences_;
  std::map<uint64_t, uint64_t> submitted_counts_;
  uint64_t stale_block_count_ = 0;
};

}  // namespace

int main(int, char** arguments) {
  const auto get_number = [&](int index) { return std::stoull(arguments[index]); };
  Recorder recorder(get_number(2), get_number(3), get_number(6));
  for (ProtocolVersion version = get_number(3); version <= 3; ++version) {
    if (version == 2) recorder.chain.is_dealing_version_1 = false;
    for (uint64_t count = 0; recorder.get_version() < version; ++count) {
      TUVALO_ASSERT(count < 1'000);
      if (version == 3 && count % 50 == 0) recorder.submit_upgrade();
      recorder.run_random_block(get_number(5));
    }
    for (uint64_t count = get_number(4); count > 0; --count) recorder.run_random_block(get_number(5));
  }
  const Bytes bytes = encode(recorder.chain.genesis, recorder.blocks);
  std::ofstream(arguments[1], std::ios::binary).write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  for (const auto& [name, count] : recorder.counts) fmt::print("{} {}\n", name, count);
}
