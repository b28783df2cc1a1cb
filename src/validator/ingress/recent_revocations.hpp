// Which accounts have recently revoked or shortened a trade-only key. The state that authorizes a login may be older
// than the newest result, and such a login must not undo a revocation that the ingress has already applied.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "block_io/effects.hpp"

namespace tuvalo::ingress {

class RecentRevocations {
 public:
  // Call it in ascending height. Heights may be skipped.
  void add_block(protocol::Height height, std::span<const execution::RevokedKey> keys);
  // Also true if a block above `height` was skipped or is forgotten.
  bool may_have_revoked_after(const protocol::AccountId& account, protocol::Height height) const;

 private:
  protocol::Height last_height_;
  protocol::Height unknown_height_;  // The highest whose revocations are not known.
  boost::unordered_flat_map<protocol::AccountId, protocol::Height, FixedBytesHash> latest_heights_;
  std::deque<std::pair<protocol::Height, protocol::AccountId>> revocations_;
};

}  // namespace tuvalo::ingress
