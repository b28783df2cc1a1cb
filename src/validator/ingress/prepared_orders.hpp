// The work on a trader's message that needs none of the ingress's state: decoding, hashing and decryption. The ingress
// threads do it outside their lock.
#pragma once

#include <map>

#include "flow/credit_ledger.hpp"
#include "promises/promised_orders.hpp"
#include "protocol/client_messages.hpp"

namespace tuvalo::ingress {

// By key epoch.
using EnvelopeOpeners = std::map<protocol::Epoch, crypto::EnvelopeOpener>;

// What admission needs of a well-formed action.
struct ActionSummary {
  protocol::AccountId account{};
  protocol::Expiry expiry;
  flow::ActionKind kind = flow::ActionKind::order;
};

// The orders of a Submit or a PromiseRequest.
struct PreparedOrders {
  std::vector<promises::PromisedOrder> orders;        // without payers and arrival times
  std::vector<std::optional<ActionSummary>> actions;  // one per order
  uint64_t key_exchange_count = 0;
  std::optional<protocol::Disconnect> failure;  // of the envelope after `orders`
};

PreparedOrders hash_orders(const protocol::ChainId& chain_id, const protocol::PromiseRequest& request);
// Stops at the first envelope that is invalid or has no opener.
PreparedOrders open_envelopes(EnvelopeOpeners& openers, const protocol::Submit& submit);

}  // namespace tuvalo::ingress
