// A bot that sends a seeded flow of requests to a gateway, retries those without an outcome, and checks every answer
// against the record of the chain.
#pragma once

#include "sim/gateway_host.hpp"

namespace tuvalo::sim {

class GatewayBot {
 public:
  GatewayBot(Cluster& cluster, GatewayHost& gateway, const protocol::AccountId& account)
      : cluster_(cluster), gateway_(gateway), account_(account), market_(cluster.genesis.markets.front()) {}

  // Sends requests for `duration` of simulated time.
  void trade_for(Duration duration);
  // Each sends one request. The second needs a name that the first has had.
  void place_order(const std::string& name);
  void send_order_request(std::string_view route_name, const std::string& name, net::HttpFields fields = {});
  // Call these once every action has expired. The first checks the answers so far.
  void check_answers();
  // Pages through the lists. Without `has_missed_updates`, they must have every order with its status.
  void check_lists(bool has_missed_updates);

  size_t get_accepted_count() const { return chain_orders_.size(); }
  size_t get_trade_count() const { return chain_trades_.size(); }
  // Of every reply so far.
  const crypto::Hash& get_digest() const { return digest_; }

 private:
  struct ChainOrder {
    protocol::Size initial_size;
    protocol::Size filled_size{};
    bool has_ended = false;
    bool is_filled = false;
  };
  // The size of an attempt in lots is its number, so the chain shows which one it accepted.
  struct NamedOrder {
    int64_t attempt_count = 0;
    std::set<int64_t> failed_attempts;         // The gateway has said that they never execute.
    std::vector<boost::json::object> reports;  // What the gateway has shown of the order.
  };

  void send_request(std::string_view route_name, net::HttpFields fields,
                    std::function<void(const GatewayResult&)> on_reply);
  GatewayResult wait_for_reply(std::string_view route_name, const net::HttpFields& fields);
  void add_report(const std::string& name, const boost::json::object& order);
  void read_chain();
  const ChainOrder* find_chain_order(const std::string& name);
  void check_report(const boost::json::object& report, bool is_current);
  std::vector<boost::json::object> read_all_pages(std::string_view route_name, const char* cursor_name,
                                                  const char* id_name);
  void check_trades_and_incomes();

  Cluster& cluster_;
  GatewayHost& gateway_;
  protocol::AccountId account_;
  protocol::MarketParameters market_;
  std::map<std::string, NamedOrder> orders_;
  std::map<uint64_t, std::string> chain_ids_by_order_id_;
  crypto::Hash digest_{};

  protocol::Height read_height_;
  std::map<protocol::ClientOrderId, ChainOrder> chain_orders_;
  std::vector<std::string> chain_trades_;  // Their stealth addresses.
  protocol::Money balance_;
};

}  // namespace tuvalo::sim
