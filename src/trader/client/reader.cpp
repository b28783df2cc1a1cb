#include "client/reader.hpp"

namespace tuvalo::client {

constexpr Duration read_timeout = 5s;
constexpr Duration retry_delay = 20ms;
// A reply that was abandoned in transit has this long to start arriving from the next validator.
constexpr Duration transfer_retry_timeout = 2s;
// The rest wait in the client, so that the validator's own limit is not reached.
constexpr size_t max_outstanding_count = 32;

void Reader::read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                          Handler<protocol::AccountSnapshot> on_read) {
  add({.account = account, .on_read = std::move(on_read), .detail = detail});
}

void Reader::read_markets(Handler<protocol::MarketsSnapshot> on_read) { add({std::nullopt, std::move(on_read)}); }

void Reader::add(Read read) {
  read.min_height = std::max(context_.get_known_height(), last_read_height_);
  read.deadline = context_.get_now() + read_timeout;
  reads_.emplace(++last_request_id_, std::move(read));
}

Instant Reader::get_next_deadline() const { return is_busy() ? poll_time_ + retry_delay : Instant::max(); }

void Reader::on_new_link() {
  for (auto& [request_id, read] : reads_) read.next_request_time = {};
}

Error Reader::make_timeout_error(const Read& read) const {
  if (quota_refusal_time_ >= read.deadline - read_timeout) {
    return {
        fmt::format("over_quota: this client's reads exceeded the validator's quota for {} s; read less often, or "
                    "without the open orders",
                    read_timeout / 1s)};
  }
  return {fmt::format(
      "no validator answered the read within {} s at height {} or above; the last verified height is {}, with age {} "
      "ms",
      read_timeout / 1s, read.min_height, context_.head.get_height(), context_.head.get_age(poll_time_) / 1ms)};
}

void Reader::poll(Link* link) {
  const Instant now = poll_time_ = context_.get_now();
  if (is_busy() && link != nullptr && link->poll_transfer()) {
    for (auto& [request_id, read] : reads_) read.deadline = std::max(read.deadline, now + transfer_retry_timeout);
  }
  while (is_busy() && now >= reads_.begin()->second.deadline) {
    fail(reads_.begin()->first, make_timeout_error(reads_.begin()->second));
  }
  if (link == nullptr) return;
  size_t count = 0;
  for (auto entry = reads_.begin(); entry != reads_.end() && count < max_outstanding_count; ++count) {
    auto& [request_id, read] = *entry++;
    if (now < read.next_request_time) continue;
    read.next_request_time = Instant::max();
    if (!read.account) {
      link->send(protocol::MarketsRequest{request_id});
    } else if (const std::optional<AccountIndex> account = context_.find_account_index(*read.account)) {
      link->log_in({&*account, 1});
      if (read.detail == protocol::AccountDetail::summary) {
        link->send(protocol::AccountSummaryRequest{request_id, *read.account});
      } else {
        link->send(protocol::AccountRequest{request_id, *read.account});
      }
    } else {
      fail(request_id, {fmt::format("account {} was not added to this client", to_hex(*read.account))});
    }
  }
}

void Reader::fail(uint64_t request_id, const Error& error) {
  const auto node = reads_.extract(request_id);
  std::visit([&](const auto& on_read) { on_read(tl::unexpected(error)); }, node.mapped().on_read);
}

std::optional<Error> Reader::find_final_error(const Link& link, const Read& read, protocol::ReadFailure failure) const {
  if (!read.account || !link.is_current(read.min_height)) return std::nullopt;
  if (failure == protocol::ReadFailure::unknown_account) return Error{"unknown_account: the account is not registered"};
  // A read also fails between the end of a login and its renewal.
  const std::optional<AccountIndex> account = context_.find_account_index(*read.account);
  if (failure == protocol::ReadFailure::not_authorized && account && context_.accounts[*account].is_authorized == false)
    return Error{"not_authorized: the key is revoked, expired or was never authorized"};
  return std::nullopt;
}

template <class Snapshot>
void Reader::complete(const Link& link, uint64_t request_id, std::variant<Snapshot, protocol::ReadFailure>& result) {
  const auto found = reads_.find(request_id);
  if (found == reads_.end() || !std::holds_alternative<Handler<Snapshot>>(found->second.on_read)) return;
  const auto* failure = std::get_if<protocol::ReadFailure>(&result);
  if (failure != nullptr) {
    if (const auto error = find_final_error(link, found->second, *failure)) return fail(request_id, *error);
    if (*failure == protocol::ReadFailure::over_quota) quota_refusal_time_ = context_.get_now();
  }
  if (failure != nullptr || std::get<Snapshot>(result).height < found->second.min_height) {
    found->second.next_request_time = context_.get_now() + retry_delay;
    return;
  }
  // The snapshot's height is unproven, so an implausible one must not block later reads.
  const protocol::Height height = std::get<Snapshot>(result).height;
  if (height <= context_.head.get_height() + protocol::max_expiry_blocks)
    last_read_height_ = std::max(last_read_height_, height);
  const auto node = reads_.extract(found);
  std::get<Handler<Snapshot>>(node.mapped().on_read)(std::move(std::get<Snapshot>(result)));
}

void Reader::on_reply(const Link& link, protocol::AccountReply& reply) {
  complete(link, reply.request_id, reply.result);
}

void Reader::on_reply(const Link& link, protocol::MarketsReply& reply) {
  complete(link, reply.request_id, reply.result);
}

}  // namespace tuvalo::client
