#include "operator_tools/promise_evidence.hpp"

#include <future>

#include "operator_tools/proofs.hpp"
#include "protocol/absence.hpp"

namespace tuvalo::operator_tools {

using namespace protocol;

namespace {

constexpr Duration request_timeout = 3s;

Result<AbsenceReply> fetch_reply(const ValidatorInfo& validator, const PromisedLeaves& request) {
  api::ApiClient client("http://" + validator.addresses.http, request_timeout);
  return decode<AbsenceReply>(to_bytes(*TUVALO_TRY(client.fetch_body("/v1/raw/absence", false, encode(request)))));
}

// A validator that cannot be reached stays `pending`.
void update_replies(const Committee& committee, const PromisedLeaves& request, AbsenceReplies& replies) {
  std::map<ValidatorIndex, std::future<Result<AbsenceReply>>> futures;
  for (const ValidatorInfo& validator : committee.get_validators()) {
    if (replies[validator.index].finding != AbsenceFinding::pending) continue;
    futures[validator.index] = std::async(std::launch::async, fetch_reply, std::cref(validator), std::cref(request));
  }
  for (auto& [validator, future] : futures) replies[validator] = future.get().value_or(AbsenceReply());
}

// Returns nothing if every leaf of `request` was carried.
Result<std::optional<BrokenPromise>> query_validators(ChainSession& session, const PromisedLeaves& request) {
  const Promise& promise = request.promise.promise;
  AbsenceReplies replies;
  std::optional<BrokenPromise> evidence;
  TUVALO_TRY(session.wait_until("equal findings from more than a third of stake", [&]() -> Result<bool> {
    EpochInfo epoch = TUVALO_TRY(session.fetch_staking_view()).epoch;
    const CommitteePtr committee = TUVALO_TRY(Committee::create(session.get_chain_id(), std::move(epoch)));
    update_replies(*committee, request, replies);
    const auto has_finding = [&](AbsenceFinding finding, Threshold threshold) {
      Stake stake;
      for (const auto& [validator, reply] : replies) {
        if (reply.finding == finding) stake += committee->get_stake(validator);
      }
      return committee->is_reached(threshold, stake);
    };
    if (has_finding(AbsenceFinding::voided, Threshold::one_honest)) {
      return make_void_promise_error(promise.epoch, promise.round);
    }
    if (has_finding(AbsenceFinding::unavailable, Threshold::quorum)) {
      return make_error("too few validators still hold the batches and keys of epoch {} and round {}", promise.epoch,
                        promise.round);
    }
    evidence = assemble_broken_promise(*committee, request, replies);
    return evidence || has_finding(AbsenceFinding::kept, Threshold::one_honest);
  }));
  return evidence;
}

}  // namespace

Result<BrokenPromise> gather_broken_promise(ChainSession& session, const Preconfirmation& preconfirmation) {
  const PromisedLeaves promised = preconfirmation.compute_leaves();
  const Promise& promise = promised.promise.promise;
  if (!promised.is_under_root()) return make_error("the promise does not cover the pre-confirmation's orders");
  const CommitteePtr committee = TUVALO_TRY(fetch_committee(session, promise.epoch));
  if (!promised.promise.has_valid_signature(*committee)) {
    return make_error("the promise's signature is not from validator {}, the leader of round {}",
                      committee->get_leader(promise.round), promise.round);
  }
  for (size_t offset = 0; offset < promised.leaves.size(); offset += max_absence_leaf_count) {
    const size_t count = std::min(max_absence_leaf_count, promised.leaves.size() - offset);
    auto evidence = TUVALO_TRY(query_validators(session, promised.select_leaves(offset, count)));
    if (evidence) return std::move(*evidence);
  }
  return make_error("the promise is not broken: the block of round {} or an ancestor carries each order",
                    promise.round);
}

}  // namespace tuvalo::operator_tools
