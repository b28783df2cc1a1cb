// The fixture of the directed scenarios: a simulated cluster with two traders.
#pragma once

#include <gmock/gmock.h>

#include "protocol/supported_version.hpp"
#include "sim/trader.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::sim {

inline std::optional<transport::PeerMessage> decode_peer_message(const Bytes& frame, uint16_t server_port) {
  if (server_port == client_port || frame.empty() || frame == protocol::make_version_greeting()) return std::nullopt;
  return decode<transport::PeerMessage>(frame).value();
}

template <class Group, class Message>
bool holds_message(const Bytes& frame, uint16_t server_port) {
  const auto message = decode_peer_message(frame, server_port);
  return message && std::get_if<Message>(std::get_if<Group>(&*message)) != nullptr;
}

class ClusterTest : public testing::Test {
 protected:
  // Returns once two traders trade.
  void start(const ClusterOptions& options = {}) {
    cluster.emplace(options).start_all();
    traders.emplace_back(*cluster, 32, TraderOptions{client::PromisePath::direct});
    traders.emplace_back(*cluster, 33, TraderOptions{client::PromisePath::light});
    ASSERT_TRUE(wait_until([&] { return traders[0].get_saved_count() > 1 && traders[1].get_saved_count() > 1; }));
  }

  bool wait_until(const std::function<bool()>& condition) { return cluster->scheduler.run_until(condition, 30s); }
  void run_for(Duration duration) { cluster->scheduler.run_for(duration); }
  protocol::Epoch get_epoch() const { return cluster->checker.get_epoch_info().epoch; }
  Host& get_host(HostId host) { return cluster->hosts[host]; }

  bool wait_for_epochs(uint32_t count) {
    return wait_until([&, epoch = get_epoch() + count] { return get_epoch() >= epoch; });
  }

  bool wait_until_all_vote() {
    return wait_until(
        [&, height = cluster->checker.get_finalized_height() + 3] { return cluster->has_caught_up(height); });
  }

  // `action` runs once, right after `host` first sends such a message.
  template <class Group, class Message>
  void run_after_first(HostId host, std::function<void()> action) {
    cluster->fabric.edit_conditions(host).filter = [this, action = std::move(action)](HostId, uint16_t server_port,
                                                                                      net::SharedFrame frame) mutable {
      if (action && holds_message<Group, Message>(*frame, server_port)) {
        cluster->scheduler.run_after({}, std::exchange(action, nullptr));
      }
      return frame;
    };
  }

  int read_counter(HostId host, std::string_view name) {
    std::optional<std::string> text;
    get_host(host).validator->format_metrics(node::Audience::operator_only,
                                             [&](std::string metrics) { text = std::move(metrics); });
    EXPECT_TRUE(wait_until([&] { return text.has_value(); }));
    const std::string prefix = fmt::format("\ntuvalo_{} ", name);
    return std::stoi(text->substr(text->find(prefix) + prefix.size()));
  }

  void empty_disk(HostId host) { cluster->replace_disk(get_host(host), std::make_unique<storage::MemoryFileSystem>()); }

  void expect_clean_history() {
    EXPECT_TRUE(wait_until_all_vote());
    for (Trader& trader : traders) trader.stop_trading();
    EXPECT_TRUE(wait_until([&] { return traders[0].get_unresolved_count() + traders[1].get_unresolved_count() == 0; }));
    for (Trader& trader : traders) trader.check_history();
    EXPECT_EQ(cluster->checker.get_violation(), "");
  }

  std::optional<Cluster> cluster;
  std::deque<Trader> traders;
};

}  // namespace tuvalo::sim
