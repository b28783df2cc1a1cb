// The state that the parts of one client share. Private to this library.
#pragma once

#include <deque>
#include <set>

#include "client/action_stream.hpp"
#include "client/client.hpp"
#include "client/head_tracker.hpp"
#include "client/heartbeat_monitor.hpp"
#include "client/order_queue.hpp"
#include "client/stream_coverage.hpp"
#include "client/update_stream.hpp"

namespace tuvalo::client {

struct Account {
  protocol::AccountId id{};
  crypto::SigningKey key;
  std::optional<UpdateStream> stream;  // Empty until the client has a height.
  std::optional<bool> is_authorized;   // The last answer of the client's validator.
  ActionStream actions;
  StreamCoverage coverage;
  protocol::Height position_height;  // The head when the last position was taken. That action executes above it.
  std::vector<QueuedAction> queued_actions;  // From Client::enqueue(), and in no bundle yet.
  // The latest refusals for any kind of load, and for the account's own quota.
  Instant load_refusal_time = Instant::min();
  Instant quota_refusal_time = Instant::min();
  std::optional<protocol::Signature> login_signature;  // Of its delegation to Context::connection_key.
  bool is_renewing_login = false;    // Its validator has ended its login, and has not accepted a new one.
  uint64_t login_primary_count = 0;  // Session::primary_count_ when the primary answered its login; 0 after a logout.
  protocol::Height update_height;    // Of its latest update that was delivered or missed, or that a login reply named.
  protocol::Height read_height;      // Of the last read that was returned.
  HeartbeatMonitor heartbeats;
};

struct Context {
  ClientOptions options;
  Environment environment;
  // Callbacks lock it, so they do nothing once the client is released, and a listener may release it.
  std::weak_ptr<void> owner;
  HeadTracker head;
  std::optional<crypto::SigningKey> connection_key;  // Drawn for the first login.
  // A deque, because listeners add accounts while the client refers to others.
  std::deque<Account> accounts;
  boost::unordered_flat_map<protocol::AccountId, AccountIndex, FixedBytesHash> account_indexes;
  bool has_unsupported_epoch = false;    // From then on every connection fails with a message that names both versions.
  protocol::Height resumed_height;       // The highest AccountOptions::resume_after.
  protocol::Height synchronized_height;  // The head when Client::synchronize() last ended.
  // A primary with every account logged in has reached it, and so has announced every update up to it.
  protocol::Height subscribed_height;
  // How long one frame may keep arriving. It doubles whenever a frame exceeds it.
  Duration transfer_timeout = 4s;

  // The chain is known to have reached it.
  protocol::Height get_known_height() const { return std::max(head.get_height(), resumed_height); }
  Instant get_now() const { return environment.clock.get_now(); }
  Duration get_wall_clock_offset() const {
    return std::chrono::milliseconds(environment.clock.get_wall_time_ms()) - get_now().time_since_epoch();
  }
  // From half to one and a half times `delay`, so that clients that fail together do not retry together.
  Duration add_jitter(Duration delay) const {
    return delay / 2 + Duration(environment.random.generate_u64() % static_cast<uint64_t>(delay.count() + 1));
  }
  ChainVerifier& get_verifier() const { return *options.verifier; }
  Listener& get_listener() const { return environment.listener; }

  // By the latest validator set.
  bool has_stake(const std::set<protocol::ValidatorIndex>& validators, protocol::Threshold threshold) const {
    const protocol::CommitteePtr committee = get_verifier().get_latest_committee();
    protocol::Stake stake;
    for (const protocol::ValidatorIndex validator : validators) stake += committee->get_stake(validator);
    return committee->is_reached(threshold, stake);
  }

  std::optional<AccountIndex> find_account_index(const protocol::AccountId& account) const {
    const auto found = account_indexes.find(account);
    return found != account_indexes.end() ? std::optional(found->second) : std::nullopt;
  }
};

}  // namespace tuvalo::client
