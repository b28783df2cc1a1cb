#include "bridge/relayer.hpp"

#include <spdlog/spdlog.h>

#include <boost/endian/conversion.hpp>
#include <future>

#include "bridge/validator_client.hpp"

namespace tuvalo::bridge {

using std::chrono::steady_clock;

namespace {

constexpr net::HttpClientOptions peer_options{.timeout = 2s, .max_body_bytes = 1024};

Result<Signatures> fetch_signatures(const std::string& url, const Statement& statement) {
  net::HttpClient client(url, peer_options);
  return decode<Signatures>(
      to_bytes(TUVALO_TRY(get_body(client.post("/v1/raw/signatures", to_text(encode(statement)))))));
}

// Any of the contract's sets can lock or hold, but only the signing set can sign the rest. The shortest call wins,
// because a forged set could otherwise dictate its gas.
Result<Bytes> encode_task(const ContractState& contract, const RelayTask& task, const Signatures& signatures) {
  const auto encode_for_set = [&](const BridgeSet& set) {
    return encode_signed_call(*task.statement, task.next_set, set, signatures, contract.summary.lock_stake_bps);
  };
  Result<Bytes> shortest = encode_for_set(contract.get_signing_set());
  if (!is_veto(task.statement->kind)) return shortest;
  for (const auto& [epoch, set] : contract.history.sets) {
    Result<Bytes> data = encode_for_set(set.members);
    if (data && (!shortest || data->size() < shortest->size())) shortest = std::move(data);
  }
  return shortest;
}

bool is_checkpoint(const RelayTask& task) {
  return task.statement && task.statement->kind == StatementKind::checkpoint;
}

}  // namespace

void Relayer::update_tasks() {
  const Observations& observations = shared_.observations;
  const std::tuple inputs(observations.contract, observations.withdrawal_count, observations.sets.size(),
                          observations.deficit_micro_usd, observations.has_validator_state,
                          observations.alarm.has_value(), observations.hold_reason.has_value());
  const bool has_new_inputs = std::exchange(task_inputs_, inputs) != inputs;
  if (has_new_inputs) checkpoint_wait_.update(observations, steady_clock::now());
  const uint64_t total_paid = observations.contract->history.total_paid_micro_usd;
  if (std::exchange(total_paid_micro_usd_, total_paid) != total_paid)
    batch_count_ = std::min(2 * batch_count_, max_payment_batch_count);
  const Duration interval = shared_.config.checkpoint_interval;
  const std::optional<TimePoint> start_time = checkpoint_wait_.get_start_time();
  const bool is_overdue = start_time && steady_clock::now() >= *start_time + interval;
  const std::pair options(is_overdue ? Duration() : interval, batch_count_);
  if (std::exchange(task_options_, options) != options || has_new_inputs)
    tasks_ = list_relay_tasks(observations, options.first, options.second);
  if (std::ranges::none_of(tasks_, is_checkpoint)) shared_.checkpoint_call.clear();
}

Result<> Relayer::poll() {
  std::unique_lock lock(shared_.mutex);
  const ContractStatePtr contract = shared_.observations.contract;
  if (!contract) return {};
  update_tasks();
  lock.unlock();

  std::erase_if(progress_,
                [&](const auto& entry) { return std::ranges::count(tasks_, entry.first, &RelayTask::name) == 0; });
  for (const RelayTask& task : tasks_) progress_.try_emplace(task.name, steady_clock::now());
  Result<> outcome;
  for (const RelayTask& task : tasks_) {
    const bool is_new_attempt = !sender_.is_repeating_error();
    const Result<bool> is_pending = run_task(*contract, task);
    if (is_pending.value_or(false)) break;
    if (!is_pending && is_new_attempt && task.payment_count > 1)
      batch_count_ = std::min(batch_count_, task.payment_count / 2);
    if (!is_pending && outcome) outcome = make_error("{}: {}", task.name, is_pending.error().message);
  }
  return outcome;
}

Result<bool> Relayer::run_task(const ContractState& contract, const RelayTask& task) {
  const Bytes data = task.statement ? TUVALO_TRY(build_signed_call(contract, task)) : task.call_data;
  if (is_checkpoint(task)) {
    const std::lock_guard lock(shared_.mutex);
    shared_.checkpoint_call = data;
  }
  const bool is_urgent = task.statement && is_veto(task.statement->kind);
  if (!is_urgent && !(shared_.config.is_relaying && task.is_rewarded && has_turn(contract, task))) return false;
  if (task.is_retry) {
    const Bytes paid_amount = TUVALO_TRY(rpc_.call_contract(contract.summary.identity.address, data));
    if (TUVALO_TRY(evm::AbiReader(paid_amount).read_uint(0)) == 0) {
      progress_.at(task.name).due_time = steady_clock::now() + shared_.config.relay_delay;
      return false;
    }
  }
  const std::optional<evm::Word> hash =
      TUVALO_TRY(sender_.send_call({contract.summary.identity.address, data}, contract.head.hash, is_urgent));
  if (hash) spdlog::info("sent {} in transaction {}", task.name, evm::format_data(*hash));
  return true;
}

Result<Bytes> Relayer::build_signed_call(const ContractState& contract, const RelayTask& task) {
  Progress& progress = progress_.at(task.name);
  const Hash message = compute_message(contract.summary.identity, *task.statement);
  if (progress.message != message) {
    progress.signatures = TUVALO_TRY(shared_.sign_statement(*task.statement));
    progress.message = message;
  }
  if (Result<Bytes> data = encode_task(contract, task, progress.signatures)) return data;
  collect_signatures(*task.statement, message, progress.signatures);
  const auto is_stranger = [&](const auto& entry) {
    return std::ranges::none_of(contract.history.sets, [&](const auto& set) {
      return std::ranges::count(set.second.members, entry.first, &execution::BridgeMember::consensus_key) > 0;
    });
  };
  std::erase_if(progress.signatures, is_stranger);
  return encode_task(contract, task, progress.signatures);
}

void Relayer::collect_signatures(const Statement& statement, const Hash& message, Signatures& signatures) {
  std::vector<std::future<Result<Signatures>>> replies;
  for (const std::string& url : shared_.list_peer_urls())
    replies.push_back(std::async(std::launch::async, fetch_signatures, url, statement));
  for (auto& reply : replies) {
    for (const auto& [key, signature] : reply.get().value_or(Signatures())) {
      if (crypto::verify_signature(key, message, signature)) signatures[key] = signature;
    }
  }
}

// A shorter checkpoint renames the task of a checkpoint, but restarts no turn once a withdrawal has waited an interval.
bool Relayer::has_turn(const ContractState& contract, const RelayTask& task) const {
  TimePoint due_time = progress_.at(task.name).due_time;
  if (const std::optional<TimePoint> start_time = checkpoint_wait_.get_start_time(); start_time && is_checkpoint(task))
    due_time = std::clamp(due_time, *start_time, *start_time + shared_.config.checkpoint_interval);
  return steady_clock::now() >= due_time + compute_delay(contract, task);
}

// A process outside the signing set comes last.
Duration Relayer::compute_delay(const ContractState& contract, const RelayTask& task) const {
  const BridgeSet& members = contract.get_signing_set();
  const uint64_t offset = boost::endian::load_big_u32(crypto::compute_sha256(to_bytes(task.name)).data());
  size_t rank = 0;
  for (; rank < members.size(); ++rank) {
    const protocol::PublicKey& key = members[(offset + rank) % members.size()].consensus_key;
    if (std::ranges::count(shared_.consensus_keys, key, &crypto::SigningKey::get_public_key) > 0) break;
  }
  return static_cast<int64_t>(rank) * shared_.config.relay_delay;
}

}  // namespace tuvalo::bridge
