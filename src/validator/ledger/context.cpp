#include "ledger/context.hpp"

#include <spdlog/spdlog.h>

#include "protocol/own_member.hpp"

namespace tuvalo::ledger {

void Context::report_fatal_error(const Error& error) {
  runners.core.post([this, error] {
    if (!std::exchange(has_failed, true)) host.on_fatal_error(error);
  });
}

void Context::stop_at_fork(const ForkEvidence& evidence) {
  if (std::exchange(has_found_fork, true)) return;
  const Error error = write_fork_evidence(file_system, options.directory, evidence);
  if (!std::exchange(has_failed, true)) runners.core.post([this, error] { host.on_fatal_error(error); });
}

void Context::report_fork(ForkEvidence evidence) {
  runners.core.post([this, evidence = std::move(evidence)] { stop_at_fork(evidence); });
}

void Context::report_read_error(const storage::StorageError& error) {
  if (error.kind == storage::ErrorKind::fatal) report_fatal_error(error);
  if (error.kind == storage::ErrorKind::damaged) spdlog::warn("ignoring damaged data: {}", error.message);
}

void Context::send_messages(catch_up::Outbox outbox) {
  for (auto& [peer, message] : outbox) host.send_message(peer, std::move(message));
}

std::optional<Member> Context::find_member(const protocol::Committee& committee) const {
  const auto member = protocol::find_own_member(committee.get_validators(), options.keys);
  return member ? std::optional(Member{member->index, member->key}) : std::nullopt;
}

}  // namespace tuvalo::ledger
