#include "ledger/context.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::ledger {

void Context::report_fatal_error(const Error& error) {
  runners.core.post([this, error] {
    if (!std::exchange(has_failed, true)) host.on_fatal_error(error);
  });
}

void Context::report_read_error(const storage::StorageError& error) {
  if (error.kind == storage::ErrorKind::fatal) report_fatal_error(error);
  if (error.kind == storage::ErrorKind::damaged) spdlog::warn("ignoring damaged data: {}", error.message);
}

void Context::send_messages(catch_up::Outbox outbox) {
  for (auto& [peer, message] : outbox) host.send_message(peer, std::move(message));
}

}  // namespace tuvalo::ledger
