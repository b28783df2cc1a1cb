// Finds a height that covers every block that was final when the search began, or finds that the chain has halted. It
// asks the client's own validator, and all the others only if that one shows no new block.
#pragma once

#include "client/link.hpp"

namespace tuvalo::client {

class Synchronizer final : private LinkListener {
 public:
  struct Target {
    protocol::Height height;
    protocol::ValidatorIndex validator = 0;  // It has shown the result of `height`.
    bool is_halted = false;
  };

  explicit Synchronizer(Context& context) : context_(context) {}

  // A search that is under way may have missed newer blocks, so the next one serves all calls that come during it.
  void start(std::function<void()> on_synchronized);
  bool is_busy() const { return !handlers_.empty(); }
  // `primary` is null between connections.
  void poll(Link* primary);
  Instant get_next_deadline() const;
  // Requires that `status` has a certificate, which is verified.
  void add_status(const Link& link, const protocol::Status& status);

  std::optional<Target> find_target() const;
  // Whether the newest block that `validator` has shown is too old to wait for its successors.
  bool is_lagging(protocol::ValidatorIndex validator) const;
  void clear_observations() { observations_.clear(); }
  // Closes the links and calls the handlers.
  void finish();

 private:
  struct Observation {
    protocol::Height height;
    Instant request_time;
    Duration age{};
    bool is_stalled = false;
    Instant first_request_time;  // Of the first status with this height.
  };

  Result<> on_message(Link& link, protocol::ValidatorMessage& message) override;
  void on_close(Link& link, const Error& error) override;
  void start_next_search();
  bool is_unreachable(protocol::ValidatorIndex validator) const;

  Context& context_;
  std::vector<std::function<void()>> handlers_;
  std::vector<std::function<void()>> next_handlers_;
  Instant start_time_;
  Instant poll_time_;
  std::map<protocol::ValidatorIndex, Observation> observations_;
  std::map<protocol::ValidatorIndex, LinkPtr> links_;  // Null once closed.
  Instant open_time_;                                  // Of `links_`.
};

}  // namespace tuvalo::client
