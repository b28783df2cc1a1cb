#include "audit/stream_checker.hpp"

namespace tuvalo::audit {
namespace {

constexpr Height stream_lifetime_blocks = 40;

// Without streams, a trader's actions are numbered by the time of sending.
uint64_t get_sequence(const OrderRecord& record) {
  return record.stream.sequence != 0 ? record.stream.sequence : record.intended_time_us;
}

}  // namespace

void StreamChecker::add_sent_order(const OrderRecord& record) {
  if (record.stream.sequence <= record.stream.awaited_count || record.stream.awaited_count == UINT16_MAX) return;
  uint64_t& sequence = get_stream(record).abandoned_sequence;
  sequence = std::max(sequence, record.stream.sequence - 1 - record.stream.awaited_count);
}

bool StreamChecker::can_skip(const OrderRecord& record) {
  const Stream& stream = get_stream(record);
  return record.stream.sequence != 0 && !is_named_cancel(record.action) &&
         record.stream.sequence <= std::max(stream.executed_sequence, stream.abandoned_sequence);
}

void StreamChecker::add_executed_order(const OrderRecord& record, Height height, ExecutedOrder& order) {
  const Arrival block_end{height, UINT32_MAX};
  const uint64_t sequence = get_sequence(record);
  order.deadline = order.arrival.height == 0 ? block_end : order.arrival;
  if (order.reported_refusal == Refusal(ActionRefusal::skipped)) {
    if (can_skip(record)) return;
    return findings_.add_violation(Promise::determinism,
                                   "action {} of trader {} was skipped at height {} without cause", sequence,
                                   record.trader, height);
  }
  Stream& stream = get_stream(record);
  // Once the chain has forgotten a stream, an action waits for every predecessor that it names.
  if (stream.ready.height + stream_lifetime_blocks < height)
    stream.next_sequence = record.stream.awaited_count == 0 ? sequence : 0;
  const bool is_ordered = !is_named_cancel(record.action);
  order.may_have_waited = is_ordered && record.stream.awaited_count > 0 &&
                          (sequence != stream.next_sequence || stream.ready.height == height);
  if (record.stream.sequence != 0 && (is_ordered || sequence == stream.next_sequence)) {
    stream.ready = sequence == stream.next_sequence ? std::max(stream.ready, order.deadline) : block_end;
    stream.next_sequence = sequence + 1;
    if (is_ordered) order.deadline = stream.ready;
  }
  if (is_ordered && sequence < stream.executed_sequence) {
    findings_.add_violation(Promise::determinism,
                            "action {} of trader {} executed at height {}, after action {} of its stream", sequence,
                            record.trader, height, stream.executed_sequence);
  }
  if (is_ordered) stream.executed_sequence = std::max(stream.executed_sequence, sequence);
  if (order.arrival.height != 0 &&
      (order.deadline.height < height || order.arrival.height + max_wait_blocks < height)) {
    findings_.add_violation(Promise::determinism,
                            "action {} of trader {} arrived at height {}, but waited until height {}", sequence,
                            record.trader, order.arrival.height, height);
  }
}

void check_block_order(std::span<const ExecutedOrder> orders, Findings& findings) {
  Arrival latest;
  for (const ExecutedOrder& order : orders) {
    if (order.deadline < latest) {
      findings.add_violation(Promise::determinism,
                             "block {} executed its envelope {} before its envelope {}, order {} of trader {}",
                             latest.height, latest.index, order.arrival.index, format_value(order.id), order.trader);
    }
    latest = std::max(latest, order.arrival);
  }
}

}  // namespace tuvalo::audit
