// Tells the ingress which stream gaps the certified blocks may open before they have executed, so that a leader goes on
// promising while finality, verification or execution lags.
#pragma once

#include "node/lane_service.hpp"

namespace tuvalo::node {

class GapScanner {
 public:
  GapScanner(ValidatorContext& context, IngressService& ingress, LaneService& lanes)
      : context_(context), ingress_(ingress), lanes_(lanes) {}

  // `block` is the current proposal, the highest certified block or an ancestor. It replaces another at its height.
  // Returns false if the ingress may have relied on that other block.
  [[nodiscard]] bool add_block(const protocol::BlockPtr& block);
  void on_executed(protocol::Height height);
  // Starts to scan each unexecuted block up to `max_height` whose batches are all here, once.
  void scan_blocks(protocol::Height max_height, const execution::KeyRing& keys);

 private:
  struct Entry {
    protocol::BlockPtr block;
    bool is_scanned = false;
  };

  void report_gaps(protocol::Height height, promises::GapTablePtr gaps);

  ValidatorContext& context_;
  IngressService& ingress_;
  LaneService& lanes_;
  std::map<protocol::Height, Entry> blocks_;  // From the last executed one on.
};

}  // namespace tuvalo::node
