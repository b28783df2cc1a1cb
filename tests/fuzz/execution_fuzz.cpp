// Execution of correctly signed but arbitrary actions and records, and the decoder of snapshots.
#include "execution/chain_testing.hpp"
#include "execution/parameter_changes.hpp"
#include "fuzz/decoder_target.hpp"

namespace tuvalo::fuzz {
namespace {

using namespace execution;

constexpr size_t max_bundle_action_count = 5;
constexpr uint64_t trader_count = 3;
constexpr uint64_t operator_count = 5;  // The last is not a validator at genesis.

class ChainDriver {
 public:
  ChainDriver(ByteView input, ProtocolVersion version)
      : chain(make_genesis(), version), version_(version), choices_(input) {
    for (uint64_t index = 0; index < trader_count; ++index) traders_.push_back(chain.add_trader(index, to_usd(2000)));
    for (uint64_t index = 0; index < operator_count; ++index) {
      chain.deposit(get_operator_id(index), to_usd(50'000), DepositTarget::operator_balance);
    }
    chain.run_block();
    while (!choices_.is_input_consumed()) run_step();
    chain.run_blocks(2);
  }

  ExecutedChain chain;

 private:
  static Genesis make_genesis() {
    Genesis genesis = make_test_genesis();
    genesis.parameters.epoch_blocks = min_epoch_blocks;
    genesis.parameters.governance_delay_blocks = 1;
    return genesis;
  }

  static AccountId get_operator_id(uint64_t index) {
    return crypto::derive_account_id(make_operator_key(index).get_public_key());
  }

  template <class T>
  T mutate(T value) {
    mutate_value(value, choices_, choices_.draw(4));
    return value;
  }

  void run_step() {
    const uint64_t kind = choices_.draw(16);
    if (kind < 7) return submit_action();
    if (kind < 9) return submit_operation();
    if (kind < 10) return submit_validator_records();
    if (kind < 11) return chain.attest_by_all({mutate(make_deposit())});
    chain.arrival_ranks = {draw_ranks(), draw_ranks()};
    chain.run_blocks(kind < 15 ? 1 : 8);
  }

  RankList draw_ranks() {
    RankList ranks;
    for (uint64_t count = choices_.draw(5); count > 0; --count) {
      ranks.append(choices_.draw_chance(30) ? deferred_rank : choices_.draw(3));
    }
    return ranks;
  }

  // The ranges are small, so that positions repeat, follow each other and leave gaps.
  StreamPosition draw_stream_position() {
    if (choices_.draw_chance(60)) return {};
    const uint64_t sequence = 1 + choices_.draw(5);
    return {choices_.draw(2), sequence, choices_.draw_chance(30), static_cast<uint16_t>(choices_.draw(sequence))};
  }

  Deposit make_deposit() {
    const AccountId account = traders_[choices_.draw(trader_count)].get_account_id();
    return {chain.next_deposit_id++, DepositTarget::account, account, to_usd(100)};
  }

  Action draw_action(const crypto::TraderKeys& trader) {
    const AccountOperation operation = PlaceOrder{.client_order_id = next_order_id_++,
                                                  .side = choices_.draw_chance(50) ? Side::buy : Side::sell,
                                                  .price = test_price,
                                                  .size = Size(1 + static_cast<int64_t>(choices_.draw(100)))};
    const Action action{chain.get_expiry(),
                        AccountAction{trader.get_account_id(), mutate(operation), draw_stream_position()}};
    return choices_.draw_chance(10) ? mutate(action) : action;
  }

  void submit_action() {
    const crypto::TraderKeys& trader = traders_[choices_.draw(trader_count)];
    std::vector actions{draw_action(trader)};
    if (chain.get_next_version() <= last_frozen_version) {
      chain.submit_single_order(
          {encode_action(actions[0]), trader.account_key.get_public_key(), {}, chain.random.generate_bytes<16>()});
      return;
    }
    while (actions.size() < max_bundle_action_count && choices_.draw_chance(40)) actions.push_back(draw_action(trader));
    chain.submit(chain.sign(trader.account_key, actions, choices_.draw_chance(20)));
  }

  void submit_request(uint64_t index, const Operation& operation) {
    const StakingView view = chain.state.get_staking_view();
    const auto found = view.operators.find(get_operator_id(index));
    const OperatorRequest request{found == view.operators.end() ? 0 : found->second.nonce, view.height + 100,
                                  operation};
    const Bytes record = sign_record(chain.chain_id, request, make_operator_key(index));
    if (const auto opened = open_record(chain.chain_id, record)) std::ignore = chain.state.check_public_record(*opened);
    chain.submit_record(record);
  }

  void submit_operation() {
    const uint64_t index = choices_.draw(operator_count);
    const Genesis genesis = make_genesis();
    const Stake stake = to_stake(10'000);
    const std::array<Operation, 7> operations{
        version_ >= 3 ? Operation(make_proven_join(index, index, stake)) : Join{make_descriptor(index), stake},
        AddStake{to_stake(100)},
        Unbond{to_stake(100)},
        UpdateDescriptor{make_descriptor(index)},
        CastVote{AdmitValidator{make_operator_key(4).get_public_key()}},
        version_ >= 3 ? CastVote{ChangeMarket{genesis.markets[0].name, list_values(mutate(genesis.markets[0]))}}
                      : CastVote{SetMarket{genesis.markets[0]}},
        version_ >= 3 ? CastVote{ChangeParameters{list_values(mutate(genesis.parameters))}}
                      : CastVote{genesis.parameters}};
    const Operation operation = mutate(operations.at(choices_.draw(operations.size())));
    if (!std::holds_alternative<CastVote>(operation)) return submit_request(index, operation);
    for (uint64_t voter = 0; voter < operator_count; ++voter) submit_request(voter, operation);
  }

  // From one validator, or from enough of them to set the oracle price.
  void submit_validator_records() {
    Record record = OracleReport{chain.time_ms, chain.prices};
    if (chain.state.get_pending_epoch() && choices_.draw_chance(50)) record = chain.make_announcement();
    record = mutate(record);
    for (uint64_t index = choices_.draw(4); index < 4; ++index) chain.submit_record(record, make_consensus_key(index));
  }

  ProtocolVersion version_;
  Choices choices_;
  std::vector<crypto::TraderKeys> traders_;
  ClientOrderId next_order_id_ = 1;
};

using Snapshot = std::pair<State, Settler>;

Bytes make_snapshot(ByteView input, ProtocolVersion version) {
  const ChainDriver driver(input, version);
  return encode(driver.chain.state, driver.chain.settler);
}

// Every reachable state must load from its snapshot, and migrate. Decoding also checks that money and stake are
// conserved.
template <ProtocolVersion version>
void run_execution(ByteView input) {
  const Bytes snapshot = make_snapshot(input, version);
  Result<Snapshot> decoded = decode<Snapshot>(snapshot);
  if (!decoded) fmt::print(stderr, "{}\n", decoded.error().message);
  TUVALO_ASSERT(decoded && encode(*decoded) == snapshot);
  decoded->first.migrate();
}

template <ProtocolVersion version>
std::vector<Bytes> make_snapshot_seeds() {
  std::vector<Bytes> seeds = make_random_seeds(12, 300);
  for (Bytes& seed : seeds) seed = make_snapshot(seed, version);
  return seeds;
}

// A state of format 2 whose validator set has version 3 is encoded in format 3.
void run_snapshot_of_version_2(ByteView input) {
  const Result<Snapshot> decoded = decode<Snapshot>(input);
  if (!decoded) return;
  const Bytes encoded = encode(*decoded);
  const bool is_migrated = input.front() == 2 && encoded.front() == 3;
  TUVALO_ASSERT(is_migrated ? decode_canonical<Snapshot>(encoded).has_value() : std::ranges::equal(encoded, input));
}

const Registration registrations[] = {
    {"execution", {run_execution<latest_protocol_version>, [] { return make_random_seeds(40, 300); }, 200}},
    {"snapshot", {decode_canonical<Snapshot>, make_snapshot_seeds<latest_protocol_version>, 5000}},
    {"execution_version_2", {run_execution<2>, [] { return make_random_seeds(40, 300); }, 200}},
    {"snapshot_version_2", {run_snapshot_of_version_2, make_snapshot_seeds<2>, 5000}},
};

}  // namespace
}  // namespace tuvalo::fuzz
