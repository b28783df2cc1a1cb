#include "bridge/contract_reader.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace tuvalo::bridge {

using namespace evm;

namespace {

constexpr size_t max_poll_page_count = 32;
// One mismatch may be a reorganization between two requests. This many in a row mean that final logs were omitted.
constexpr size_t max_mismatch_count = 5;

// `offset_index` is the index of the word that holds the array's offset.
Result<BridgeSet> read_set(const AbiReader& data, uint64_t offset_index) {
  uint64_t index = TUVALO_TRY(data.read_uint(offset_index)) / sizeof(Word);
  const uint64_t count = TUVALO_TRY(data.read_uint(index++));
  BridgeSet set;
  for (; set.size() < count; index += 3) {
    set.push_back({TUVALO_TRY(data.read_word(index)), TUVALO_TRY(data.read_word(index + 1)),
                   protocol::Stake(TUVALO_TRY(data.read_uint(index + 2)))});
  }
  return set;
}

Result<protocol::Deposit> read_deposit(uint64_t id, const AbiReader& data) {
  const uint64_t target = TUVALO_TRY(data.read_uint(0));
  if (target > static_cast<uint64_t>(protocol::DepositTarget::insurance_fund))
    return make_error("deposit {} has the unknown target {}", id, target);
  return protocol::Deposit{id, static_cast<protocol::DepositTarget>(target),
                           crypto::truncate_bytes<sizeof(protocol::AccountId)>(TUVALO_TRY(data.read_word(1))),
                           protocol::Money(static_cast<int64_t>(TUVALO_TRY(data.read_uint(2))))};
}

std::array<uint64_t, 8> list_counters(const ContractHistory& history) {
  // No summary has this epoch, so a history without the constructor's log matches none.
  const bool has_set = !history.sets.empty();
  return {history.generation,
          history.is_locked ? 1U : 0U,
          has_set ? history.sets.rbegin()->first.value : UINT64_MAX,
          has_set ? history.sets.begin()->first.value : UINT64_MAX,
          history.deposits.size(),
          history.checkpoint_count,
          history.total_paid_micro_usd,
          history.hold_count};
}

}  // namespace

Result<> ContractHistory::apply_log(const Log& log) {
  const auto is_event = [&](std::string_view signature) {
    return !log.topics.empty() && log.topics[0] == hash_signature(signature);
  };
  const Word topic = log.topics.size() > 1 ? log.topics[1] : Word{};
  const uint64_t topic_number = TUVALO_TRY(AbiReader(topic).read_uint(0));
  const AbiReader data(log.data);
  if (is_event("Deposited(uint64,uint8,bytes16,uint64)")) {
    deposits.push_back(TUVALO_TRY(read_deposit(topic_number, data)));
  } else if (is_event("WithdrawalPaid(bytes32,uint256,uint256)")) {
    const uint64_t amount = TUVALO_TRY(data.read_uint(0));
    payments[topic] = {get_payment(topic).paid_micro_usd + amount};
    total_paid_micro_usd += amount;
  } else if (is_event("TransferFailed(bytes32)")) {
    payments[topic].has_failed_transfer = true;
  } else if (is_event("CheckpointSubmitted(uint64,bytes32,uint64)")) {
    checkpoints.push_back(
        {TUVALO_TRY(data.read_uint(0)), TUVALO_TRY(data.read_word(1)), TUVALO_TRY(data.read_uint(2))});
    ++checkpoint_count;
  } else if (is_event("HandoverSubmitted(uint32,(bytes32,bytes32,uint64)[],uint64)")) {
    sets[Epoch(topic_number)] = {TUVALO_TRY(read_set(data, 0)), TUVALO_TRY(data.read_uint(1))};
  } else if (is_event("SetActivated(uint32,bytes32)")) {
    sets.erase(sets.begin(), sets.lower_bound(Epoch(topic_number)));
  } else if (is_event("Locked(uint64)")) {
    is_locked = true;
  } else if (is_event("Held(uint64)")) {
    hold_end_time_s = TUVALO_TRY(data.read_uint(0));
    ++hold_count;
  } else if (is_event("Recovered(uint64,uint32,(bytes32,bytes32,uint64)[])")) {
    generation = TUVALO_TRY(data.read_uint(0));
    sets = {{Epoch(TUVALO_TRY(data.read_uint(1))), InstalledSet{TUVALO_TRY(read_set(data, 2))}}};
    is_locked = false;
    hold_end_time_s = 0;
    checkpoints.clear();
    earlier_generations_deposit_count = deposits.size();
  }
  return {};
}

Payment ContractHistory::get_payment(const Hash& leaf) const {
  const auto payment = payments.find(leaf);
  return payment != payments.end() ? payment->second : Payment();
}

// Providers limit a request's blocks or logs, each with its own error. So any failure halves the page.
Result<bool> ContractReader::apply_logs(ContractHistory& history, uint64_t last_block, size_t max_page_count) {
  for (size_t page_count = 0; history.next_block <= last_block; ++page_count) {
    if (page_count == max_page_count) return false;
    const uint64_t block_count = std::min(page_blocks_, last_block - history.next_block + 1);
    const auto logs = rpc_.fetch_logs(contract_, history.next_block, history.next_block + block_count - 1);
    if (!logs) {
      page_blocks_ = std::max<uint64_t>(block_count / 2, 1);
      if (block_count == 1) return tl::unexpected(logs.error());
      continue;
    }
    for (const Log& log : *logs) TUVALO_TRY(history.apply_log(log));
    history.next_block += block_count;
    page_blocks_ = std::min(page_blocks_ + page_blocks_ / 8 + 1, max_page_blocks);
  }
  return true;
}

Result<ContractSummary> ContractReader::fetch_summary(uint64_t block) {
  const Bytes bytes = TUVALO_TRY(rpc_.call_contract(contract_, encode_call("getSummary()"), format_quantity(block)));
  if (bytes.empty()) return make_error("EVM block {} has no contract at {}", block, format_data(contract_));
  const AbiReader data(bytes);
  ContractSummary summary{.identity = {.chain_id = TUVALO_TRY(data.read_word(0)), .address = contract_}};
  uint64_t index = 1;
  for (uint64_t* field :
       {&summary.identity.evm_chain_id, &summary.dispute_s, &summary.lock_stake_bps, &summary.relay_fee_micro_usd,
        &summary.hourly_limit_micro_usd, &summary.available_micro_usd, &summary.balance_micro_usd})
    *field = TUVALO_TRY(data.read_uint(index++));
  for (uint64_t& counter : summary.counters) counter = TUVALO_TRY(data.read_uint(index++));
  return summary;
}

void ContractReader::restart_scan() {
  final_history_ = {.next_block = first_block_};
  final_block_.reset();
  mismatch_count_ = 0;
  ++scan_number_;
}

// The counters cannot reveal a reorganization that replaces final deposits with as many others.
Result<> ContractReader::advance_final_block(const BlockHeader& final_block) {
  if (final_block_ && final_block_->hash != final_block.hash &&
      final_block_->hash != TUVALO_TRY(rpc_.fetch_block(format_quantity(final_block_->number))).hash) {
    spdlog::error("the EVM node has replaced the final block {}; reading all logs again", final_block_->number);
    restart_scan();
  }
  if (!final_block_ || final_block_->number < final_block.number) final_block_ = final_block;
  return {};
}

Result<ContractStatePtr> ContractReader::poll_state() {
  const BlockHeader final_block = TUVALO_TRY(rpc_.fetch_block("finalized"));
  const uint64_t final_number = final_block.number;
  const BlockHeader head = TUVALO_TRY(rpc_.fetch_block("latest"));
  if (head.number < final_number || head.number + 1 < final_history_.next_block)
    return make_error("the EVM node lags: its latest block {} precedes a final one", head.number);
  const bool has_new_final_block = final_history_.next_block <= final_number;
  if (state_ && state_->head.hash == head.hash && !has_new_final_block) return state_;

  state_.reset();
  TUVALO_TRY(advance_final_block(final_block));
  if (!TUVALO_TRY(apply_logs(final_history_, final_number, max_poll_page_count))) return nullptr;
  ContractState state{.head = head,
                      .summary = TUVALO_TRY(fetch_summary(head.number)),
                      .history = final_history_,
                      .final_deposit_count = final_history_.deposits.size(),
                      .scan_number = scan_number_};
  if (!final_history_.sets.empty()) state.final_governing_set = *final_history_.sets.begin();
  TUVALO_TRY(apply_logs(state.history, head.number, SIZE_MAX));
  if (list_counters(state.history) != state.summary.counters) {
    if (++mismatch_count_ >= max_mismatch_count) restart_scan();
    return make_error(
        "the logs from EVM block {} give the counters {}, but the contract has {}: the node omitted logs, or "
        "first_block is too high",
        first_block_, list_counters(state.history), state.summary.counters);
  }
  mismatch_count_ = 0;
  return state_ = std::make_shared<const ContractState>(std::move(state));
}

Result<ContractStatePtr> ContractReader::read_state() {
  ContractStatePtr state;
  while (!state) state = TUVALO_TRY(poll_state());
  return state;
}

}  // namespace tuvalo::bridge
