// Fetches one copy of a snapshot whose digest is confirmed, from one of the validators that sent that digest.
#pragma once

#include "client/link.hpp"

namespace tuvalo::client {

class SnapshotFetch {
 public:
  // Nearer validators are asked first, and `slow_validators` last.
  SnapshotFetch(protocol::SnapshotRequest request, std::vector<std::weak_ptr<Link>> holders,
                const std::set<protocol::ValidatorIndex>& slow_validators);

  // Whether a long frame is arriving from a validator that was asked.
  bool is_receiving() const;
  // Asks the next validator once the last has failed or is overdue, and adds that one to `slow_validators`. Returns
  // false when none is left.
  bool poll(Instant now, std::set<protocol::ValidatorIndex>& slow_validators);
  void on_failure(const Link& link);

 private:
  protocol::SnapshotRequest request_;
  std::vector<std::weak_ptr<Link>> holders_;
  size_t asked_count_ = 0;
  std::optional<protocol::ValidatorIndex> last_asked_;
  Instant deadline_ = Instant::min();
};

}  // namespace tuvalo::client
