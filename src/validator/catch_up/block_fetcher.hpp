// Fetches certified blocks from many peers at once. A block is accepted only with result signatures from more than a
// third of its epoch's stake. They cover its verdicts, so its orders need no verification.
#pragma once

#include "catch_up/committee_chain.hpp"
#include "catch_up/peer_table.hpp"
#include "catch_up/request_scheduler.hpp"

namespace tuvalo::catch_up {

// Its batches are authentic. Whether they reach down to the parent's tips is left to protocol::check_batches().
struct FetchedBlock {
  protocol::FullBlock block;
  protocol::ResultCertificate certificate;
  protocol::ValidatorIndex peer = 0;
};

class BlockFetcher {
 public:
  BlockFetcher(const CommitteeChain& committees, const PeerTable& peers, protocol::SignatureChecker& checker)
      : committees_(committees), peers_(peers), checker_(checker) {}

  // `heights` are those still needed, ascending. Call it whenever they change, after each reply and on each tick.
  // A block of an epoch before `min_epoch` is refused, because that set's keys may no longer have stake behind them.
  // A peer is asked for a height only if `may_ask` allows it.
  void request_blocks(std::vector<uint64_t> heights, protocol::Epoch min_epoch,
                      const std::function<bool(protocol::ValidatorIndex, protocol::Height)>& may_ask, Instant now,
                      Outbox& outbox);
  std::optional<FetchedBlock> on_reply(protocol::ValidatorIndex peer, BlockReply reply, Instant now, Outbox& outbox);
  void penalize(protocol::ValidatorIndex peer, Instant now) { scheduler_.penalize(peer, now); }

 private:
  struct PartialBlock {
    std::optional<BlockHead> head;
    protocol::LaneTips expected_tips;
    std::vector<protocol::BatchPtr> batches;  // in reverse execution order
  };

  RequestOutcome add_reply(PartialBlock& partial, BlockReply reply);
  RequestOutcome check_head(const BlockHead& head, protocol::Height height);

  const CommitteeChain& committees_;
  const PeerTable& peers_;
  protocol::SignatureChecker& checker_;
  RequestScheduler scheduler_{{.max_requests_per_peer = 4, .hedge_delay = 300ms}};
  std::vector<uint64_t> needed_heights_;
  protocol::Epoch min_epoch_;
  std::map<std::pair<protocol::ValidatorIndex, uint64_t>, PartialBlock> partial_blocks_;
};

}  // namespace tuvalo::catch_up
