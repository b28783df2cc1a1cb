// One end of a simulated connection.
#pragma once

#include <deque>

#include "sim/network.hpp"

namespace tuvalo::sim {

class Endpoint final : public net::Connection, public std::enable_shared_from_this<Endpoint> {
 public:
  struct Identity {
    Socket socket;
    HostId peer_host = 0;
    uint16_t server_port = 0;
    std::optional<net::TlsCertificate> peer_certificate;
    net::ChannelBinding channel_binding{};
    net::Address remote_address;
  };

  Endpoint(Fabric& fabric, Identity identity, const net::ConnectionLimits& limits)
      : fabric_(fabric), identity_(std::move(identity)), limits_(limits) {}
  ~Endpoint() override { close(); }

  const Identity& get_identity() const { return identity_; }
  void set_queue(TaskQueue& queue) { identity_.socket.queue = &queue; }
  void set_peer(const std::shared_ptr<Endpoint>& peer) { peer_ = peer; }
  // Drops the frames in transit to this end, and reports an error to its owner after `delay`.
  void reset(Duration delay, net::CloseReason reason = net::CloseReason::transport_error);

  void start(net::ConnectionHandlers handlers) override;
  void send(net::SharedFrame frame) override;
  void send(ByteView frame) override { send(std::make_shared<const Bytes>(frame.begin(), frame.end())); }
  size_t get_queued_bytes() const override;
  size_t get_partial_frame_bytes() const override;
  void set_limits(const net::ConnectionLimits& limits) override { limits_ = limits; }
  void pause_reading() override { is_paused_ = true; }
  void resume_reading() override;
  void close() override;
  const std::optional<net::TlsCertificate>& get_peer_certificate() const override { return identity_.peer_certificate; }
  const net::ChannelBinding& get_channel_binding() const override { return identity_.channel_binding; }
  const net::Address& get_remote_address() const override { return identity_.remote_address; }

 private:
  struct Arrival {
    Instant time;
    net::SharedFrame frame;  // null for the end of the stream
  };

  void transmit(net::SharedFrame frame);
  void receive(net::SharedFrame frame);
  void schedule_delivery(Instant time);
  void deliver();
  void fail(net::CloseReason reason);

  Fabric& fabric_;
  Identity identity_;
  net::ConnectionLimits limits_;
  std::weak_ptr<Endpoint> peer_;
  std::shared_ptr<net::ConnectionHandlers> handlers_;
  std::deque<Arrival> arrivals_;
  size_t arrival_bytes_ = 0;
  Instant last_sent_at_ = Instant::min();
  bool is_delivery_scheduled_ = false;
  bool is_paused_ = false;
  bool is_reset_ = false;
  bool is_closed_ = false;
};

}  // namespace tuvalo::sim
