#include "client/session.hpp"
#include "client/signing_batch.hpp"
#include "protocol/hashed_ids.hpp"

namespace tuvalo::client {
namespace {

using protocol::AccountId;

// At most 0.7 ms of signing, after which the loop sends those orders and reads its sockets.
constexpr size_t signing_chunk_size = 32;
// Less than a chunk is signed at most this often. A steady flow then shares signing steps, wake-ups and packets, and an
// order after a quiet moment does not wait. See journal/decisions/client-processor-time.md.
constexpr Duration min_signing_interval = 250us;
// About twice what one order takes on an idle core.
constexpr Duration assumed_signing_time = 50us;

struct SigningJob {
  OrderNumber number;
  crypto::SigningKey key;
  protocol::OrderId id;
  protocol::Signature signature{};
};

void sign_jobs(std::span<SigningJob> jobs) {
  SigningBatch batch;
  for (SigningJob& job : jobs) batch.add(job.key, job.id, job.signature);
  batch.sign_all();
}

// The height below the earliest block that can hold one of the actions.
std::optional<protocol::Height> find_resume_height(const std::vector<ResumedAction>& actions) {
  if (actions.empty()) return std::nullopt;
  uint64_t lowest_expiry = UINT64_MAX;
  for (const ResumedAction& resumed : actions) {
    lowest_expiry = std::min(lowest_expiry, protocol::decode_expiry(resumed.action.action).height.value);
  }
  return protocol::Height(lowest_expiry - std::min(lowest_expiry, protocol::max_expiry_blocks + 1));
}

}  // namespace

Result<AccountId> Session::add_account(AccountOptions options) {
  const protocol::PublicKey& public_key = options.key.get_public_key();
  const AccountId id = options.account.value_or(crypto::derive_account_id(public_key));
  if (context_.find_account_index(id)) return make_error("account {} was already added", crypto::format_account_id(id));
  if (orders_.get_end() - orders_.get_begin() + options.unresolved_actions.size() >
      context_.options.max_pending_order_count) {
    return make_error("{} unresolved actions exceed max_pending_order_count", options.unresolved_actions.size());
  }
  for (const auto& [action, tag, is_refused] : options.unresolved_actions) {
    const protocol::OrderId order_id = crypto::compute_commitment(context_.get_verifier().get_chain_id(), action);
    if ((action.signer != public_key && !is_refused) ||
        !crypto::verify_signature(action.signer, order_id, action.signature)) {
      return make_error("the unresolved action with tag {} is not signed by this key for this chain", tag);
    }
  }

  const auto index = static_cast<AccountIndex>(context_.accounts.size());
  Account& account = context_.accounts.emplace_back(Account{id, options.key});
  context_.account_indexes.emplace(id, index);
  const auto random_bits = std::bit_cast<uint64_t>(context_.environment.random.generate_bytes<8>());
  account.actions = ActionStream(protocol::make_stream_id(random_bits, context_.options.keeps_hashed_ids));
  if (options.resume_after) context_.resumed_height = std::max(context_.resumed_height, *options.resume_after);
  if (!options.resume_after) options.resume_after = find_resume_height(options.unresolved_actions);
  if (options.resume_after || context_.head.has_head()) {
    account.stream.emplace(options.resume_after.value_or(context_.head.get_height()));
  }
  for (const auto& [action, tag, is_refused] : options.unresolved_actions) {
    Order order = make_order(index, action, protocol::decode_action(action.action), tag);
    order.sequence = 0;
    order.is_barrier = order.is_signed = order.has_left = true;
    order.is_refused = is_refused;
    orders_.add(order);
  }
  is_review_due_ = is_review_due_ || !options.unresolved_actions.empty();
  request_poll();
  return id;
}

std::optional<protocol::Expiry> Session::get_expiry(uint64_t expiry_blocks) const {
  if (state_ == ClientState::connecting) return std::nullopt;
  return context_.head.estimate_expiry(expiry_blocks, block_interval_, context_.get_now(), min_round_trip_);
}

std::optional<protocol::StreamPosition> Session::take_stream_position(const AccountId& account,
                                                                      bool requires_predecessor) {
  const std::optional<AccountIndex> index = context_.find_account_index(account);
  if (!index) return std::nullopt;
  return context_.accounts[*index].actions.take_position(requires_predecessor);
}

bool Session::assign_stream_position(protocol::AccountAction& action, protocol::Expiry& expiry,
                                     bool requires_predecessor) {
  const std::optional<AccountIndex> index = context_.find_account_index(action.account);
  if (index) context_.accounts[*index].actions.assign_position(action, expiry, requires_predecessor);
  return index.has_value();
}

SubmitResult Session::submit(const AccountId& account, const protocol::AccountOperation& operation,
                             const SubmitOptions& options) {
  return submit_body(account, protocol::AccountAction{account, operation}, options);
}

SubmitResult Session::register_account(const crypto::TraderKeys& keys, const SubmitOptions& options) {
  const std::optional<AccountIndex> index = context_.find_account_index(keys.get_account_id());
  if (!index) return tl::unexpected(SubmitError::unknown_account);
  if (!sealer_) return tl::unexpected(SubmitError::not_ready);
  const ChainVerifier& verifier = context_.get_verifier();
  const protocol::CommitteePtr committee = verifier.find_committee(protocol::Epoch(sealer_->get_key_epoch()));
  const auto proof =
      crypto::prove_viewer_possession(verifier.get_chain_id(), *committee->get_info().keys, keys.viewer_key);
  if (!proof || context_.accounts[*index].key.get_public_key() != keys.account_key.get_public_key()) {
    return tl::unexpected(SubmitError::wrong_signer);
  }
  return submit_body(keys.get_account_id(), protocol::Register{keys.stealth_public_keys, *proof}, options);
}

SubmitResult Session::submit_body(const AccountId& account, protocol::ActionBody body, const SubmitOptions& options) {
  const std::optional<AccountIndex> index = context_.find_account_index(account);
  if (!index) return tl::unexpected(SubmitError::unknown_account);
  if (options.expiry_blocks == 0 || options.expiry_blocks > protocol::max_expiry_blocks) {
    return tl::unexpected(SubmitError::invalid_expiry);
  }
  if (state_ == ClientState::connecting) return tl::unexpected(SubmitError::not_ready);
  // Otherwise the end of a large burst would expire while it waits to be signed.
  const Duration wait = assumed_signing_time * static_cast<int64_t>(orders_.get_unsent_count());
  protocol::Action action{*get_expiry(options.expiry_blocks + wait / block_interval_), body};
  if (auto* account_action = std::get_if<protocol::AccountAction>(&action.body))
    context_.accounts[*index].actions.assign_position(*account_action, action.expiry, options.requires_predecessor);
  const crypto::SignedAction unsigned_action{
      .action = protocol::encode_action(action),
      .signer = context_.accounts[*index].key.get_public_key(),
      .salt = context_.environment.random.generate_bytes<sizeof(crypto::Salt)>()};
  return add_order(make_order(*index, unsigned_action, action, options.tag));
}

SubmitResult Session::submit_signed(const AccountId& account, const crypto::SignedAction& action, uint64_t tag) {
  const std::optional<AccountIndex> index = context_.find_account_index(account);
  if (!index) return tl::unexpected(SubmitError::unknown_account);
  Order order = make_order(*index, action, protocol::decode_action(action.action), tag);
  order.is_signed = true;
  if (const std::optional<SubmitError> error = check_signed_order(order)) return reject_order(order, *error);
  is_review_due_ = is_review_due_ || order.expiry_height <= context_.head.get_height();
  return add_order(order);
}

std::optional<SubmitError> Session::check_signed_order(const Order& order) const {
  if (state_ == ClientState::connecting) return SubmitError::not_ready;
  if (order.action.signer != context_.accounts[order.account].key.get_public_key()) return SubmitError::wrong_signer;
  // An order stays in the queue until it expires. One in a stream must also expire before the chain can forget that a
  // later one has executed.
  const uint64_t max_blocks = (order.sequence != 0 ? 1 : 2) * protocol::max_expiry_blocks;
  if (order.expiry_height > context_.head.get_height() + max_blocks) return SubmitError::invalid_expiry;
  return std::nullopt;
}

Order Session::make_order(AccountIndex account, const crypto::SignedAction& action,
                          const std::optional<protocol::Action>& decoded, uint64_t tag) const {
  Order order{.id = crypto::compute_commitment(context_.get_verifier().get_chain_id(), action),
              .tag = tag,
              .account = account,
              .expiry_height = protocol::decode_expiry(action.action).height,
              .is_barrier = decoded && std::holds_alternative<protocol::Register>(decoded->body),
              .action = action};
  if (const auto* body = decoded ? std::get_if<protocol::AccountAction>(&decoded->body) : nullptr) {
    const Account& owner = context_.accounts[account];
    order.stream_id = body->stream.id;
    if (body->account == owner.id && order.stream_id == owner.actions.get_id()) order.sequence = body->stream.sequence;
    order.is_named_cancel = protocol::is_named_cancel(body->operation);
  }
  return order;
}

SubmitResult Session::add_order(const Order& order) {
  if (context_.has_unsupported_epoch) return reject_order(order, SubmitError::unsupported_protocol_version);
  if (orders_.get_end() - orders_.get_begin() >= context_.options.max_pending_order_count) {
    return reject_order(order, SubmitError::too_many_pending_orders);
  }
  if (order.sequence != 0 && !context_.accounts[order.account].actions.record_submission(order.sequence)) {
    return tl::unexpected(orders_.find(order.id) != nullptr ? SubmitError::duplicate_order
                                                            : SubmitError::stream_position_out_of_order);
  }
  if (!orders_.add(order)) return reject_order(order, SubmitError::duplicate_order);
  request_poll();
  return order.id;
}

SubmitResult Session::reject_order(const Order& order, SubmitError error) {
  ActionStream& actions = context_.accounts[order.account].actions;
  if (actions.record_submission(order.sequence)) actions.stop_waiting_for(order.sequence);
  return tl::unexpected(error);
}

void Session::sign_orders() {
  while (first_unsigned_ < orders_.get_end()) {
    const Instant now = context_.get_now();
    if (now < next_signing_time_ && orders_.get_end() - first_unsigned_ < signing_chunk_size) {
      return set_timer(next_signing_time_);
    }
    std::vector<SigningJob> jobs;
    for (; first_unsigned_ < orders_.get_end() && jobs.size() < signing_chunk_size; ++first_unsigned_) {
      const Order* order = orders_.find(first_unsigned_);
      if (order == nullptr || order->is_signed) continue;
      jobs.push_back({first_unsigned_, context_.accounts[order->account].key, order->id});
    }
    if (jobs.empty()) return;
    next_signing_time_ = now + min_signing_interval;
    if (context_.options.signing_pool == nullptr) {
      sign_jobs(jobs);
      for (const SigningJob& job : jobs) set_signature(job.number, job.signature);
      if (first_unsigned_ < orders_.get_end()) request_poll();
      return;
    }
    context_.options.signing_pool->post(
        [&loop = context_.environment.loop, weak = weak_from_this(), jobs = std::move(jobs)]() mutable {
          sign_jobs(jobs);
          loop.post([weak, jobs = std::move(jobs)] {
            const auto session = weak.lock();
            if (!session) return;
            for (const SigningJob& job : jobs) session->set_signature(job.number, job.signature);
            session->request_poll();
          });
        });
  }
}

void Session::set_signature(OrderNumber number, const protocol::Signature& signature) {
  if (Order* order = orders_.find(number)) {
    order->action.signature = signature;
    order->is_signed = true;
  }
}

}  // namespace tuvalo::client
