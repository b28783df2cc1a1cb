// Rebuilds an account's statement from its viewer key and an untrusted observer. Every entry is proven against a
// certified root, an omitted note shows as a gap in the note indexes or in the running balance or position, and the
// observer sees tag prefixes only. The cost follows the account's own notes and the blocks since the last one's epoch
// began, plus a constant per epoch. Where a statement starts after epoch 1, a first balance or position follows from
// nothing, so the epochs before that entry are proven complete instead.
#pragma once

#include "api/api_client.hpp"
#include "api/market_directory.hpp"
#include "protocol/note.hpp"

namespace tuvalo::statement {

struct Entry {
  protocol::Epoch epoch;
  uint64_t note_index = 0;  // among the account's notes of the epoch
  protocol::Height height;
  uint64_t time_ms = 0;
  uint32_t output_index = 0;  // among the outputs of the height
  crypto::StealthAddress address{};
  protocol::Note note;

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
  bool operator==(const Entry&) const = default;
};

// A point up to which a statement was proven complete. A later proof resumes from it.
struct CompletePrefix {
  protocol::Height height;
  protocol::EpochInfo epoch_info;  // of `height` or of the next one
  TUVALO_FIELDS(height, epoch_info)
};

struct Statement {
  std::optional<protocol::Genesis> genesis;  // absent until the first update
  protocol::Epoch first_epoch{1};            // earlier notes are left out
  protocol::EpochInfo epoch_info;            // verified; all notes of earlier epochs are in `entries`
  protocol::Height height;                   // of the last update that succeeded
  bool is_proven_complete = false;           // up to `height`
  std::vector<Entry> entries;                // in the order of settlement
  api::MarketDirectory markets{};            // at `height`; not saved
  uint64_t time_ms = 0;                      // of `height`; not saved
  bool has_newest_entries = false;           // proven: up to `height`, no note follows the last entry
  // Not saved. An update with UpdateOptions::on_entry needs both from the previous one.
  uint64_t entry_count = 0;
  std::map<protocol::MarketId, protocol::Size> positions{};
  std::optional<CompletePrefix> complete_prefix{};  // absent if `is_proven_complete`

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

struct UpdateOptions {
  // Without it, the first update trusts the observer's genesis.
  std::optional<protocol::ChainId> chain_id;
  // Each bucket holds between half this many and this many other outputs, on average.
  uint32_t bucket_size = 4;
  // Also proves, height by height, that no note follows the last one of each epoch. This costs a proof for every block.
  bool proves_completeness = false;
  // Called whenever the statement has advanced and could be saved.
  std::function<void()> on_progress;
  // Leaves out the proof that no note follows the last entry, so the observer can withhold the newest entries.
  bool trusts_observer = false;
  // Gets each new entry with its index, and Statement::entries then keeps only the last entry of each epoch. A proof
  // that starts again passes the entries again, from index 0.
  std::function<void(uint64_t index, const Entry&)> on_entry{};
};
inline constexpr uint32_t max_bucket_size = 1024;

// Extends `statement` to the observer's newest height. An error names the observer; the entries verified before it
// stay in `statement`, and a later call resumes after them. With `proves_completeness`, an error leaves a statement
// that was updated before as it was. No call removes an entry or lowers the height.
[[nodiscard]] Result<> update_statement(Statement& statement, const crypto::ViewerKey& key, api::ApiClient& observer,
                                        const UpdateOptions& options = {});

// The milliseconds that a date or a time spans, both included.
struct TimeRange {
  int64_t first_ms = 0;
  int64_t last_ms = INT64_MAX;
};

using EntryHandler = std::function<void(const Entry&, const api::MarketDirectory&)>;

// Passes the entries of `range` to `on_entry`, in order, with the guarantees that update_statement() gives for
// `options`. Each entry is proven when it is passed, but only success shows that none is missing. It reads the epochs
// around the range only, and its memory does not grow with the entries. The result has no entries, and cannot be saved.
[[nodiscard]] Result<Statement> stream_range(const crypto::ViewerKey& key, api::ApiClient& observer,
                                             protocol::Epoch first_epoch, TimeRange range, const UpdateOptions& options,
                                             const EntryHandler& on_entry);

}  // namespace tuvalo::statement
