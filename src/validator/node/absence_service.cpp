#include "node/absence_service.hpp"

#include "promises/absence_search.hpp"

namespace tuvalo::node {

using namespace protocol;

// With background priority, a saturated validator would never sign, and could be preempted while it holds a lock.
AbsenceService::AbsenceService(ValidatorContext& context)
    : context_(context), loop_(context.runtime.create_loop("absence", net::Priority::normal)) {}

void AbsenceService::add_committee(const CommitteePtr& committee) {
  loop_.post([this, committee] { committees_.push_back(committee); });
}

void AbsenceService::set_keys(const execution::KeyRing& keys) {
  loop_.post([this, keys] { keys_ = keys; });
}

AbsenceReply AbsenceService::poll_reply(const std::string& host, PromisedLeaves request) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_search_scheduled_, true)) loop_.post([this] { run_next_search(); });
  return queue_.poll_reply(host, std::move(request));
}

void AbsenceService::run_next_search() {
  std::unique_lock lock(mutex_);
  const PromisedLeaves* request = queue_.find_next_request();
  is_search_scheduled_ = request != nullptr;
  if (request == nullptr) return;
  lock.unlock();
  const Instant start_time = context_.clock.get_now();
  const AbsenceReply reply = search_and_sign(*request);
  lock.lock();
  loop_.post_after(queue_.finish_search(reply, context_.clock.get_now() - start_time), [this] { run_next_search(); });
}

AbsenceReply AbsenceService::search_and_sign(const PromisedLeaves& request) const {
  const storage::ResultStore& store = context_.ledger.get_result_store();
  const std::optional<uint64_t> tip = store.get_heights(storage::ResultPart::block).get_last();
  const Epoch epoch = request.promise.promise.epoch;
  if (!tip || epoch.value >= committees_.size()) return {AbsenceFinding::pending};
  const promises::FinalHistory history{
      Height(*tip), [&](Height height) -> Result<BlockPtr> { return TUVALO_TRY(store.get_block(height)).block; },
      [&](Height height) -> Result<FullBlock> {
        return TUVALO_TRY(store.get_full_block(height, context_.ledger.get_batch_log()));
      },
      keys_,
      [&](Height height) -> Result<std::vector<LeafPrefix>> {
        return TUVALO_TRY(context_.ledger.get_leaf_store().get_leaves(height));
      }};
  AbsenceReply reply = promises::search_for_leaves(*committees_[epoch.value], history, request);
  if (reply.finding != AbsenceFinding::broken) return reply;
  const Committee& committee = *committees_.back();
  const Identity identity = find_identity(committee, context_.config.consensus_keys);
  if (!identity.is_member()) return {AbsenceFinding::unavailable};
  reply.signature = identity.key.sign(compute_signing_hash(committee.get_chain_id(), reply.statement));
  return reply;
}

}  // namespace tuvalo::node
