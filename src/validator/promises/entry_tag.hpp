// A short name for a bundle's entries that is cheap enough to compute for every bundle that a leader sees.
#pragma once

#include "crypto/sealed_orders.hpp"

namespace tuvalo::promises {

using EntryTag = FixedBytes<16>;

// The universal hash NH (RFC 4418) on 64-bit words, under a random key of this process. Two different entries share a
// tag with probability at most 2^-64, whoever chose them, provided that no tag ever leaves the process.
EntryTag compute_entry_tag(const crypto::BundleEntry& entry, std::span<const crypto::ActionSlot> slots);

}  // namespace tuvalo::promises
