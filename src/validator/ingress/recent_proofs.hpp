// The certified blocks of the last heartbeat period, and so the newest heartbeat of every registered account,
// and its pages back to a complete one.
#pragma once

#include <deque>

#include "block_io/state_proofs.hpp"
#include "protocol/client_messages.hpp"

namespace tuvalo::ingress {

struct ProvenBlock {
  protocol::ResultCertificate certificate;
  execution::StateProofsPtr proofs;

  // `indexes` are into StateProofs::get_entries(), and not empty.
  protocol::ProvenHeartbeats prove_heartbeats(std::vector<uint32_t> indexes) const;
};

class RecentProofs {
 public:
  // A block that does not follow the last one replaces all. One without proofs, of protocol version 3, leaves none.
  void add_block(ProvenBlock block);
  // Null if there is none.
  const ProvenBlock* find_last_block() const { return blocks_.empty() ? nullptr : &blocks_.back(); }
  // Returns nothing unless the account's newest heartbeat is at or above the request's `min_height`.
  std::optional<protocol::ProvenAccount> prove_account(const protocol::AccountRequest& request) const;

 private:
  std::deque<ProvenBlock> blocks_;
};

}  // namespace tuvalo::ingress
