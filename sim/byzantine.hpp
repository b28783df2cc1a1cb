// Turns a production validator into a Byzantine one by rewriting the frames that it sends, with its keys at hand.
#pragma once

#include "sim/cluster.hpp"

namespace tuvalo::sim {

namespace enum_detail = protocol::enum_detail;

TUVALO_NAMED_ENUM(Misbehavior,
                  withhold_batches,    // sends batches to some peers only, and answers no request for them
                  withhold_witnesses,  // sends witnesses to some checkers only, and answers no request for them
                  lie_in_verdicts,     // reports valid envelopes as invalid
                  break_promises,      // proposes blocks that take no batch
                  equivocate,          // proposes rival blocks to different peers
                  censor_traders,      // keeps its lane to itself, and tells traders nothing of their orders
                  forge_orders,        // corrupts the envelopes in its batches, and reports them valid
                  alter_witnesses,     // keeps the entries of its batches, and corrupts their witnesses
                  seal_with_old_key,   // seals its batches with the previous epoch's key
                  sign_rival_batches,  // sends some peers another lane, without the orders
                  lie_to_traders,      // signs false drops, and omits updates
                  corrupt_sync,        // serves bad snapshot chunks, blocks and history
                  lie_about_progress,  // claims heights that it lacks, then lowers them
                  sign_false_results,  // signs other result roots
                  deal_badly,          // deals wrong secrets, and to some members none
                  flip_bits)           // sends damaged frames

// Does not tell the checker that the host is faulty.
FrameFilter make_misbehavior_filter(Cluster& cluster, const Host& host, const std::set<Misbehavior>& misbehaviors);
// Replaces the host's earlier misbehavior. An empty set makes it follow the protocol.
void set_misbehavior(Cluster& cluster, const Host& host, const std::set<Misbehavior>& misbehaviors);

TUVALO_NAMED_ENUM(PathMisuse,
                  skip_ingress,          // sends orders to leaders only
                  vary_witnesses,        // gives each leader another witness, none of them valid
                  submit_bad_witnesses)  // gives its ingress an invalid witness

// Makes the trader on `host` misuse the direct path in `percent` of its messages.
void set_path_misuse(Cluster& cluster, HostId host, const std::set<PathMisuse>& misuses, uint64_t percent = 60);

}  // namespace tuvalo::sim
