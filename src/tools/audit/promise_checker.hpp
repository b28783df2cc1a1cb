// P3's "in the next few blocks": a leader's final block, or an ancestor, carries each batch that it promised.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "audit/findings.hpp"
#include "audit/history.hpp"

namespace tuvalo::audit {

class PromiseChecker {
 public:
  explicit PromiseChecker(Findings& findings) : findings_(findings) {}

  // Takes the blocks in order, each with every history's records.
  void add_block(const Block& block, std::span<const HeightRecords> records);
  void finish();

 private:
  using Round = std::pair<uint32_t, uint64_t>;
  struct FinalBlock {
    Height height = 0;
    std::vector<LaneTip> lane_tips;
  };
  using Blocks = std::map<Round, FinalBlock>;

  void check_promises(Round last_round);
  std::optional<Hash> find_ancestor_digest(LaneTip batch, uint64_t sequence) const;
  std::optional<bool> is_descendant_of_tip(Blocks::const_iterator block, const LaneTip& batch) const;
  std::string_view classify_promise(Blocks::const_iterator block, const LaneTip& batch);

  Findings& findings_;
  Blocks blocks_;
  std::map<Round, std::vector<LaneTip>> unchecked_promises_;
  // From the lane, sequence and digest of each promised batch that is not final, to its predecessor's digest.
  absl::btree_map<std::tuple<uint16_t, uint64_t, Hash>, Hash> previous_digests_;
  std::map<std::string_view, uint64_t> counts_;
};

}  // namespace tuvalo::audit
