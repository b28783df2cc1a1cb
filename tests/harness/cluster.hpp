// A devnet of real processes in a temporary directory, on free loopback ports. It is stopped and deleted with the
// object, and also if the test program dies. After a failed test it prints the end of each node's log.
#pragma once

#include <boost/json.hpp>

#include "client/trader.hpp"
#include "devnet/devnet.hpp"
#include "harness/process.hpp"

namespace tuvalo::harness {

namespace json = boost::json;

// Returns nothing if the server does not answer with status 200.
std::optional<json::object> fetch_json(const std::string& url, const std::string& target);
// Waits until the node at `url` reports `state`, and returns that status.
json::object wait_for_state(const std::string& url, std::string_view state);
// Waits until the node at `url` has finalized the block at `height`, and returns that block.
json::object wait_for_block(const std::string& url, int64_t height);

class Cluster {
 public:
  // Runs `tuvalo devnet COMMAND` with `options`. Unless they say otherwise, the chain is small and has no proof cost.
  explicit Cluster(const Arguments& options = {}, const std::string& command = "up");
  ~Cluster();

  const devnet::Devnet& get_devnet() const { return devnet_; }
  // A path for the test's own files.
  Path get_path(const std::string& name) const { return directory_.get_path() / name; }
  // The node's entry in devnet.json.
  json::object get_node(const devnet::Node& node) const;
  json::object get_validator(size_t index) const {
    return get_node({.role = devnet::Role::validator, .index = static_cast<uint32_t>(index)});
  }
  std::string get_url(size_t validator_index) const { return devnet_.nodes.at(validator_index).http_url; }
  Path get_config_path(size_t validator_index) const {
    return devnet_.get_config_path(devnet_.nodes.at(validator_index));
  }

  int64_t get_height(size_t validator_index) const;
  // Waits until the validator is live and has finalized `block_count` more blocks.
  void wait_for_progress(size_t validator_index, int64_t block_count = 10) const;
  void signal_validator(size_t index, int signal_number) const;
  // Runs `tuvalo devnet COMMAND` on this devnet, and returns its output.
  std::string run_command(const std::string& command, const Arguments& options = {}) const;

  std::unique_ptr<client::Trader> connect_trader(uint32_t trader_index, client::Listener* listener = nullptr) const;
  // Returns once the load's clock has started.
  std::unique_ptr<Process> start_load(const Arguments& options) const;
  // Waits for the load, requires `tuvalo check` to pass on its history, and returns its report.
  json::object finish_load(Process& load) const;

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<FILE, int (*)(FILE*)> watchdog_;
  devnet::Devnet devnet_;
};

// A good-till-cancelled order for `size` lots at the first oracle price of market 0.
protocol::PlaceOrder make_order(const devnet::Devnet& devnet, protocol::ClientOrderId id, protocol::Side side,
                                int64_t size = 1);

}  // namespace tuvalo::harness
