#include "ingress/sessions.hpp"

namespace tuvalo::ingress {

Session& Sessions::add(net::ConnectionPtr connection, Instant now) {
  ++last_id_;
  return sessions_[last_id_] = Session{.id = last_id_, .connection = std::move(connection), .last_frame_time = now};
}

void Sessions::remove(Session& session) {
  for (const auto& [account, login] : session.logins) detach(session, account, login);
  if (session.validator_key) --validator_session_count_;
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

void Sessions::log_in(Session& session, const protocol::AccountId& account, const protocol::PublicKey& key,
                      uint64_t expiry_time_ms) {
  AccountEntry& entry = accounts_[account];
  ActiveLogin& login = session.logins[account];
  if (login.account == nullptr) {
    entry.sessions.push_back(&session);
    ++login_count_;
  }
  expiries_.erase({login.expiry_time_ms, {session.id, account}});
  if (expiry_time_ms != UINT64_MAX) expiries_.insert({expiry_time_ms, {session.id, account}});
  login = {key, expiry_time_ms, &entry};
}

void Sessions::log_in_validator(Session& session, const protocol::PublicKey& consensus_key) {
  if (!std::exchange(session.validator_key, consensus_key)) ++validator_session_count_;
}

void Sessions::log_out(Session& session, const protocol::AccountId& account) {
  const auto found = session.logins.find(account);
  if (found == session.logins.end()) return;
  detach(session, account, found->second);
  session.logins.erase(found);
}

const AccountEntry* Sessions::find_account(const protocol::AccountId& account) const {
  const auto found = accounts_.find(account);
  return found != accounts_.end() ? &found->second : nullptr;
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
  if (entry.sessions.empty()) accounts_.erase(account);
  --login_count_;
}

}  // namespace tuvalo::ingress
