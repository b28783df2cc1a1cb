#include "ingress/prepared_orders.hpp"

namespace tuvalo::ingress {
namespace {

using protocol::DisconnectReason;

std::optional<ActionSummary> summarize_action(const crypto::SignedAction& signed_action) {
  const std::optional<protocol::Action> action = protocol::decode_action(signed_action.action);
  if (!action) return std::nullopt;
  const auto* body = std::get_if<protocol::AccountAction>(&action->body);
  return ActionSummary{body != nullptr ? body->account : crypto::derive_account_id(signed_action.signer),
                       action->expiry, flow::classify_action(*action, signed_action.signer)};
}

PreparedOrders reserve_orders(size_t order_count) {
  PreparedOrders prepared;
  prepared.orders.reserve(order_count);
  prepared.actions.reserve(order_count);
  return prepared;
}

void add_order(PreparedOrders& prepared, const crypto::PlainOrder& order) {
  prepared.orders.push_back({order});
  prepared.actions.push_back(summarize_action(order.signed_action));
}

}  // namespace

PreparedOrders hash_orders(const protocol::ChainId& chain_id, const protocol::PromiseRequest& request) {
  PreparedOrders prepared = reserve_orders(request.orders.size());
  for (const auto& [signed_action, proof] : request.orders)
    add_order(prepared, crypto::make_plain_order(chain_id, signed_action, proof));
  return prepared;
}

PreparedOrders open_envelopes(EnvelopeOpeners& openers, const protocol::Submit& submit) {
  PreparedOrders prepared = reserve_orders(submit.envelopes.size());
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
    const auto opened = opener.open(envelope);
    prepared.key_exchange_count += opener.get_key_exchange_count() - key_exchange_count;
    if (!opened) {
      prepared.failure = {DisconnectReason::invalid_envelope, std::string(get_name(opened.error()))};
      break;
    }
    add_order(prepared, *opened);
  }
  return prepared;
}

}  // namespace tuvalo::ingress
