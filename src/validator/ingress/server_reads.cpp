#include "ingress/server.hpp"

#include "protocol/own_member.hpp"

namespace tuvalo::ingress {
namespace {

using protocol::AccountId;
using protocol::Height;
using protocol::Login;
using protocol::ReadFailure;
using UpdateHeights = std::vector<std::optional<Height>>;

constexpr size_t max_session_read_count = 128;
constexpr size_t max_total_read_count = 8192;
constexpr size_t max_reply_update_count = 32;
// With this, the work quota covers the 6,400 requests a second that the SDK sends for one update each.
constexpr int64_t reply_update_work = 16;
// Checking this many takes about 0.13 ms with AVX-512 IFMA. A request no larger is checked on the loop, because the
// connection's orders would wait milliseconds for a busy pool.
constexpr size_t login_grain = 16;
// Each of an account's updates is written to all of its subscribed connections, on the loop that serves everyone.
constexpr ptrdiff_t max_key_subscription_count = 256;

bool has_excess_subscriptions(const AccountEntry& entry, const Login& login) {
  return std::ssize(entry.sessions) > max_key_subscription_count &&
         std::ranges::count_if(entry.sessions, [&](const Session* session) {
           return session->is_subscribed && session->logins.at(login.account).key == login.key;
         }) > max_key_subscription_count;
}

bool is_account_key(const Login& login) { return crypto::derive_account_id(login.key) == login.account; }

bool verify_logins(const protocol::ChainId& chain_id, const net::ChannelBinding& binding,
                   const protocol::LoginRequest& request, WorkerPool& pool) {
  const protocol::Hash connection_digest = compute_signing_hash(chain_id, protocol::ConnectionStatement{binding});
  if (!crypto::verify_signature(request.connection_key, connection_digest, request.connection_signature)) return false;
  const std::vector<Login>& logins = request.logins;
  std::atomic<bool> are_valid = true;
  pool.run_parallel(logins.size(), login_grain, [&](size_t begin, size_t end) {
    std::vector<crypto::SignedDigest> inputs;
    for (const Login& login : std::span(logins).subspan(begin, end - begin)) {
      const protocol::Hash digest =
          compute_signing_hash(chain_id, protocol::LoginStatement{request.connection_key, login.account});
      inputs.push_back({login.key, digest, login.signature});
    }
    if (!std::ranges::all_of(crypto::verify_signatures(inputs), std::identity())) are_valid = false;
  });
  return are_valid;
}

// In units of about one order's encoding.
uint64_t count_items(const protocol::ProvenAccount& proven) {
  constexpr size_t item_bytes = 48;
  constexpr size_t proof_item_count = 16;
  uint64_t count = proven.view.positions.size() + proof_item_count * proven.proofs.size();
  for (const Bytes& page : proven.pages) count += page.size() / item_bytes;
  return count;
}

protocol::ProvenUpdates to_proven_updates(CertifiedUpdate certified) {
  crypto::MerklePath& path = certified.proven.path;
  return {std::move(certified.certificate),
          {static_cast<uint32_t>(path.index)},
          {std::move(certified.proven.update)},
          {static_cast<uint32_t>(path.leaf_count), std::move(path.siblings)}};
}

// Returns null if `epoch` is not in `epoch_proofs` or names none of `keys`. A trader takes any other key for a forgery.
const crypto::SigningKey* find_signing_key(std::span<const crypto::SigningKey> keys,
                                           std::span<const protocol::EpochProof> epoch_proofs, protocol::Epoch epoch) {
  if (epoch.value == 0 || epoch.value > epoch_proofs.size()) return nullptr;
  const auto member = protocol::find_own_member(epoch_proofs[epoch.value - 1].info.validators, keys);
  return member ? member->key : nullptr;
}

}  // namespace

// Returns the handler for one call to the backend, and counts the read until then.
template <class Callback>
auto Server::start_read(Session& session, Callback callback) {
  ++session.pending_read_count;
  ++pending_read_count_;
  if (session.owner) ++owner_read_counts_[session.owner->share_id];
  auto on_loop = bind_to_session(session.id, [callback = std::move(callback)](Session& reader, auto&& value) {
    --reader.pending_read_count;
    callback(reader, std::forward<decltype(value)>(value));
  });
  return [&loop = environment_.loop, weak = weak_from_this(), owner = session.owner, on_loop](auto value) {
    loop.post([weak, owner] {
      const auto server = weak.lock();
      if (!server) return;
      --server->pending_read_count_;
      if (owner && --server->owner_read_counts_.at(owner->share_id) == 0)
        server->owner_read_counts_.erase(owner->share_id);
    });
    on_loop(std::move(value));
  };
}

// Each key of an owner may hold half as many reads as are still free, so those who hold the most are refused first.
// Sessions without an owner leave half of the pool free.
std::optional<ReadFailure> Server::check_read(Session& session, const AccountId* account) {
  session.work.take(work_quota, get_now(), read_work);
  if (account != nullptr && !session.logins.contains(*account)) return ReadFailure::not_authorized;
  if (account != nullptr) update_owner(session, *account);
  size_t required_free_count = max_total_read_count / 2 + session.pending_read_count;
  if (session.owner) {
    const auto held = owner_read_counts_.find(session.owner->share_id);
    if (held == owner_read_counts_.end()) return std::nullopt;
    required_free_count = 2 * held->second;
  }
  if (session.pending_read_count >= max_session_read_count ||
      pending_read_count_ + required_free_count >= max_total_read_count) {
    return ReadFailure::unavailable;
  }
  return std::nullopt;
}

Server::Handled Server::handle(Session& session, protocol::LoginRequest& request) {
  const size_t count = request.logins.size();
  if (count > protocol::max_request_account_count ||
      session.logins.size() + count > options_.max_connection_login_count) {
    return make_disconnect(DisconnectReason::limit_exceeded,
                           fmt::format("logins are limited to {} per message and {} per connection",
                                       protocol::max_request_account_count, options_.max_connection_login_count));
  }
  const bool is_small = count <= login_grain;
  session.work.take(work_quota, get_now(), static_cast<int64_t>(count) + (is_small ? read_work : 0));
  // Later messages wait in the socket, so they see the logins, and a connection has one check in the pool at most.
  pause(session);
  auto on_verified = bind_to_session(session.id, [this](Session& open, bool are_valid, std::vector<Login> logins) {
    if (are_valid) return authorize_logins(open, std::move(logins));
    disconnect(open, {DisconnectReason::invalid_login, "a login's signature does not match its key and connection"});
  });
  WorkerPool& pool = is_small ? get_inline_pool() : environment_.login_pool;
  pool.post(
      [&pool, on_verified, chain_id = chain_id_, binding = session.connection->get_channel_binding(),
       request = std::move(request)] { on_verified(verify_logins(chain_id, binding, request, pool), request.logins); });
  return {};
}

void Server::authorize_logins(Session& session, std::vector<Login> logins) {
  if (!session.is_subscribed && logins.size() == 1 && is_consensus_key(logins[0].key)) {
    sessions_.log_in_validator(session, logins[0].key);
    resume(session);
    return send(session, protocol::LoginReply{});
  }
  if (session.is_subscribed) forwarder_.activate();
  if (std::ranges::all_of(logins, is_account_key)) {
    std::vector<std::optional<protocol::AuthorizedKey>> keys;
    keys.reserve(logins.size());
    for (const Login& login : logins) keys.emplace_back(protocol::AuthorizedKey{login.key, UINT64_MAX});
    return complete_logins(session, logins, keys);
  }
  std::vector<TradeKeyQuery> queries;
  queries.reserve(logins.size());
  for (const Login& login : logins) queries.push_back({login.account, login.key});
  auto on_read = [this, logins = std::move(logins)](Session& open, const std::optional<TradeKeyExpiries>& keys) {
    if (!keys)
      return disconnect(open, {DisconnectReason::catching_up, "the validator has no state to check the login against"});
    const auto is_outdated = [&](const Login& login) {
      return !is_account_key(login) && revocations_.may_have_revoked_after(login.account, keys->height);
    };
    if (std::ranges::any_of(logins, is_outdated)) return authorize_logins(open, logins);
    complete_logins(open, logins, keys->keys);
  };
  environment_.backend.read_trade_key_expiries(std::move(queries), start_read(session, std::move(on_read)));
}

void Server::complete_logins(Session& session, const std::vector<Login>& logins,
                             const std::vector<std::optional<protocol::AuthorizedKey>>& keys) {
  protocol::LoginReply reply;
  std::vector<AccountId> accounts;
  for (size_t i = 0; i < logins.size(); ++i) {
    const Login& login = logins[i];
    const std::optional<protocol::AuthorizedKey>& key = keys.at(i);
    const bool is_authorized = key && key->expiry_time_ms >= certificate_->header.time_ms;
    if (is_authorized) {
      sessions_.log_in(session, login.account, *key);
      if (session.is_subscribed && has_excess_subscriptions(*sessions_.find_account(login.account), login)) {
        return disconnect(session, {DisconnectReason::limit_exceeded,
                                    fmt::format("one key may subscribe to an account on {} connections",
                                                max_key_subscription_count)});
      }
      update_owner(session, login.account);
    } else {
      sessions_.log_out(session, login.account);
    }
    reply.results.push_back({login.account, is_authorized, get_height()});
    accounts.push_back(login.account);
  }
  resume(session);
  schedule_eviction();
  if (!session.is_subscribed || check_read(session, nullptr)) return send(session, std::move(reply));

  // The exact heights spare the trader one request for each account that missed nothing.
  auto on_read = [this, reply = std::move(reply)](Session& open, const UpdateHeights& heights) {
    protocol::LoginReply exact = reply;
    for (size_t i = 0; i < exact.results.size(); ++i) {
      protocol::LoginResult& result = exact.results[i];
      result.is_authorized = open.logins.contains(result.account);
      if (result.is_authorized && heights.at(i)) result.update_height_bound = *heights[i];
    }
    send(open, std::move(exact));
  };
  environment_.backend.read_update_heights(std::move(accounts), get_height(), start_read(session, std::move(on_read)));
}

void Server::end_invalid_logins(const std::vector<execution::RevokedKey>& revoked_keys) {
  std::vector<LoginId> ended = sessions_.find_expired_logins(certificate_->header.time_ms);
  for (const auto& [account, key] : revoked_keys) {
    const AccountEntry* entry = sessions_.find_account(account);
    if (entry == nullptr) continue;
    for (const Session* session : entry->sessions) {
      if (session->logins.at(account).key == key) ended.emplace_back(session->id, account);
    }
  }
  for (const auto& [id, account] : ended) {
    Session& session = *sessions_.find(id);
    sessions_.log_out(session, account);
    send(session, protocol::LoginReply{{{account, false}}});
  }
}

// A client gives up on updates that a quorum calls `unavailable`, so a validator that is only busy says `over_quota`.
Server::Handled Server::handle(Session& session, const protocol::UpdatesRequest& request) {
  const AccountId account = request.account;
  const auto send_busy_reply = [this, account](Session& open) {
    send(open, protocol::UpdatesReply{account, ReadFailure::over_quota});
  };
  if (const auto failure = check_read(session, &account)) {
    failure == ReadFailure::unavailable ? send_busy_reply(session)
                                        : send(session, protocol::UpdatesReply{account, failure});
    return {};
  }
  auto on_read = [this, account, send_busy_reply](Session& open, UpdatesResult result) {
    if (!result) return send_busy_reply(open);
    ReadResult<std::vector<CertifiedUpdate>>& updates = *result;
    if (!open.logins.contains(account)) updates = tl::unexpected(ReadFailure::not_authorized);
    if (!updates) return send(open, protocol::UpdatesReply{account, updates.error()});
    protocol::UpdatesReply reply{account};
    for (CertifiedUpdate& update : *updates) reply.blocks.push_back(to_proven_updates(std::move(update)));
    open.work.take(work_quota, get_now(), reply_update_work * static_cast<int64_t>(reply.blocks.size()));
    send(open, std::move(reply));
  };
  environment_.backend.read_updates(account, request.after, max_reply_update_count, start_read(session, on_read));
  return {};
}

Server::Handled Server::handle(Session& session, const protocol::DropRequest& request) {
  if (request.accounts.size() > protocol::max_request_account_count) {
    return make_disconnect(DisconnectReason::limit_exceeded,
                           fmt::format("{} accounts in one message, at most {} allowed", request.accounts.size(),
                                       protocol::max_request_account_count));
  }
  session.work.take(work_quota, get_now(), key_exchange_work + static_cast<int64_t>(request.accounts.size()));
  const protocol::DropStatement empty{request.epoch, request.height};
  std::vector<AccountId> accounts = request.accounts;
  std::erase_if(accounts, [&](const AccountId& account) { return !session.logins.contains(account); });
  if (accounts.empty() || request.height > get_height() || check_read(session, nullptr)) {
    send_drop_reply(session, request.request_id, empty);
    return {};
  }
  auto on_read = [this, request_id = request.request_id, empty, accounts](Session& open, const UpdateHeights& heights) {
    protocol::DropStatement statement = empty;
    for (size_t i = 0; i < accounts.size(); ++i) {
      if (!heights.at(i) || !open.logins.contains(accounts[i])) continue;
      statement.accounts.push_back(accounts[i]);
      statement.update_heights.push_back(*heights[i]);
    }
    send_drop_reply(open, request_id, std::move(statement));
  };
  environment_.backend.read_update_heights(accounts, request.height, start_read(session, std::move(on_read)));
  return {};
}

void Server::send_drop_reply(Session& session, uint64_t request_id, protocol::DropStatement statement) {
  protocol::DropReply reply{request_id, {statement.epoch, statement.height}};
  const crypto::SigningKey* key = find_signing_key(environment_.consensus_keys, epoch_proofs_, statement.epoch);
  if (key != nullptr && !statement.accounts.empty()) {
    reply.statement = std::move(statement);
    reply.signature = key->sign(compute_signing_hash(chain_id_, reply.statement));
    ++statistics_.drop_statement_count;
  }
  send(session, std::move(reply));
}

Server::Handled Server::handle(Session& session, const protocol::AccountRequest& request) {
  if (const auto failure = check_read(session, &request.account)) {
    send(session, protocol::AccountReply{request.request_id, *failure});
    return {};
  }
  const ReadHandler<AccountResult> on_read = start_read(session, [this, request](Session& open, AccountResult result) {
    if (!open.logins.contains(request.account)) result = ReadFailure::not_authorized;
    if (const auto* proven = std::get_if<protocol::ProvenAccount>(&result))
      open.work.take(work_quota, get_now(), static_cast<int64_t>(count_items(*proven)));
    send(open, protocol::AccountReply{request.request_id, std::move(result)});
  });
  const OwnerKey reader = OwnerKey::create(request.account, session.logins.at(request.account).key);
  read_scheduler_->submit_read(reader.share_id, [this, request, on_read](bool is_admitted) -> uint64_t {
    if (is_admitted) return read_account(request, on_read);
    on_read(ReadFailure::over_quota);
    return 0;
  });
  return {};
}

uint64_t Server::read_account(const protocol::AccountRequest& request, const ReadHandler<AccountResult>& on_read) {
  if (std::optional<protocol::ProvenAccount> proven = recent_proofs_.prove_account(request)) {
    const uint64_t item_count = count_items(*proven);
    on_read(std::move(*proven));
    return item_count;
  }
  // Registration is an update.
  environment_.backend.read_update_heights({request.account}, get_height(), [on_read](const UpdateHeights& heights) {
    on_read(heights.at(0) == Height(0) ? ReadFailure::unknown_account : ReadFailure::unavailable);
  });
  return 0;
}

}  // namespace tuvalo::ingress
