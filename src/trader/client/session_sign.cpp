#include "client/session.hpp"
#include "client/signing_batch.hpp"

namespace tuvalo::client {
namespace {

// At most 0.7 ms of signing, after which the loop sends those bundles and reads its sockets.
constexpr size_t signing_chunk_size = 32;
// Fewer orders than a chunk has bundles are signed at most this often. A steady flow then shares bundles, signing
// steps, wake-ups and packets, and an order after a quiet moment does not wait. See
// journal/decisions/client-processor-time.md.
constexpr Duration min_signing_interval = 250us;

struct SigningJob {
  BundleNumber number;
  crypto::SigningKey key;
  protocol::OrderId id;
  protocol::Signature signature{};
};

void sign_jobs(std::span<SigningJob> jobs) {
  SigningBatch batch;
  for (SigningJob& job : jobs) batch.add(job.key, job.id, job.signature);
  batch.sign_all();
}

}  // namespace

Result<std::vector<Bundle>> Session::restore_bundles(AccountIndex account, const AccountOptions& options) const {
  std::vector<Bundle> bundles;
  bundles.reserve(options.awaited_actions.size());
  for (const auto& [id, expiry_height, tag] : options.awaited_actions)
    bundles.push_back(
        {.account = account, .expiry_height = expiry_height, .orders = {Order{id, tag}}, .is_refused = true});
  std::map<crypto::Signature, size_t> bundle_indexes;
  for (const auto& [action, tag, is_refused] : options.unresolved_actions) {
    if (!action.bundle || !crypto::is_valid_slot_count(action.bundle->slots.size()))
      return make_error("the unresolved action with tag {} has no bundle of 1 to 128 slots", tag);
    const crypto::SignedBundle& contents = *action.bundle;
    const auto [entry, is_new] = bundle_indexes.try_emplace(contents.signature, bundles.size());
    if (is_new) {
      bundles.push_back(make_bundle(account, contents));
      for (Order& order : bundles.back().orders) order.is_resolved = true;
    }
    Bundle& bundle = bundles[entry->second];
    const bool is_valid = is_new ? crypto::verify_signature(contents.signer, bundle.orders[0].id, contents.signature)
                                 : contents == bundle.contents->bundle;
    if (!is_valid || (contents.signer != options.key.get_public_key() && !is_refused))
      return make_error("the unresolved action with tag {} is not signed by this key for this chain", tag);
    if (action.index >= bundle.orders.size()) {
      return make_error("the unresolved action with tag {} has index {} in a bundle of {} actions", tag, action.index,
                        bundle.orders.size());
    }
    bundle.orders[action.index].tag = tag;
    bundle.orders[action.index].is_resolved = false;
    bundle.is_refused = bundle.is_refused || is_refused;
  }
  return bundles;
}

SubmitResult Session::submit_signed(const protocol::AccountId& account, crypto::SignedBundle contents,
                                    uint64_t first_tag) {
  const std::optional<AccountIndex> index = context_.find_account_index(account);
  if (!index) return tl::unexpected(SubmitError::unknown_account);
  if (!crypto::is_valid_slot_count(contents.slots.size())) return tl::unexpected(SubmitError::invalid_bundle_size);
  Bundle bundle = make_bundle(*index, std::move(contents), first_tag);
  bundle.is_signed = true;
  const protocol::OrderId id = bundle.orders.front().id;
  std::optional<SubmitError> error = check_signed_bundle(bundle);
  ActionStream& stream = context_.accounts[*index].actions;
  if (!error && bundle.first_sequence != 0 && !stream.can_submit(bundle.first_sequence, bundle.orders.size()))
    error = SubmitError::stream_position_out_of_order;
  for (size_t order_index = 0; order_index < bundle.orders.size(); ++order_index) {
    const uint64_t sequence = bundle.get_sequence(order_index);
    if (stream.record_submission(sequence) && error) stream.stop_waiting_for(sequence);
  }
  if (error) return tl::unexpected(*error);
  is_review_due_ = is_review_due_ || bundle.expiry_height <= context_.head.get_height();
  if (!orders_.add(std::move(bundle))) return tl::unexpected(SubmitError::duplicate_order);
  request_poll();
  return id;
}

std::optional<SubmitError> Session::check_signed_bundle(const Bundle& bundle) {
  if (state_ == ClientState::connecting) return SubmitError::not_ready;
  if (const std::optional<SubmitError> error = check_capacity(bundle.orders.size())) return error;
  if (bundle.contents->bundle.signer != context_.accounts[bundle.account].key.get_public_key())
    return SubmitError::wrong_signer;
  // A bundle stays in the queue until it expires. One in a stream must also expire before the chain can forget that a
  // later one has executed.
  const uint64_t max_blocks = (bundle.first_sequence != 0 ? 1 : 2) * protocol::max_expiry_blocks;
  if (bundle.expiry_height > context_.head.get_height() + max_blocks) return SubmitError::invalid_expiry;
  if (orders_.find_bundle(bundle.orders.front().id) != nullptr) return SubmitError::duplicate_order;
  return std::nullopt;
}

void Session::sign_bundles() {
  while (first_unsigned_ < orders_.get_end()) {
    const Instant now = context_.get_now();
    if (now < next_signing_time_ && first_unsigned_ >= due_end_ &&
        orders_.count_orders_from(first_unsigned_) < signing_chunk_size) {
      return set_timer(next_signing_time_);
    }
    std::vector<SigningJob> jobs;
    for (; first_unsigned_ < orders_.get_end() && jobs.size() < signing_chunk_size; ++first_unsigned_) {
      const Bundle* bundle = orders_.find_bundle(first_unsigned_);
      if (bundle == nullptr || bundle->is_signed) continue;
      jobs.push_back({first_unsigned_, context_.accounts[bundle->account].key, bundle->orders.front().id});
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

void Session::set_signature(BundleNumber number, const protocol::Signature& signature) {
  if (Bundle* bundle = orders_.find_bundle(number)) {
    bundle->contents->bundle.signature = signature;
    bundle->is_signed = true;
  }
}

}  // namespace tuvalo::client
