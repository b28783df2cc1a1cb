#include "exchange/used_ids.hpp"

#include <boost/container/static_vector.hpp>

#include "exchange/id_series.hpp"

namespace tuvalo::exchange {
namespace {

// Ids this near to the highest come from a counter, perhaps reordered in transit. They move few runs or none.
constexpr uint64_t max_counter_distance = 256;

// An account always has fewer runs.
constexpr size_t max_run_count = 3 * max_scattered_ids;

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
    : runs_(other.runs_),
      buffer_(other.buffer_ ? std::make_unique<Buffer>(*other.buffer_) : nullptr),
      buffered_count_(other.buffered_count_),
      recent_period_(other.recent_period_),
      recent_counts_(other.recent_counts_),
      insert_count_(other.insert_count_),
      series_(other.series_) {}

void UsedIds::insert(protocol::ClientOrderId id) {
  ++insert_count_;
  if (!buffer_ && (runs_.empty() || id - runs_.back().last + max_counter_distance <= 2 * max_counter_distance)) {
    insert_into_runs(id);
  } else {
    if (!buffer_) buffer_ = std::make_unique<Buffer>();
    const auto [word, mask] = get_filter_bits(id);
    buffer_->filter[word] |= mask;
    // A counter that restarted at a higher value needs the buffer no longer.
    const bool is_counting = buffered_count_ == 1 && buffer_->ids[0] + 1 == id && id > runs_.back().last;
    buffer_->ids[buffered_count_++] = id;
    // Joining a run with uncertain ids changes statuses, which must not depend on the time of the merge.
    const bool must_merge = is_counting || get_status(id + 1) == IdStatus::uncertain;
    if (must_merge || buffered_count_ == buffer_capacity) merge_buffer();
  }
}

void UsedIds::compact_runs(IdRunLimits limits) {
  if (buffer_) merge_buffer();
  if (runs_.size() > limits.skipped_gap_count && compact_id_runs(runs_, series_, limits)) insert_marker();
}

void UsedIds::insert_marker() {
  if (!contains(forgotten_ids_marker)) insert_into_runs(forgotten_ids_marker);
}

void UsedIds::merge_buffer() {
  runs_ = compute_merged_runs();
  buffer_.reset();
  buffered_count_ = 0;
}

void UsedIds::insert_into_runs(protocol::ClientOrderId id) {
  auto next = runs_.end();
  while (next != runs_.begin() && next[-1].first > id) --next;
  const bool extends_previous = next != runs_.begin() && next[-1].last + 1 == id;
  const bool extends_next = next != runs_.end() && next->first - 1 == id;
  Run run{id, id, insert_count_};
  if (extends_next) run.append_run(*next);
  if (extends_previous) {
    next[-1].append_run(run);
    if (extends_next) runs_.erase(next);
  } else if (extends_next) {
    *next = run;
  } else {
    runs_.insert(next, run);
  }
}

UsedIds::Runs UsedIds::compute_merged_runs() const {
  boost::container::static_vector<Run, buffer_capacity> added;
  for (const protocol::ClientOrderId id : std::span(buffer_->ids).first(buffered_count_)) {
    added.push_back({id, id, insert_count_ - buffered_count_ + added.size() + 1});
  }
  std::ranges::sort(added, {}, &Run::first);

  Runs merged;
  merged.reserve(runs_.size() + added.size());
  const auto append_run = [&](const Run& run) {
    if (merged.empty() || merged.back().last + 1 != run.first) return merged.push_back(run);
    merged.back().append_run(run);
  };
  auto next = runs_.begin();
  for (const Run& run : added) {
    for (; next != runs_.end() && next->first < run.first; ++next) append_run(*next);
    append_run(run);
  }
  std::for_each(next, runs_.end(), append_run);
  return merged;
}

void UsedIds::encode_to(Encoder& encoder) const {
  const auto write_runs = [&](const Runs& runs) {
    encoder.write(insert_count_, static_cast<uint32_t>(runs.size()));
    RunBytes bytes;
    uint64_t previous_id = 0;
    for (const Run& run : runs) {
      append_varint(bytes, run.first - std::exchange(previous_id, run.last));
      append_varint(bytes, run.last - run.first);
      append_varint(bytes, insert_count_ - run.last_insert);
      append_varint(bytes, run.uncertain_count);
    }
    encoder.write_bytes({bytes.data(), bytes.size()});
    encoder.write(recent_period_, recent_counts_);
    encoder.write(series_);
  };
  buffer_ ? write_runs(compute_merged_runs()) : write_runs(runs_);
}

void UsedIds::decode_from(Decoder& decoder) {
  *this = {};
  decoder.read(insert_count_);
  for (auto count = decoder.read<uint32_t>(); count > 0 && decoder.is_valid(); --count) {
    const uint64_t first = (runs_.empty() ? 0 : runs_.back().last) + read_varint(decoder);
    runs_.push_back({first, first + read_varint(decoder), insert_count_ - read_varint(decoder)});
    runs_.back().uncertain_count = read_varint(decoder);
  }
  decoder.read(recent_period_, recent_counts_);
  decoder.read(series_);
  const auto is_invalid = [](const IdSeries& series) { return series.step < 2 || !series.contains(series.last); };
  if (series_.size() > (runs_.empty() ? 0 : max_id_series_count) || std::ranges::any_of(series_, is_invalid))
    decoder.fail("an account's id series are invalid");
  if (runs_.size() >= max_run_count) decoder.fail("an account has too many id runs");
  for (size_t index = 0; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    const bool follows_previous = index == 0 || (run.first > 0 && run.first - 1 > runs_[index - 1].last);
    if (run.first > run.last || run.uncertain_count > run.last - run.first || run.last_insert > insert_count_ ||
        !follows_previous) {
      decoder.fail("an account's id runs are not canonical");
    }
  }
}

}  // namespace tuvalo::exchange
