#include "ingress/prepared_orders.hpp"

namespace tuvalo::ingress {
namespace {

using protocol::DisconnectReason;

std::optional<BundleSummary> summarize_bundle(const crypto::SignedBundle& bundle) {
  thread_local std::vector<protocol::BundledAction> actions;
  if (!protocol::decode_bundle(bundle.get_view(), actions)) return std::nullopt;
  const protocol::Action& first = actions.front().action;
  const auto* body = std::get_if<protocol::AccountAction>(&first.body);
  return BundleSummary{body != nullptr ? body->account : crypto::derive_account_id(bundle.signer), first.expiry,
                       flow::classify_bundle(actions, bundle.signer)};
}

// A message past the limit is refused before any work on it. `count_slots` gives at least 1, so that it bounds `items`.
PreparedOrders start_preparation(const auto& items, const auto& count_slots) {
  PreparedOrders prepared;
  for (const auto& item : items) prepared.slot_count += std::max<size_t>(count_slots(item), 1);
  if (prepared.slot_count > protocol::max_message_slot_count) {
    prepared.failure = {DisconnectReason::limit_exceeded,
                        fmt::format("{} orders in one message, at most {} allowed", prepared.slot_count,
                                    protocol::max_message_slot_count)};
  }
  return prepared;
}

void add_bundle(PreparedOrders& prepared, crypto::PlainBundlePtr plain) {
  prepared.summaries.push_back(summarize_bundle(plain->bundle));
  prepared.bundles.push_back({std::move(plain)});
}

}  // namespace

PreparedOrders count_orders(const protocol::PromiseRequest& request) {
  return start_preparation(request.bundles, std::mem_fn(&crypto::ProvenBundle::get_slot_count));
}

PreparedOrders hash_orders(const protocol::ChainId& chain_id, protocol::PromiseRequest request) {
  PreparedOrders prepared = count_orders(request);
  for (crypto::ProvenBundle& proven : request.bundles) {
    if (prepared.failure) break;
    if (proven.has_valid_counts()) {
      add_bundle(prepared, crypto::make_plain_bundle(chain_id, std::move(proven)));
    } else {
      prepared.failure = {DisconnectReason::malformed_message,
                          fmt::format("a bundle has {} slots and {} proofs; expected 1 to {} of each",
                                      proven.get_slot_count(), proven.proofs.size(), crypto::max_bundle_slot_count)};
    }
  }
  return prepared;
}

PreparedOrders open_envelopes(EnvelopeOpeners& openers, const protocol::Submit& submit) {
  PreparedOrders prepared = start_preparation(
      submit.envelopes, [](const crypto::Envelope& envelope) { return crypto::count_slots(envelope); });
  if (prepared.failure) return prepared;
  for (const crypto::Envelope& envelope : submit.envelopes) {
    const protocol::Epoch key_epoch(crypto::get_key_epoch(envelope));
    const auto found = openers.find(key_epoch);
    if (found == openers.end()) {
      prepared.failure = {DisconnectReason::unknown_epoch_key,
                          fmt::format("the key of epoch {} is not usable here", key_epoch)};
      break;
    }
    crypto::EnvelopeOpener& opener = found->second;
    const uint64_t key_exchange_count = opener.get_key_exchange_count();
    auto opened = opener.open(envelope);
    prepared.key_exchange_count += opener.get_key_exchange_count() - key_exchange_count;
    if (!opened) {
      prepared.failure = {DisconnectReason::invalid_envelope, std::string(get_name(opened.error()))};
      break;
    }
    add_bundle(prepared, std::move(*opened));
  }
  return prepared;
}

}  // namespace tuvalo::ingress
