#include "protocol/absence.hpp"

#include "protocol/signature_checker.hpp"

namespace tuvalo::protocol {

std::optional<BrokenPromise> assemble_broken_promise(const Committee& committee, const PromisedLeaves& request,
                                                     const AbsenceReplies& replies) {
  SignatureChecker checker;
  std::map<Hash, std::pair<SignatureSet, Stake>> tallies;
  for (const auto& [signer, reply] : replies) {
    const auto& [finding, statement, signature] = reply;
    const auto leaf = std::ranges::find(request.leaves, statement.leaf);
    if (finding != AbsenceFinding::broken || leaf == request.leaves.end() ||
        !checker.is_valid(committee, statement, {signer, signature})) {
      continue;
    }
    auto& [signatures, stake] = tallies[compute_hash(statement)];
    signatures.push_back({signer, signature});
    stake += committee.get_stake(signer);
    if (committee.is_reached(Threshold::one_honest, stake)) {
      return BrokenPromise{request.select_leaves(leaf - request.leaves.begin(), 1), statement, signatures};
    }
  }
  return std::nullopt;
}

// Epochs and rounds ascend with the height.
Result<BlockPtr> find_block_of_round(Epoch epoch, Round round, Height tip, const BlockReader& read_block) {
  const std::pair target(epoch, round);
  Height low(1);
  Height high = tip;
  Height probe = high;
  for (uint64_t step = 1; low <= high; step = std::min(2 * step, high.value)) {
    BlockPtr block = TUVALO_TRY(read_block(probe));
    const std::pair found(block->epoch, block->round);
    if (found == target) return block;
    if (found < target) {
      low = probe + 1;
    } else {
      high = probe - 1;
    }
    if (low <= high) probe = high - std::min(step, (high - low).value / 2);
  }
  return nullptr;
}

}  // namespace tuvalo::protocol
