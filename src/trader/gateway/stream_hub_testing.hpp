// Stand-ins for the HTTP server, which record what a StreamHub sends.
#pragma once

#include "gateway/stream_hub.hpp"

namespace tuvalo::gateway {

struct RecordingSocket final : net::WebSocket {
  void send(std::string message) override { calls.push_back(std::move(message)); }
  void send_deferred(std::function<std::string()> build_message) override { send(build_message()); }
  void close() override { calls.emplace_back("close"); }
  void abort() override { calls.emplace_back("abort"); }

  std::vector<std::string> calls;
};

struct UpgradeResponder final : net::HttpResponder {
  void reply(net::HttpResponse /*response*/) override {}
  bool is_websocket_upgrade() const override { return true; }
  void accept_websocket(net::WebSocketHandlers accepted) override { handlers = std::move(accepted); }
  void post(Task task) override { task(); }

  net::WebSocketHandlers handlers;
};

}  // namespace tuvalo::gateway
