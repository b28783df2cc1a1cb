// The open connections and the accounts logged in on them. Keys and connections cost nothing, so when either pool is
// full, connections without a funded account give way first, and then the account that holds the most, its delegated
// keys before its account key.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>
#include <unordered_map>

#include "flow/token_bucket.hpp"
#include "ingress/batcher.hpp"
#include "net/network.hpp"
#include "promises/promised_orders.hpp"

namespace tuvalo::ingress {

struct Session;

// Exists while any connection is logged in to the account.
struct AccountEntry {
  boost::container::small_vector<Session*, 1> sessions;
};

struct ActiveLogin : protocol::AuthorizedKey {
  AccountEntry* account = nullptr;
};

// A funded account or a validator, with the key that a connection has used for it.
struct OwnerKey {
  protocol::AccountId account{};
  // Equals `account` for the account key, and is otherwise distinct for each account and key.
  protocol::AccountId share_id{};

  static OwnerKey create(const protocol::AccountId& account, const protocol::PublicKey& key);
};

struct Session {
  SessionId id = 0;
  net::ConnectionPtr connection;
  Instant last_frame_time;

  bool has_hello = false;
  bool is_subscribed = false;
  bool was_ever_subscribed = false;
  std::optional<protocol::PublicKey> validator_key;  // Set if another ingress has logged in with its consensus key.
  protocol::Epoch known_epoch;                       // The trader holds the proofs up to it.
  protocol::Epoch announced_epoch;                   // The last one sent in a Status.

  boost::unordered_flat_map<protocol::AccountId, ActiveLogin, FixedBytesHash> logins;
  // The first funded account that it has used, or its validator. Connections and reads are shared out by it.
  std::optional<OwnerKey> owner;
  Instant rationed_end_time = Instant::min();  // Until then it is told to pass admission before it asks a leader.
  std::optional<promises::Slot> announced_open_slot;
  promises::Slot last_promised_slot;  // The highest of the promises that it has been sent.
  flow::TokenBucket work;
  size_t pause_count = 0;
  size_t pending_read_count = 0;
  std::vector<uint32_t> update_indexes;     // Of the latest block's updates that are not sent yet.
  std::vector<uint32_t> heartbeat_indexes;  // The same for its heartbeats.
  protocol::Height markets_height;          // Of the last ProvenMarkets pushed.

  bool has_queued_push() const { return !update_indexes.empty() || !heartbeat_indexes.empty(); }
};

using LoginId = std::pair<SessionId, protocol::AccountId>;

// This many of the sessions are left to those without an owner, which every new connection is at first.
constexpr size_t compute_session_reserve(size_t max_session_count) { return (max_session_count + 15) / 16; }

class Sessions {
 public:
  Session& add(net::ConnectionPtr connection, Instant now);
  // Closes the connection and invalidates `session`.
  void remove(Session& session);
  Session* find(SessionId id);
  // A copy, so the caller may remove sessions while it iterates.
  std::vector<SessionId> get_ids() const;

  // Replaces the session's earlier login to the same account.
  void log_in(Session& session, const protocol::AccountId& account, const protocol::AuthorizedKey& key);
  void log_out(Session& session, const protocol::AccountId& account);
  const AccountEntry* find_account(const protocol::AccountId& account) const;
  void set_subscribed(Session& session, bool is_subscribed);
  // As find_account(), but may be null if no session of the account is subscribed. Direct clients log in to every
  // validator and subscribe at one, so this searches a much smaller table.
  const AccountEntry* find_subscribed_account(const protocol::AccountId& account) const;
  // The logins whose key expires before `time_ms`.
  std::vector<LoginId> find_expired_logins(uint64_t time_ms) const;

  void log_in_validator(Session& session, const protocol::PublicKey& consensus_key);

  // Does nothing if the session has an owner.
  void set_owner(Session& session, const OwnerKey& owner);
  // The next session to close, or null if both pools are within their limits.
  Session* find_excess_session(size_t max_session_count, size_t max_login_count);

  size_t get_trader_session_count() const { return sessions_.size() - validator_session_count_; }
  size_t get_login_count() const { return login_count_; }

 private:
  struct KeyHoldings {
    std::set<SessionId> session_ids;
    size_t login_count = 0;
    bool is_delegated = false;

    size_t get_session_count() const { return session_ids.size(); }
  };
  using Owner = std::map<protocol::AccountId, KeyHoldings>;  // By OwnerKey::share_id.
  // Each holder's count, and the session that it gives up first.
  using Ranking = std::set<std::pair<size_t, SessionId>>;

  // Every change of a session's logins or owner lies between these two.
  void remove_holdings(const Session& session);
  void add_holdings(const Session& session);
  // `get_count` gives a key's part of the pool. Requires a key in `owner`.
  static Ranking::value_type compute_rank(const Owner& owner, const auto& get_count);
  void remove_ranks(const Owner& owner);
  void add_ranks(const Owner& owner);
  void detach(const Session& session, const protocol::AccountId& account, const ActiveLogin& login);

  // Both are node-based, because sessions and accounts point at each other.
  std::unordered_map<SessionId, Session> sessions_;
  std::unordered_map<protocol::AccountId, AccountEntry, FixedBytesHash> accounts_;
  boost::unordered_flat_map<protocol::AccountId, const AccountEntry*, FixedBytesHash> subscribed_accounts_;
  std::set<std::pair<uint64_t, LoginId>> expiries_;  // Of trade-only keys.
  boost::unordered_flat_map<protocol::AccountId, Owner, FixedBytesHash> owners_;
  Ranking owner_session_counts_;
  Ranking owner_login_counts_;
  std::set<SessionId> ownerless_ids_;
  Ranking ownerless_login_counts_;
  SessionId last_id_ = 0;
  size_t login_count_ = 0;
  size_t validator_session_count_ = 0;
};

}  // namespace tuvalo::ingress
