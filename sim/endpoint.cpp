#include "sim/endpoint.hpp"

namespace tuvalo::sim {

constexpr size_t socket_buffer_bytes = 4 << 20;

void Endpoint::start(net::ConnectionHandlers handlers) {
  if (is_closed_) return;
  handlers_ = std::make_shared<net::ConnectionHandlers>(std::move(handlers));
  schedule_delivery(fabric_.scheduler_.get_now());
}

void Endpoint::resume_reading() {
  is_paused_ = false;
  schedule_delivery(fabric_.scheduler_.get_now());
}

void Endpoint::send(net::SharedFrame frame) {
  const std::shared_ptr<Endpoint> peer = peer_.lock();
  if (!peer || is_closed_) return;
  if (fabric_.observer_) fabric_.observer_(identity_.server_port, *frame);
  if (const FrameFilter& filter = fabric_.conditions_[identity_.socket.host].filter) {
    frame = filter(identity_.peer_host, identity_.server_port, std::move(frame));
    if (!frame) return;
  }
  transmit(std::move(frame));
  if (get_queued_bytes() <= limits_.max_queued_bytes) return;
  reset({}, net::CloseReason::send_queue_full);
  peer->reset({});
}

void Endpoint::transmit(net::SharedFrame frame) {
  const size_t byte_count = frame ? frame->size() : 0;
  auto on_sent = [weak = peer_, frame = std::move(frame)] {
    if (const std::shared_ptr<Endpoint> peer = weak.lock()) peer->receive(frame);
  };
  Uplink* link = fabric_.find_bottleneck(identity_.socket.host, identity_.peer_host);
  if (link == nullptr) return on_sent();
  link->send(this, byte_count, std::move(on_sent));
}

size_t Endpoint::get_partial_frame_bytes() const {
  const Uplink* link = fabric_.find_bottleneck(identity_.peer_host, identity_.socket.host);
  if (link == nullptr || !arrivals_.empty() || fabric_.is_cut(identity_.peer_host, identity_.socket.host)) return 0;
  return link->get_partial_frame_bytes(peer_.lock().get());
}

size_t Endpoint::get_queued_bytes() const {
  const std::shared_ptr<Endpoint> peer = peer_.lock();
  return peer ? std::max(peer->arrival_bytes_, socket_buffer_bytes) - socket_buffer_bytes : 0;
}

void Endpoint::receive(net::SharedFrame frame) {
  if (is_closed_ || is_reset_) return;
  const Instant now = fabric_.scheduler_.get_now();
  const bool shares_packet = std::exchange(last_sent_at_, now) == now && !arrivals_.empty();
  const Instant time = shares_packet ? now : now + fabric_.draw_delay(identity_.peer_host, identity_.socket.host);
  arrival_bytes_ += frame ? frame->size() : 0;
  arrivals_.push_back({time, std::move(frame)});
  schedule_delivery(arrivals_.front().time);
}

void Endpoint::schedule_delivery(Instant time) {
  if (std::exchange(is_delivery_scheduled_, true)) return;
  identity_.socket.queue->add(time, [weak = weak_from_this()] {
    if (const std::shared_ptr<Endpoint> endpoint = weak.lock()) endpoint->deliver();
  });
}

void Endpoint::deliver() {
  is_delivery_scheduled_ = false;
  const Instant now = fabric_.scheduler_.get_now();
  // A use count of 1 means that a handler has released the connection.
  while (handlers_ && !is_paused_ && !arrivals_.empty() && weak_from_this().use_count() > 1) {
    if (fabric_.is_cut(identity_.peer_host, identity_.socket.host)) {
      return schedule_delivery(now + fabric_.scheduler_.draw(20ms, 200ms));
    }
    if (arrivals_.front().time > now) return schedule_delivery(arrivals_.front().time);
    const net::SharedFrame frame = std::move(arrivals_.front().frame);
    arrivals_.pop_front();
    if (!frame) return fail(net::CloseReason::closed_by_peer);
    arrival_bytes_ -= frame->size();
    if (frame->size() > limits_.max_frame_bytes) return fail(net::CloseReason::frame_too_large);
    const auto handlers = handlers_;
    handlers->on_frame(*frame);
  }
}

void Endpoint::reset(Duration delay, net::CloseReason reason) {
  if (std::exchange(is_reset_, true)) return;
  arrivals_.clear();
  peer_.reset();
  identity_.socket.queue->add(fabric_.scheduler_.get_now() + delay, [weak = weak_from_this(), reason] {
    const std::shared_ptr<Endpoint> endpoint = weak.lock();
    if (endpoint && endpoint->handlers_) {
      endpoint->fail(reason);
    } else if (endpoint) {
      endpoint->arrivals_.push_back({});
    }
  });
}

void Endpoint::fail(net::CloseReason reason) {
  const auto handlers = handlers_;
  close();
  if (handlers->on_close) handlers->on_close({reason, "the simulated connection ended"});
}

void Endpoint::close() {
  if (std::exchange(is_closed_, true)) return;
  transmit(nullptr);
  arrivals_.clear();
  handlers_.reset();
}

}  // namespace tuvalo::sim
