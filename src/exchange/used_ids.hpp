// The client order ids that one account has used, in bounded memory, as runs of consecutive ids.
// It remembers at least the `remembered_id_runs` most recently extended runs and never reports an unused id as used:
// every id of an account that counts up, and the last 1,024 of an account that draws them at random.
#pragma once

#include <vector>

#include "exchange/pool.hpp"
#include "protocol/trading.hpp"

namespace tuvalo::exchange {

class UsedIds {
 public:
  // Where an id belongs. It is valid until the next insert().
  struct Lookup {
    size_t next_run = 0;
    bool is_used = false;
  };

  Lookup find(protocol::ClientOrderId id) const;
  // Requires `lookup` to be the result of find(`id`), and unused.
  void insert(protocol::ClientOrderId id, Lookup lookup);

  // Prefetches the highest runs, which are all that ascending ids read and all there are in most accounts.
  void prefetch() const { prefetch_objects(std::span(runs_).last(std::min(runs_.size(), max_prefetched_runs))); }

  void encode_to(Encoder& encoder) const { encoder.write(insert_count_, runs_); }
  void decode_from(Decoder& decoder);

 private:
  struct Run {
    protocol::ClientOrderId first = 0;
    protocol::ClientOrderId last = 0;
    uint64_t last_insert = 0;
    TUVALO_FIELDS(first, last, last_insert)
  };

  static constexpr size_t max_prefetched_runs = 64;

  void forget_older_runs();

  std::vector<Run> runs_;  // Ascending, neither overlapping nor adjacent.
  uint64_t insert_count_ = 0;
};

}  // namespace tuvalo::exchange
