#include "sim/uplink.hpp"

namespace tuvalo::sim {

constexpr size_t max_turn_bytes = 16 << 10;

void Uplink::send(const net::Connection* connection, size_t byte_count, Task on_sent) {
  const bool was_idle = flows_.empty();
  auto flow = std::ranges::find(flows_, connection, &Flow::connection);
  if (flow == flows_.end()) flow = flows_.insert(flow, Flow{connection});
  flow->frames.push_back({byte_count, byte_count, std::move(on_sent)});
  if (was_idle) start_turn();
}

size_t Uplink::get_partial_frame_bytes(const net::Connection* connection) const {
  const auto flow = std::ranges::find(flows_, connection, &Flow::connection);
  return flow != flows_.end() ? flow->frames.front().byte_count - flow->frames.front().unsent_byte_count : 0;
}

void Uplink::start_turn() {
  size_t byte_count = 0;
  for (const Frame& frame : flows_.front().frames) {
    byte_count = std::min(byte_count + frame.unsent_byte_count, max_turn_bytes);
    if (byte_count == max_turn_bytes) break;
  }
  scheduler_.run_after(Duration(byte_count * std::micro::den / bytes_per_second_),
                       [=, this] { finish_turn(byte_count); });
}

void Uplink::finish_turn(size_t byte_count) {
  std::deque<Frame>& frames = flows_.front().frames;
  for (; !frames.empty() && frames.front().unsent_byte_count <= byte_count; frames.pop_front()) {
    byte_count -= frames.front().unsent_byte_count;
    frames.front().on_sent();
  }
  if (!frames.empty()) {
    frames.front().unsent_byte_count -= byte_count;
    flows_.push_back(std::move(flows_.front()));
  }
  flows_.pop_front();
  if (!flows_.empty()) start_turn();
}

}  // namespace tuvalo::sim
