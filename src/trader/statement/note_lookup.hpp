// Internal to this library: finds an account's notes of one epoch in an observer's buckets.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "statement/statement.hpp"

namespace tuvalo::statement {

// An epoch's scan ends after this many absent notes in a row, so a shorter run of omitted notes is always noticed.
inline constexpr size_t min_window_size = 4;

struct EpochScan {
  protocol::CommitteePtr committee;
  crypto::StealthChannel channel;
  uint8_t bit_count = 0;
  double bucket_size = 0;  // that the observer's output count implies
  uint64_t next_index = 0;
  size_t window_size = min_window_size;
  size_t requested_count = 0;  // in the current request
  bool is_done = false;
  std::map<uint64_t, Entry> found;  // by note index, until every earlier epoch is done
};

// One request for notes of any epochs.
class NoteLookup {
 public:
  // `scan` outlives the lookup.
  void add_note(EpochScan& scan, uint64_t note_index);
  // Adds each note that the observer returns to its scan's `found`, proven against `tip`.
  [[nodiscard]] Result<> send_request(api::ApiClient& observer, const protocol::Hashed<protocol::ResultHeader>& tip);
  // Fails if the reply had far fewer outputs than the observer's counts imply.
  [[nodiscard]] Result<> check_output_count() const;

 private:
  boost::unordered_flat_map<crypto::StealthTag, std::pair<EpochScan*, uint64_t>, FixedBytesHash> probes_;
  // Sorted, so that the request does not show the order of the notes.
  std::set<std::tuple<protocol::Epoch, uint8_t, uint64_t>> buckets_;
  double expected_count_ = 0;
  size_t output_count_ = 0;
};

// The last note of the scan's epoch before `time_ms`, in a number of requests that is logarithmic in its index. An
// observer that omits notes can only make the result an earlier note, or nothing.
[[nodiscard]] Result<std::optional<Entry>> find_last_note_before(EpochScan scan, uint64_t time_ms,
                                                                 api::ApiClient& observer,
                                                                 const protocol::Hashed<protocol::ResultHeader>& tip);

}  // namespace tuvalo::statement
