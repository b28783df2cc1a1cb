#include "ingress/sessions.hpp"

namespace tuvalo::ingress {

OwnerKey OwnerKey::create(const protocol::AccountId& account, const protocol::PublicKey& key) {
  protocol::AccountId share_id = crypto::derive_account_id(key);
  if (share_id != account) std::ranges::transform(share_id, account, share_id.begin(), std::bit_xor<uint8_t>());
  return {account, share_id};
}

Session& Sessions::add(net::ConnectionPtr connection, Instant now) {
  ownerless_ids_.insert(++last_id_);
  return sessions_[last_id_] = Session{.id = last_id_, .connection = std::move(connection), .last_frame_time = now};
}

void Sessions::remove(Session& session) {
  for (const auto& [account, login] : session.logins) detach(session, account, login);
  if (session.validator_key) --validator_session_count_;
  remove_holdings(session);
  session.connection->close();
  sessions_.erase(SessionId{session.id});
}

Session* Sessions::find(SessionId id) {
  const auto found = sessions_.find(id);
  return found != sessions_.end() ? &found->second : nullptr;
}

std::vector<SessionId> Sessions::get_ids() const {
  std::vector<SessionId> ids;
  ids.reserve(sessions_.size());
  for (const auto& [id, session] : sessions_) ids.push_back(id);
  return ids;
}

void Sessions::log_in(Session& session, const protocol::AccountId& account, const protocol::AuthorizedKey& key) {
  AccountEntry& entry = accounts_[account];
  if (session.was_ever_subscribed) subscribed_accounts_.emplace(account, &entry);
  remove_holdings(session);
  ActiveLogin& login = session.logins[account];
  add_holdings(session);
  if (login.account == nullptr) {
    entry.sessions.push_back(&session);
    ++login_count_;
  }
  expiries_.erase({login.expiry_time_ms, {session.id, account}});
  if (key.expiry_time_ms != UINT64_MAX) expiries_.insert({key.expiry_time_ms, {session.id, account}});
  login = {key, &entry};
}

void Sessions::log_in_validator(Session& session, const protocol::PublicKey& consensus_key) {
  if (!std::exchange(session.validator_key, consensus_key)) ++validator_session_count_;
  set_owner(session, OwnerKey::create(crypto::derive_account_id(consensus_key), consensus_key));
}

void Sessions::set_owner(Session& session, const OwnerKey& owner) {
  if (session.owner) return;
  remove_holdings(session);
  session.owner = owner;
  add_holdings(session);
}

Session* Sessions::find_excess_session(size_t max_session_count, size_t max_login_count) {
  if (login_count_ > max_login_count)
    return find((ownerless_login_counts_.empty() ? owner_login_counts_ : ownerless_login_counts_).rbegin()->second);
  const size_t owned_count = sessions_.size() - ownerless_ids_.size();
  if (owned_count > 0 && owned_count + compute_session_reserve(max_session_count) > max_session_count)
    return find(owner_session_counts_.rbegin()->second);
  return sessions_.size() > max_session_count ? find(*ownerless_ids_.begin()) : nullptr;
}

void Sessions::remove_holdings(const Session& session) {
  if (!session.owner) {
    ownerless_ids_.erase(session.id);
    ownerless_login_counts_.erase({session.logins.size(), session.id});
    return;
  }
  Owner& owner = owners_.at(session.owner->account);
  remove_ranks(owner);
  KeyHoldings& holdings = owner.at(session.owner->share_id);
  holdings.session_ids.erase(session.id);
  holdings.login_count -= session.logins.size();
  if (holdings.session_ids.empty()) owner.erase(session.owner->share_id);
  if (!owner.empty()) return add_ranks(owner);
  owners_.erase(session.owner->account);
}

void Sessions::add_holdings(const Session& session) {
  if (!session.owner) {
    ownerless_ids_.insert(session.id);
    if (!session.logins.empty()) ownerless_login_counts_.emplace(session.logins.size(), session.id);
    return;
  }
  Owner& owner = owners_[session.owner->account];
  if (!owner.empty()) remove_ranks(owner);
  KeyHoldings& holdings = owner[session.owner->share_id];
  holdings.is_delegated = session.owner->share_id != session.owner->account;
  holdings.session_ids.insert(session.id);
  holdings.login_count += session.logins.size();
  add_ranks(owner);
}

Sessions::Ranking::value_type Sessions::compute_rank(const Owner& owner, const auto& get_count) {
  size_t total_count = 0;
  std::tuple<bool, size_t, SessionId> first_to_close;
  for (const auto& [share_id, holdings] : owner) {
    const size_t count = std::invoke(get_count, holdings);
    total_count += count;
    first_to_close = std::max(first_to_close, {holdings.is_delegated, count, *holdings.session_ids.rbegin()});
  }
  return {total_count, std::get<2>(first_to_close)};
}

void Sessions::remove_ranks(const Owner& owner) {
  owner_session_counts_.erase(compute_rank(owner, &KeyHoldings::get_session_count));
  owner_login_counts_.erase(compute_rank(owner, &KeyHoldings::login_count));
}

void Sessions::add_ranks(const Owner& owner) {
  owner_session_counts_.insert(compute_rank(owner, &KeyHoldings::get_session_count));
  owner_login_counts_.insert(compute_rank(owner, &KeyHoldings::login_count));
}

void Sessions::log_out(Session& session, const protocol::AccountId& account) {
  const auto found = session.logins.find(account);
  if (found == session.logins.end()) return;
  detach(session, account, found->second);
  remove_holdings(session);
  session.logins.erase(found);
  add_holdings(session);
}

const AccountEntry* Sessions::find_account(const protocol::AccountId& account) const {
  const auto found = accounts_.find(account);
  return found != accounts_.end() ? &found->second : nullptr;
}

// Only a session's first subscription visits its logins, so repeating the request costs no more.
void Sessions::set_subscribed(Session& session, bool is_subscribed) {
  session.is_subscribed = is_subscribed;
  if (!is_subscribed || std::exchange(session.was_ever_subscribed, true)) return;
  for (const auto& [account, login] : session.logins) subscribed_accounts_.emplace(account, login.account);
}

const AccountEntry* Sessions::find_subscribed_account(const protocol::AccountId& account) const {
  const auto found = subscribed_accounts_.find(account);
  return found != subscribed_accounts_.end() ? found->second : nullptr;
}

std::vector<LoginId> Sessions::find_expired_logins(uint64_t time_ms) const {
  std::vector<LoginId> expired;
  for (const auto& [expiry_time_ms, login] : expiries_) {
    if (expiry_time_ms >= time_ms) break;
    expired.push_back(login);
  }
  return expired;
}

void Sessions::detach(const Session& session, const protocol::AccountId& account, const ActiveLogin& login) {
  expiries_.erase({login.expiry_time_ms, {session.id, account}});
  AccountEntry& entry = *login.account;
  entry.sessions.erase(std::ranges::find(entry.sessions, &session));
  if (entry.sessions.empty()) {
    subscribed_accounts_.erase(account);
    accounts_.erase(account);
  }
  --login_count_;
}

}  // namespace tuvalo::ingress
