// Validators' operators. Each works through a list of staking operations, and resubmits the first until it takes
// effect.
#pragma once

#include "sim/cluster.hpp"

namespace tuvalo::sim {

class Operators {
 public:
  // Must be destroyed only after the scheduler has run for the last time.
  explicit Operators(Cluster& cluster);

  // Adds a host, bonds its stake and has every genesis validator vote to admit it. Call it last: a vote that comes
  // after the admission never takes effect, and holds up the operations behind it.
  Host& join(uint64_t stake_usd);
  void add_stake(protocol::ValidatorIndex validator, uint64_t amount_usd);
  void rotate_consensus_key(protocol::ValidatorIndex validator);
  void enqueue(protocol::ValidatorIndex validator, protocol::Operation operation);

 private:
  void fund(protocol::ValidatorIndex validator, uint64_t amount_usd);
  void tick();
  void submit_due_operations(const execution::StakingView& view);

  Cluster& cluster_;
  std::map<protocol::ValidatorIndex, std::vector<protocol::Operation>> operations_;  // by nonce
};

}  // namespace tuvalo::sim
