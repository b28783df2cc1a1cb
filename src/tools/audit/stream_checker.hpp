// P2's order of execution. A stream's actions execute in ascending sequence, and an action executes as soon as its
// block reaches it, unless a predecessor is missing. A cancel of one named order never waits and is never too late.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "audit/findings.hpp"
#include "audit/history.hpp"

namespace tuvalo::audit {

// A point in the sequence in which blocks present envelopes for execution.
struct Arrival {
  Height height = 0;
  uint32_t index = 0;
  auto operator<=>(const Arrival&) const = default;
};

struct ExecutedOrder {
  uint32_t position = 0;
  TraderIndex trader = 0;
  Hash id{};
  uint64_t expiry_time_ms = 0;
  std::optional<AccountOperation> action;  // Empty for a refused order that only an Answer names.
  std::optional<Refusal> reported_refusal{};
  Height run_last_height = 0;
  Arrival arrival{};             // Zero if the bodies are pruned.
  Arrival deadline{};            // No envelope that arrives after this may execute before the order.
  bool may_have_waited = false;  // For a predecessor that was missing at the start of the block.
  std::optional<Hash> atomic_bundle_id{};
};

// Of an action after a gap. Its expiry height ends the wait too.
inline constexpr Height max_wait_blocks = 3;

// One object follows one history.
class StreamChecker {
 public:
  explicit StreamChecker(Findings& findings) : findings_(findings) {}

  // Takes every order before the first height at which it may execute.
  void add_sent_order(const OrderRecord& record);
  // Takes the orders in execution order, and sets `order.deadline`.
  void add_executed_order(const OrderRecord& record, Height height, ExecutedOrder& order);
  // Whether the stream has gone on without the action, or its client has asked it to.
  bool can_skip(const OrderRecord& record);

 private:
  struct Stream {
    uint64_t executed_sequence = 0;   // The highest, named cancels aside.
    uint64_t abandoned_sequence = 0;  // The highest that a later action does not wait for.
    uint64_t next_sequence = 1;       // It need not wait beyond `ready`.
    Arrival ready;
  };

  Stream& get_stream(const OrderRecord& record) { return streams_[{record.trader, record.stream.id}]; }

  Findings& findings_;
  boost::unordered_flat_map<std::pair<TraderIndex, uint64_t>, Stream> streams_;
};

// `orders` are those of all histories in one block, in execution order.
void check_block_order(std::span<const ExecutedOrder> orders, Findings& findings);

}  // namespace tuvalo::audit
