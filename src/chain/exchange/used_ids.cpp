#include "exchange/used_ids.hpp"

#include <boost/container/static_vector.hpp>

#include "exchange/limits.hpp"

namespace tuvalo::exchange {
namespace {

// Ids this near to the highest come from a counter, perhaps reordered in transit. They move few runs or none.
constexpr uint64_t max_counter_distance = 256;
constexpr size_t max_run_count = 2 * remembered_id_runs;

}  // namespace

UsedIds::UsedIds(const UsedIds& other)
    : runs_(other.runs_),
      buffer_(other.buffer_ ? std::make_unique<Buffer>(*other.buffer_) : nullptr),
      buffered_count_(other.buffered_count_),
      insert_count_(other.insert_count_) {}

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
    // An id adds at most one run, so the limit can be reached only by the last id of a batch.
    if (!is_counting && buffered_count_ < buffer_capacity && runs_.size() + buffered_count_ < max_run_count) return;
    runs_ = compute_merged_runs();
    buffer_.reset();
    buffered_count_ = 0;
  }
  if (runs_.size() == max_run_count) forget_older_runs();
}

void UsedIds::insert_into_runs(protocol::ClientOrderId id) {
  auto next = runs_.end();
  while (next != runs_.begin() && next[-1].first > id) --next;
  const bool extends_previous = next != runs_.begin() && next[-1].last + 1 == id;
  const bool extends_next = next != runs_.end() && next->first - 1 == id;
  if (extends_previous) {
    next[-1] = {next[-1].first, extends_next ? next->last : id, insert_count_};
    if (extends_next) runs_.erase(next);
  } else if (extends_next) {
    *next = {id, next->last, insert_count_};
  } else {
    runs_.insert(next, {id, id, insert_count_});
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
    merged.back() = {merged.back().first, run.last, std::max(merged.back().last_insert, run.last_insert)};
  };
  auto next = runs_.begin();
  for (const Run& run : added) {
    for (; next != runs_.end() && next->first < run.first; ++next) append_run(*next);
    append_run(run);
  }
  std::for_each(next, runs_.end(), append_run);
  return merged;
}

void UsedIds::forget_older_runs() {
  std::array<uint64_t, max_run_count> inserts{};
  std::ranges::transform(runs_, inserts.begin(), &Run::last_insert);
  std::ranges::nth_element(inserts, inserts.begin() + remembered_id_runs - 1);
  const auto is_older = [&](const Run& run) { return run.last_insert <= inserts[remembered_id_runs - 1]; };
  runs_.erase(std::remove_if(runs_.begin(), runs_.end(), is_older), runs_.end());
}

void UsedIds::encode_to(Encoder& encoder) const {
  const auto write_runs = [&](const Runs& runs) {
    encoder.write(insert_count_, static_cast<uint32_t>(runs.size()));
    for (const Run& run : runs) encoder.write(run);
  };
  buffer_ ? write_runs(compute_merged_runs()) : write_runs(runs_);
}

void UsedIds::decode_from(Decoder& decoder) {
  *this = {};
  std::vector<Run> runs;
  decoder.read(insert_count_, runs);
  runs_.assign(runs.begin(), runs.end());
  if (runs_.size() >= max_run_count) decoder.fail("an account has too many id runs");
  for (size_t index = 0; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    const bool follows_previous = index == 0 || (run.first > 0 && run.first - 1 > runs_[index - 1].last);
    if (run.first > run.last || run.last_insert > insert_count_ || !follows_previous) {
      decoder.fail("an account's id runs are not canonical");
    }
  }
}

}  // namespace tuvalo::exchange
