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

// What admission needs of a well-formed bundle.
struct BundleSummary {
  protocol::AccountId account{};
  protocol::Expiry expiry;
  flow::ActionKind kind = flow::ActionKind::order;
};

// The bundles of a Submit or a PromiseRequest.
struct PreparedOrders {
  size_t slot_count = 0;                                // of the whole message
  std::vector<promises::PromisedBundle> bundles;        // without payers and arrival times
  std::vector<std::optional<BundleSummary>> summaries;  // one per bundle
  uint64_t key_exchange_count = 0;
  std::optional<protocol::Disconnect> failure;  // of the bundle or envelope after `bundles`
};

// Only checks the limit, and sets `slot_count`.
PreparedOrders count_orders(const protocol::PromiseRequest& request);
// Stops at the first bundle with an impossible count of slots or proofs.
PreparedOrders hash_orders(const protocol::ChainId& chain_id, protocol::PromiseRequest request);
// Stops at the first envelope that is invalid or has no opener.
PreparedOrders open_envelopes(EnvelopeOpeners& openers, const protocol::Submit& submit);

}  // namespace tuvalo::ingress
