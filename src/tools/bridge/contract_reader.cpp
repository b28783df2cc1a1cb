#include "bridge/contract_reader.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "bridge/stored_file.hpp"

namespace tuvalo::bridge {

using namespace evm;

namespace {

constexpr size_t max_poll_page_count = 32;
constexpr size_t max_read_error_count = 10;
constexpr Duration read_retry_interval = 200ms;
constexpr const char* history_file_name = "history";
constexpr std::string_view recovery_event = "Recovered(uint64,uint32,(bytes32,bytes32,uint64)[])";

bool has_event(const Log& log, std::string_view signature) {
  return !log.topics.empty() && log.topics[0] == hash_signature(signature);
}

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

void Payments::encode_to(Encoder& encoder) const { encoder.write(std::map<Hash, Payment>(begin(), end())); }

void Payments::decode_from(Decoder& decoder) {
  const auto sorted = decoder.read<std::map<Hash, Payment>>();
  clear();
  insert(sorted.begin(), sorted.end());
}

Result<> ContractHistory::apply_log(const Log& log) {
  const auto is_event = [&](std::string_view signature) { return has_event(log, signature); };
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
    checkpoints.push_back({TUVALO_TRY(data.read_uint(0)), TUVALO_TRY(data.read_word(1)), TUVALO_TRY(data.read_uint(2)),
                           log.block.number});
    ++checkpoint_count;
  } else if (is_event("HandoverSubmitted(uint32,(bytes32,bytes32,uint64)[],uint64)")) {
    sets[Epoch(topic_number)] = {TUVALO_TRY(read_set(data, 0)), TUVALO_TRY(data.read_uint(1))};
  } else if (is_event("SetActivated(uint32,bytes32)")) {
    sets.erase(sets.begin(), sets.lower_bound(Epoch(topic_number)));
  } else if (is_event("Locked(uint64)")) {
    is_locked = true;
  } else if (is_event("Held(uint64)")) {
    hold_end_time_s = TUVALO_TRY(data.read_uint(0));
    hold_block = log.block.number;
    ++hold_count;
  } else if (is_event(recovery_event)) {
    generation = TUVALO_TRY(data.read_uint(0));
    sets = {{Epoch(TUVALO_TRY(data.read_uint(1))), InstalledSet{TUVALO_TRY(read_set(data, 2))}}};
    is_locked = false;
    hold_end_time_s = hold_block = 0;
    checkpoints.clear();
    earlier_generations_deposit_count = deposits.size();
  }
  return {};
}

void ContractHistory::inherit_payments(const ContractHistory& predecessor, const Address& contract) {
  uint64_t total_paid = predecessor.total_paid_micro_usd + predecessor.inherited_paid_micro_usd.value_or(0);
  for (const auto& [leaf, payment] : predecessor.payments) {
    if (leaf == protocol::compute_hash(make_move_leaf(contract, payment.paid_micro_usd))) {
      total_paid -= payment.paid_micro_usd;
    } else {
      payments[leaf].paid_micro_usd += payment.paid_micro_usd;
    }
  }
  inherited_paid_micro_usd = total_paid;
}

Payment ContractHistory::get_payment(const Hash& leaf) const {
  const auto payment = payments.find(leaf);
  return payment != payments.end() ? payment->second : Payment();
}

FinalHistory read_final_history(const launch::Path& data_directory, const Address& contract) {
  Result<FinalHistory> stored = read_stored_value<FinalHistory>(data_directory / history_file_name);
  if (!stored) spdlog::warn("reading all of the contract's logs: {}", stored.error().message);
  return stored && stored->contract == contract ? std::move(*stored) : FinalHistory{.contract = contract};
}

Result<> write_final_history(const launch::Path& data_directory, const FinalHistory& history) {
  return write_stored_bytes(data_directory / history_file_name, encode(history));
}

ContractReader::ContractReader(RpcClient& rpc, uint64_t first_block, FinalHistory stored)
    : rpc_(rpc), first_block_(first_block), final_(std::move(stored)), chain_(rpc, final_.block) {
  if (!final_.block) final_.history.next_block = first_block;
  next_block_ = final_.history.next_block;
}

void ContractReader::rewind_logs(uint64_t block) {
  next_block_ = std::max(std::min(next_block_, block), final_.history.next_block);
  std::erase_if(logs_, [&](const Log& log) { return log.block.number >= next_block_; });
}

Result<> ContractReader::discard_replaced_blocks() {
  if (final_.block && !TUVALO_TRY(chain_.is_still_final(*final_.block))) {
    spdlog::error("the EVM chain has replaced the final block {}; reading all logs again", final_.block->number);
    const ContractHistory replaced = std::exchange(final_.history, {.next_block = first_block_});
    const auto deposits = std::span(replaced.deposits).subspan(replaced.earlier_generations_deposit_count);
    final_.removed_deposits.insert(final_.removed_deposits.end(), deposits.begin(), deposits.end());
    final_.removal_generation = replaced.generation;
    final_.block.reset();
    rewind_logs(0);
    ++scan_number_;
  }
  // The summary's counters reveal the logs of a new fork in blocks that had none.
  rewind_logs(chain_.get_head().number + 1);
  while (!logs_.empty() && !TUVALO_TRY(chain_.contains_block(logs_.back().block))) {
    const uint64_t number = logs_.back().block.number;
    rewind_logs(number - std::min(number, ChainView::max_fork_block_count));
  }
  return {};
}

// Providers limit a request's blocks or logs, each with its own error. So any failure but a rate limit halves the page.
Result<bool> ContractReader::fetch_logs() {
  const uint64_t last_block = chain_.get_head().number;
  for (size_t page_count = 0; next_block_ <= last_block; ++page_count) {
    if (page_count == max_poll_page_count) return false;
    const uint64_t block_count = std::min(page_blocks_, last_block - next_block_ + 1);
    auto logs = chain_.fetch_logs(final_.contract, next_block_, next_block_ + block_count - 1);
    if (!logs) {
      if (block_count == 1 || rpc_.is_rate_limited()) return tl::unexpected(logs.error());
      page_blocks_ = block_count / 2;
      continue;
    }
    std::ranges::move(*logs, std::back_inserter(logs_));
    next_block_ += block_count;
    page_blocks_ = std::min(page_blocks_ + page_blocks_ / 8 + 1, max_page_blocks);
  }
  return true;
}

// After the opening, retired keys can unlock the predecessor and pay any leaf, which must not count as funds.
Result<bool> ContractReader::read_predecessor(const Address& predecessor, ContractHistory& history) {
  if (predecessor == Address{} || final_.history.inherited_paid_micro_usd) return true;
  if (!predecessor_reader_) {
    predecessor_reader_ = std::make_unique<ContractReader>(rpc_, first_block_, FinalHistory{.contract = predecessor});
    predecessor_reader_->keeps_final_logs_ = true;
  }
  const ContractStatePtr state = TUVALO_TRY(predecessor_reader_->poll_state());
  if (!state) return false;
  const auto opening = std::ranges::find_if(logs_, [](const Log& log) { return has_event(log, recovery_event); });
  if (opening == logs_.end() && !state->history.is_locked)
    return make_error("the earlier contract {} is not locked", format_data(predecessor));
  const uint64_t last_block = opening == logs_.end() ? state->head.number : opening->block.number;
  if (state->head.number < last_block)
    return make_error("the EVM node's latest block {} is before the opening's, {}", state->head.number, last_block);
  ContractHistory inherited = predecessor_reader_->final_.history;
  for (const Log& log : predecessor_reader_->logs_) {
    if (log.block.number <= last_block) TUVALO_TRY(inherited.apply_log(log));
  }
  final_.history.inherit_payments(inherited, final_.contract);
  history.inherit_payments(inherited, final_.contract);
  predecessor_reader_.reset();
  return true;
}

Result<ContractSummary> decode_summary(const Address& contract, ByteView reply) {
  if (reply.empty()) return make_error("the EVM chain has no contract at {}", format_data(contract));
  const AbiReader data(reply);
  ContractSummary summary{.identity = {.chain_id = TUVALO_TRY(data.read_word(0)), .address = contract}};
  uint64_t index = 1;
  for (uint64_t* field :
       {&summary.identity.evm_chain_id, &summary.dispute_s, &summary.lock_stake_bps, &summary.relay_fee_micro_usd,
        &summary.hourly_limit_micro_usd, &summary.available_micro_usd, &summary.balance_micro_usd})
    *field = TUVALO_TRY(data.read_uint(index++));
  for (uint64_t& counter : summary.counters) counter = TUVALO_TRY(data.read_uint(index++));
  summary.dispute_blocks = data.read_uint(index).value_or(0);
  summary.predecessor = protocol::get_evm_address(data.read_word(index + 1).value_or(Word{}));
  return summary;
}

Result<> ContractReader::advance_final_history(const ContractHistory& history) {
  const BlockId& final_block = chain_.get_final_block();
  const auto end = std::ranges::find_if(logs_, [&](const Log& log) { return log.block.number > final_block.number; });
  for (const Log& log : std::ranges::subrange(logs_.begin(), end)) TUVALO_TRY(final_.history.apply_log(log));
  logs_.erase(logs_.begin(), end);
  final_.history.next_block = std::max(final_.history.next_block, final_block.number + 1);
  final_.block = final_block;
  std::erase_if(final_.removed_deposits, [&](const protocol::Deposit& deposit) {
    return history.generation > final_.removal_generation || std::ranges::binary_search(history.deposits, deposit);
  });
  return {};
}

// On a chain that grows faster than its headers can be fetched, a new head at each failure would never be reached.
Result<ContractStatePtr> ContractReader::poll_state() {
  if (!std::exchange(keeps_view_, false)) TUVALO_TRY(chain_.advance());
  const size_t header_count = chain_.get_cached_header_count();
  Result<ContractStatePtr> state = read_view();
  keeps_view_ = !state && chain_.get_cached_header_count() > header_count;
  return state;
}

Result<ContractStatePtr> ContractReader::read_view() {
  const BlockHeader& head = chain_.get_head();
  if (state_ && state_->head.hash == head.hash && final_.block == chain_.get_final_block()) return state_;
  TUVALO_TRY(discard_replaced_blocks());
  if (!TUVALO_TRY(fetch_logs())) return nullptr;

  const Bytes reply = TUVALO_TRY(chain_.call_contract(final_.contract, encode_call("getSummary()")));
  const ContractSummary summary = TUVALO_TRY(decode_summary(final_.contract, reply));
  ContractState state{.head = head, .summary = summary, .history = final_.history};
  for (const Log& log : logs_) TUVALO_TRY(state.history.apply_log(log));
  state.history.next_block = next_block_;
  if (list_counters(state.history) != state.summary.counters) {
    // A backend that lags omits the newest logs, so a long scan is not repeated at once.
    rewind_logs(next_block_ - std::min(next_block_, rewind_block_count_));
    rewind_block_count_ = std::min(4 * rewind_block_count_, head.number + 1);
    return make_error(
        "the logs from EVM block {} give the counters {}, but the contract has {}: the node omitted logs, or "
        "first_block is too high",
        first_block_, list_counters(state.history), state.summary.counters);
  }
  rewind_block_count_ = min_rewind_block_count;
  if (!TUVALO_TRY(read_predecessor(summary.predecessor, state.history))) return nullptr;
  if (!keeps_final_logs_) TUVALO_TRY(advance_final_history(state.history));
  state.final_deposit_count = final_.history.deposits.size();
  if (!final_.history.sets.empty()) state.final_governing_set = *final_.history.sets.begin();
  state.scan_number = scan_number_;
  state.removed_deposits = final_.removed_deposits;
  return state_ = std::make_shared<const ContractState>(std::move(state));
}

Result<ContractStatePtr> ContractReader::read_state() {
  for (size_t error_count = 0;;) {
    Result<ContractStatePtr> state = poll_state();
    error_count = state ? 0 : error_count + 1;
    if (state.value_or(nullptr) || error_count == max_read_error_count) return state;
    if (!state) std::this_thread::sleep_for(read_retry_interval);
  }
}

}  // namespace tuvalo::bridge
