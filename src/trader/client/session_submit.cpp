#include "client/session.hpp"
#include "protocol/hashed_ids.hpp"

namespace tuvalo::client {
namespace {

Result<void, SubmitError> check_operation(const protocol::AccountOperation& operation, bool requires_predecessor) {
  if (!is_encodable(operation)) return tl::unexpected(SubmitError::invalid_operation);
  // The chain executes a named cancel first in its block, before the predecessor's outcome is known.
  if (requires_predecessor && protocol::is_named_cancel(operation))
    return tl::unexpected(SubmitError::cancel_cannot_require_predecessor);
  return {};
}

}  // namespace
namespace {

using protocol::AccountId;

// About twice what an order with its own signature takes on an idle core.
constexpr Duration assumed_signing_time = 50us;
// A refusal changes an account's bundles for this long.
constexpr Duration refusal_memory = 5s;
// An account with little or no collateral gets such a bundle admitted.
constexpr size_t small_bundle_size = 4;

}  // namespace

Result<AccountId> Session::add_account(AccountOptions options) {
  const AccountId id = options.account.value_or(crypto::derive_account_id(options.key.get_public_key()));
  if (context_.find_account_index(id)) return make_error("account {} was already added", crypto::format_account_id(id));
  const size_t resumed_count = options.unresolved_actions.size() + options.awaited_actions.size();
  if (orders_.count_orders_from(0) + resumed_count > context_.options.max_pending_order_count) {
    return make_error("{} unresolved actions exceed max_pending_order_count", resumed_count);
  }
  const auto index = static_cast<AccountIndex>(context_.accounts.size());
  std::vector<Bundle> bundles = TUVALO_TRY(restore_bundles(index, options));
  const std::optional<protocol::Height> stored_height = options.resume_after;
  if (!stored_height && !bundles.empty()) {
    // The height below the earliest block that can hold one of the bundles.
    const protocol::Height expiry = std::ranges::min_element(bundles, {}, &Bundle::expiry_height)->expiry_height;
    options.resume_after = expiry - std::min(expiry.value, protocol::max_expiry_blocks + 1);
  }
  if (const protocol::Height skipped = context_.get_verifier().get_skipped_height();
      options.resume_after.value_or(skipped) < skipped) {
    return make_error("the account resumes after height {}, but the checkpoint starts at {}; start without it",
                      *options.resume_after, skipped);
  }

  Account& account = context_.accounts.emplace_back(Account{id, options.key});
  context_.account_indexes.emplace(id, index);
  const auto random_bits = std::bit_cast<uint64_t>(context_.environment.random.generate_bytes<8>());
  account.actions = ActionStream(protocol::make_stream_id(random_bits, context_.options.keeps_hashed_ids));
  if (stored_height) context_.resumed_height = std::max(context_.resumed_height, *stored_height);
  if (options.resume_after || context_.head.has_head()) {
    account.stream.emplace(options.resume_after.value_or(context_.head.get_height()));
  }
  for (Bundle& bundle : bundles) {
    bundle.is_barrier = bundle.is_signed = bundle.has_left = is_review_due_ = true;
    orders_.add(std::move(bundle));
  }
  request_poll();
  return id;
}

std::optional<protocol::Expiry> Session::get_expiry(uint64_t expiry_blocks) const {
  if (state_ == ClientState::connecting) return std::nullopt;
  return context_.head.estimate_expiry(expiry_blocks, block_interval_, context_.get_now(), min_round_trip_);
}

// Otherwise the end of a large burst would expire while it waits to leave.
protocol::Expiry Session::estimate_send_expiry(uint64_t expiry_blocks) const {
  const Duration wait = assumed_signing_time * static_cast<int64_t>(orders_.get_unsent_count());
  return *get_expiry(expiry_blocks + wait / block_interval_);
}

std::optional<protocol::StreamPosition> Session::take_stream_position(const AccountId& account,
                                                                      bool requires_predecessor) {
  const std::optional<AccountIndex> index = context_.find_account_index(account);
  if (!index) return std::nullopt;
  bundle_account_actions(*index);
  context_.accounts[*index].position_height = context_.head.get_height();
  return context_.accounts[*index].actions.take_position(requires_predecessor);
}

bool Session::assign_stream_position(protocol::AccountAction& action, protocol::Expiry& expiry,
                                     bool requires_predecessor) {
  const std::optional<AccountIndex> index = context_.find_account_index(action.account);
  if (!index || !check_operation(action.operation, requires_predecessor)) return false;
  bundle_account_actions(*index);
  assign_position(context_.accounts[*index], action, expiry, requires_predecessor);
  return true;
}

void Session::assign_position(Account& account, protocol::AccountAction& action, protocol::Expiry& expiry,
                              bool requires_predecessor) {
  account.actions.assign_position(action, expiry, requires_predecessor);
  const protocol::Height predecessor_height = std::exchange(account.position_height, context_.head.get_height());
  // In a later block the chain may have forgotten the stream, and would refuse the action although its predecessor took
  // effect.
  if (action.stream.requires_predecessor && action.stream.awaited_count > 0)
    expiry.height = std::min(expiry.height, predecessor_height + 1 + protocol::max_expiry_blocks);
}

std::optional<SubmitError> Session::check_capacity(size_t order_count) const {
  if (context_.has_unsupported_epoch) return SubmitError::unsupported_protocol_version;
  if (orders_.count_orders_from(0) + queued_count_ + order_count > context_.options.max_pending_order_count)
    return SubmitError::too_many_pending_orders;
  return std::nullopt;
}

Result<AccountIndex, SubmitError> Session::check_submission(const AccountId& account, uint64_t expiry_blocks,
                                                            std::optional<size_t> order_count) const {
  const std::optional<AccountIndex> index = context_.find_account_index(account);
  if (!index) return tl::unexpected(SubmitError::unknown_account);
  if (expiry_blocks == 0 || expiry_blocks > protocol::max_expiry_blocks)
    return tl::unexpected(SubmitError::invalid_expiry);
  if (state_ == ClientState::connecting) return tl::unexpected(SubmitError::not_ready);
  if (const auto error = order_count ? check_capacity(*order_count) : std::nullopt) return tl::unexpected(*error);
  return *index;
}

Result<void, SubmitError> Session::enqueue(const AccountId& account, const protocol::AccountOperation& operation,
                                           const SubmitOptions& options) {
  const AccountIndex index = TUVALO_TRY(check_submission(account, options.expiry_blocks, 1));
  TUVALO_TRY(check_operation(operation, options.requires_predecessor));
  std::vector<QueuedAction>& queue = context_.accounts[index].queued_actions;
  if (queue.empty()) queued_accounts_.push_back(index);
  queue.push_back({operation, options});
  ++queued_count_;
  // In between, the timer of the next packet is set.
  if (queued_count_ == 1 || queued_count_ >= full_packet_order_count) request_poll();
  return {};
}

BatchResult Session::submit_batch(const AccountId& account, std::span<const protocol::AccountOperation> operations,
                                  const BatchOptions& options) {
  if (!crypto::is_valid_slot_count(operations.size())) return tl::unexpected(SubmitError::invalid_bundle_size);
  const AccountIndex index = TUVALO_TRY(check_submission(account, options.expiry_blocks, operations.size()));
  std::vector<QueuedAction> actions;
  actions.reserve(operations.size());
  for (const protocol::AccountOperation& operation : operations) {
    const bool requires_predecessor = options.requires_predecessor && actions.empty();
    TUVALO_TRY(check_operation(operation, requires_predecessor));
    actions.push_back({operation, {options.first_tag + actions.size(), options.expiry_blocks, requires_predecessor}});
  }
  if (!fits_one_bundle(actions)) return tl::unexpected(SubmitError::invalid_bundle_size);
  bundle_account_actions(index);
  std::vector<protocol::OrderId> ids(operations.size());
  std::ranges::transform(add_actions(index, actions, options.is_atomic).orders, ids.begin(), &Order::id);
  request_poll();
  return ids;
}

SubmitResult Session::submit(const AccountId& account, const protocol::AccountOperation& operation,
                             const SubmitOptions& options) {
  const BatchOptions batch_options{options.tag, options.expiry_blocks, options.requires_predecessor};
  return TUVALO_TRY(submit_batch(account, {&operation, 1}, batch_options)).front();
}

SubmitResult Session::register_account(const crypto::TraderKeys& keys, const SubmitOptions& options) {
  const AccountIndex index = TUVALO_TRY(check_submission(keys.get_account_id(), options.expiry_blocks, 1));
  const ChainVerifier& verifier = context_.get_verifier();
  const protocol::CommitteePtr committee = verifier.find_committee(protocol::Epoch(sealer_->get_key_epoch()));
  const auto proof =
      crypto::prove_viewer_possession(verifier.get_chain_id(), *committee->get_info().keys, keys.viewer_key);
  if (!proof || context_.accounts[index].key.get_public_key() != keys.account_key.get_public_key()) {
    return tl::unexpected(SubmitError::wrong_signer);
  }
  bundle_account_actions(index);
  const protocol::Action action{estimate_send_expiry(options.expiry_blocks),
                                protocol::Register{keys.stealth_public_keys, *proof}};
  Order& order = add_unsigned_bundle(index, protocol::encode_bundle(action)).orders.front();
  order.tag = options.tag;
  request_poll();
  return order.id;
}

Result<UnsignedBundle, SubmitError> Session::prepare_bundle(const AccountId& account,
                                                            std::span<const QueuedAction> actions, bool is_atomic) {
  if (actions.empty() || (is_atomic && !fits_one_bundle(actions)))
    return tl::unexpected(SubmitError::invalid_bundle_size);
  const AccountIndex index = TUVALO_TRY(check_submission(account, actions.front().options.expiry_blocks, std::nullopt));
  bundle_account_actions(index);
  if (!is_atomic) actions = actions.first(count_bundled_actions(actions, get_bundling_rules(context_.accounts[index])));
  for (const auto& [operation, options] : actions) TUVALO_TRY(check_operation(operation, options.requires_predecessor));
  const Bundle bundle = make_unsigned_bundle(index, encode_actions(index, actions, is_atomic));
  UnsignedBundle prepared{std::move(bundle.contents->bundle), std::vector<protocol::OrderId>(actions.size())};
  std::ranges::transform(bundle.orders, prepared.ids.begin(), &Order::id);
  return prepared;
}

BundlingRules Session::get_bundling_rules(const Account& account) const {
  const Instant oldest_time = context_.get_now() - refusal_memory;
  const size_t max_size = context_.options.max_bundle_size;
  return {account.quota_refusal_time > oldest_time ? std::min(max_size, small_bundle_size) : max_size,
          account.load_refusal_time > oldest_time};
}

crypto::SignedBundle Session::encode_actions(AccountIndex account, std::span<const QueuedAction> actions,
                                             bool is_atomic) {
  Account& owner = context_.accounts[account];
  protocol::Expiry expiry = estimate_send_expiry(actions.front().options.expiry_blocks);
  boost::container::small_vector<protocol::Action, 1> positioned;
  positioned.reserve(actions.size());
  for (const auto& [operation, options] : actions) {
    protocol::AccountAction body{owner.id, operation};
    assign_position(owner, body, expiry, options.requires_predecessor);
    positioned.push_back({{}, body});
  }
  positioned.front().expiry = expiry;
  return protocol::encode_bundle({positioned.data(), positioned.size()}, is_atomic);
}

Bundle Session::make_unsigned_bundle(AccountIndex account, crypto::SignedBundle contents) {
  contents.signer = context_.accounts[account].key.get_public_key();
  contents.salt = context_.environment.random.generate_bytes<sizeof(crypto::Salt)>();
  return make_bundle(account, std::move(contents));
}

Bundle Session::make_bundle(AccountIndex account, crypto::SignedBundle contents, uint64_t first_tag) const {
  const protocol::BundleHeader header = protocol::decode_bundle_header(contents.header);
  const crypto::Hash digest =
      crypto::compute_bundle_digest(context_.get_verifier().get_chain_id(), contents.get_view());
  Bundle bundle{.account = account, .expiry_height = header.expiry.height};
  thread_local std::vector<protocol::BundledAction> actions;
  if (protocol::decode_bundle(contents.get_view(), actions)) {
    bundle.stream_id = header.stream_id;
    bundle.is_barrier = std::holds_alternative<protocol::Register>(actions.front().action.body);
    // A resumed bundle's account is not added yet.
    const Account* owner = account < context_.accounts.size() ? &context_.accounts[account] : nullptr;
    if (owner != nullptr && header.account == owner->id && header.stream_id == owner->actions.get_id())
      bundle.first_sequence = header.first_sequence;
    if (header.awaited_count > 0)
      bundle.first_awaited = header.awaited_count < UINT16_MAX ? header.first_sequence - header.awaited_count : 1;
  } else {
    actions.emplace_back();
  }
  bundle.orders.reserve(actions.size());
  for (const auto& [action, slot_index] : actions) {
    const auto* body = std::get_if<protocol::AccountAction>(&action.body);
    bundle.orders.push_back({crypto::compute_commitment(digest, slot_index), first_tag + bundle.orders.size(),
                             body != nullptr && protocol::is_named_cancel(body->operation)});
  }
  bundle.contents = std::make_shared<crypto::ProvenBundle>(crypto::ProvenBundle{std::move(contents)});
  return bundle;
}

Bundle& Session::add_unsigned_bundle(AccountIndex account, crypto::SignedBundle contents) {
  Bundle bundle = make_unsigned_bundle(account, std::move(contents));
  for (size_t index = 0; index < bundle.orders.size(); ++index)
    context_.accounts[account].actions.record_submission(bundle.get_sequence(index));
  // Another salt gives other ids.
  for (const auto kept = bundle.contents; !orders_.add(std::move(bundle));)
    bundle = make_unsigned_bundle(account, kept->bundle);
  return *orders_.find_bundle(orders_.get_end() - 1);
}

Bundle& Session::add_actions(AccountIndex account, std::span<const QueuedAction> actions, bool is_atomic) {
  Bundle& bundle = add_unsigned_bundle(account, encode_actions(account, actions, is_atomic));
  for (size_t index = 0; index < actions.size(); ++index) bundle.orders[index].tag = actions[index].options.tag;
  return bundle;
}

void Session::bundle_account_actions(AccountIndex account) {
  if (context_.accounts[account].queued_actions.empty()) return;
  std::vector<QueuedAction> queue = std::exchange(context_.accounts[account].queued_actions, {});
  queued_count_ -= queue.size();
  const BundlingRules rules = get_bundling_rules(context_.accounts[account]);
  if (rules.separates_cancels && rules.max_action_count > 1) move_cancels_first(queue);
  for (std::span<const QueuedAction> actions = queue; !actions.empty();) {
    const size_t action_count = count_bundled_actions(actions, rules);
    add_actions(account, actions.first(action_count));
    actions = actions.subspan(action_count);
  }
  is_review_due_ = is_review_due_ || context_.has_unsupported_epoch;
}

void Session::bundle_queued_actions() {
  if (queued_accounts_.empty()) return;
  const Instant packet_time = uses_direct_path() ? router_.get_next_packet_time() : Instant::min();
  const Instant due_time = std::max(packet_time, next_signing_time_);
  if (context_.get_now() < due_time && queued_count_ < full_packet_order_count) return set_timer(due_time);
  for (const AccountIndex account : queued_accounts_) bundle_account_actions(account);
  queued_accounts_.clear();
  due_end_ = orders_.get_end();
}

}  // namespace tuvalo::client
