#include "exchange/used_ids.hpp"

#include <boost/container/small_vector.hpp>

#include "exchange/id_series.hpp"

namespace tuvalo::exchange {
namespace {

using RunBytes = boost::container::small_vector<uint8_t, 256>;

// Unsigned LEB128.
void append_varint(RunBytes& bytes, uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<uint8_t>(value | 0x80));
  bytes.push_back(static_cast<uint8_t>(value));
}

uint64_t read_varint(Decoder& decoder) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = decoder.read<uint8_t>();
    if ((shift > 0 && byte == 0) || (shift == 63 && byte > 1)) {
      decoder.fail("a variable-length integer is not canonical");
      return 0;
    }
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
}

}  // namespace

UsedIds::UsedIds(const UsedIds& other)
    : highest_run_(other.highest_run_),
      lower_(other.lower_ ? std::make_unique<LowerIds>(*other.lower_) : nullptr),
      recent_period_(other.recent_period_),
      recent_counts_(other.recent_counts_),
      insert_count_(other.insert_count_) {}

void UsedIds::push_run(const IdRun& run) {
  if (highest_run_) get_lower_ids().runs.append_run(*highest_run_);
  highest_run_ = run;
}

[[gnu::flatten]] void UsedIds::add_run(protocol::ClientOrderId id, IdRunList::Cursor next) {
  IdRun run{id, id, insert_count_};
  if (!highest_run_ || id > highest_run_->last) {
    if (highest_run_ && highest_run_->last + 1 == id) return highest_run_->append_run(run);
    return push_run(run);
  }
  IdRunList& lower_runs = get_lower_ids().runs;
  if (!lower_runs.is_end(next) && lower_runs.get_first_id(next) < id) {
    IdRun previous = lower_runs.get_run(next);
    previous.append_run(run);
    run = previous;
    next = lower_runs.erase_run(next);
  }
  const bool is_next_highest = lower_runs.is_end(next);
  if ((is_next_highest ? highest_run_->first : lower_runs.get_first_id(next)) != id + 1)
    return lower_runs.insert_run(next, run);
  run.append_run(is_next_highest ? *highest_run_ : lower_runs.get_run(next));
  if (is_next_highest) {
    highest_run_ = run;
  } else {
    lower_runs.replace_run(next, run);
  }
}

IdCompaction UsedIds::compact_runs(IdRunLimits limits) {
  // compact_id_runs() would keep all of these runs, so they need not be loaded.
  if (const size_t count = get_run_count();
      count <= limits.skipped_gap_count && highest_run_ && highest_run_->last < forgotten_ids_marker)
    return {static_cast<int64_t>(count), compute_next_run_count(count, 0, limits)};
  IdRuns runs;
  runs.reserve(get_run_count());
  visit_runs([&](const IdRun& run) { runs.push_back(run); });
  const IdCompaction result = compact_id_runs(runs, get_lower_ids().series, limits);
  if (runs.size() == get_run_count()) return result;
  lower_->runs = {};
  highest_run_.reset();
  for (const IdRun& run : runs) push_run(run);
  if (const IdLookup marker = find_id(forgotten_ids_marker); result.has_forgotten && marker.status == IdStatus::unused)
    add_run(marker.id, marker.cursor);
  return result;
}

std::vector<std::pair<protocol::ClientOrderId, protocol::ClientOrderId>> UsedIds::list_runs() const {
  std::vector<std::pair<protocol::ClientOrderId, protocol::ClientOrderId>> bounds;
  visit_runs([&](const IdRun& run) { bounds.emplace_back(run.first + run.uncertain_count, run.last); });
  return bounds;
}

void UsedIds::encode_to(Encoder& encoder) const {
  encoder.write(insert_count_, static_cast<uint32_t>(get_run_count()));
  RunBytes bytes;
  uint64_t previous_id = 0;
  visit_runs([&](const IdRun& run) {
    append_varint(bytes, run.first - std::exchange(previous_id, run.last));
    append_varint(bytes, run.last - run.first);
    append_varint(bytes, insert_count_ - run.last_insert);
    append_varint(bytes, run.uncertain_count);
  });
  encoder.write_bytes({bytes.data(), bytes.size()});
  encoder.write(recent_period_, recent_counts_, lower_ ? lower_->series : std::vector<IdSeries>());
}

void UsedIds::decode_from(Decoder& decoder) {
  *this = {};
  decoder.read(insert_count_);
  auto count = decoder.read<uint32_t>();
  if (count >= max_id_runs) decoder.fail("an account has too many id runs");
  for (; count > 0 && decoder.is_valid(); --count) {
    const uint64_t first = (highest_run_ ? highest_run_->last : 0) + read_varint(decoder);
    const IdRun run{first, first + read_varint(decoder), insert_count_ - read_varint(decoder), read_varint(decoder)};
    const bool follows_previous = !highest_run_ || (first > 0 && first - 1 > highest_run_->last);
    if (first > run.last || run.uncertain_count > run.last - first || run.last_insert > insert_count_ ||
        !follows_previous) {
      return decoder.fail("an account's id runs are not canonical");
    }
    push_run(run);
  }
  decoder.read(recent_period_, recent_counts_);
  auto series = decoder.read<std::vector<IdSeries>>();
  const auto is_invalid = [](const IdSeries& entry) { return entry.step < 2 || !entry.contains(entry.last); };
  if (series.size() > (highest_run_ ? max_id_series_count : 0) || std::ranges::any_of(series, is_invalid))
    decoder.fail("an account's id series are invalid");
  if (!series.empty()) get_lower_ids().series = std::move(series);
}

}  // namespace tuvalo::exchange
