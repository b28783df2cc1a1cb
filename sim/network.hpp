// Connections between simulated hosts. As with TCP, a connection delivers its frames in order: a lost packet or a cut
// link delays them, and only a reset loses them. Frames of different connections overtake each other freely.
#pragma once

#include <map>
#include <set>

#include "net/network.hpp"
#include "sim/uplink.hpp"

namespace tuvalo::sim {

using HostId = size_t;

// Sees each frame that a host sends. Returns the frame to send in its place, or null to send none.
using FrameFilter = std::function<net::SharedFrame(HostId receiver, uint16_t server_port, net::SharedFrame frame)>;

using FrameObserver = std::function<void(uint16_t server_port, const Bytes& frame)>;

struct HostConditions {
  Duration extra_delay{};  // on each of its links, each way
  uint64_t loss_percent = 0;
  FrameFilter filter;
};

// One end of a connection, as its process sees it.
struct Socket {
  HostId host = 0;
  TaskQueue* queue = nullptr;
};

class Endpoint;

class Fabric {
 public:
  Fabric(Scheduler& scheduler, Duration max_delay) : scheduler_(scheduler), max_delay_(max_delay) {}

  HostConditions& edit_conditions(HostId host) { return conditions_[host]; }
  // `observer` sees each frame that any host sends, before that host's filter.
  void set_observer(FrameObserver observer) { observer_ = std::move(observer); }
  // Limits all that `host` sends from now on. Call it at most once for each host.
  void limit_bandwidth(HostId host, uint64_t bytes_per_second) {
    uplinks_.try_emplace(host, scheduler_, bytes_per_second);
  }
  // Limits all that `host` receives from hosts without a limit of their own. A later call changes the rate.
  void limit_inbound_bandwidth(HostId host, uint64_t bytes_per_second) {
    downlinks_.try_emplace(host, scheduler_, bytes_per_second).first->second.set_rate(bytes_per_second);
  }
  // Holds back what `sender` sends to `receiver`.
  void cut_link(HostId sender, HostId receiver) { cut_links_.emplace(sender, receiver); }
  void heal_links() { cut_links_.clear(); }
  // Hosts that share an address: `peer` reaches `visible` under it, and never `hidden`.
  void choose_twin(HostId peer, HostId visible, HostId hidden);
  // Ends the host's connections and loses what is in transit. Its peers notice after `notice_delay`.
  void reset_connections(HostId host, Duration notice_delay, std::optional<HostId> peer = {});

  Result<std::unique_ptr<net::Listener>> listen(Socket socket, net::ListenOptions options,
                                                net::AcceptHandler on_accept);
  void connect(Socket socket, net::ConnectOptions options, net::ConnectHandler on_connect);

 private:
  friend class Endpoint;
  struct Server;
  class Listener;
  struct Attempt;

  bool is_cut(HostId sender, HostId receiver) const { return cut_links_.contains({sender, receiver}); }
  // Null if the bandwidth is unlimited.
  Uplink* find_bottleneck(HostId sender, HostId receiver);
  Duration draw_delay(HostId sender, HostId receiver);
  std::shared_ptr<Server> find_server(HostId client, const net::Address& address);
  void try_connect(const std::shared_ptr<Attempt>& attempt);
  void accept(const std::shared_ptr<Attempt>& attempt, const std::shared_ptr<Server>& server,
              const net::TlsCertificate& server_certificate);

  Scheduler& scheduler_;
  Duration max_delay_;
  FrameObserver observer_;
  std::map<HostId, HostConditions> conditions_;
  std::map<HostId, Uplink> uplinks_;
  std::map<HostId, Uplink> downlinks_;
  std::set<std::pair<HostId, HostId>> cut_links_;
  std::set<std::pair<HostId, HostId>> hidden_links_;
  std::vector<std::weak_ptr<Server>> servers_;
  std::vector<std::weak_ptr<Endpoint>> endpoints_;
};

}  // namespace tuvalo::sim
