// The result roots that this validator has signed recently, so that it never signs two for one height, even if
// executing that height again gives another result.
#pragma once

#include <map>

#include "protocol/types.hpp"

namespace tuvalo::ledger {

class SignedResults {
 public:
  // Returns whether signing `root` is allowed, and remembers it if so.
  bool try_record(protocol::Height height, const protocol::Hash& root) {
    if (height <= forgotten_height_ || roots_.try_emplace(height, root).first->second != root) return false;
    if (roots_.size() > max_root_count) forgotten_height_ = roots_.extract(roots_.begin()).key();
    return true;
  }

  void encode_to(Encoder& encoder) const { encoder.write(forgotten_height_, roots_); }
  void decode_from(Decoder& decoder) { decoder.read(forgotten_height_, roots_); }

 private:
  // Execution leads certification by fewer heights, so a forgotten height already has its certificate.
  static constexpr size_t max_root_count = 256;

  protocol::Height forgotten_height_;
  std::map<protocol::Height, protocol::Hash> roots_;
};

}  // namespace tuvalo::ledger
