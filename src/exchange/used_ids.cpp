#include "exchange/used_ids.hpp"

#include "exchange/limits.hpp"

namespace tuvalo::exchange {

UsedIds::Lookup UsedIds::find(protocol::ClientOrderId id) const {
  if (runs_.empty() || id > runs_.back().last) return {runs_.size(), false};
  // A branch-free binary search for the first run that ends at or after `id`: random ids mispredict every branch.
  size_t index = 0;
  for (size_t count = runs_.size(); count > 1; count -= count / 2) {
    index += static_cast<size_t>(runs_[index + count / 2 - 1].last < id) * (count / 2);
  }
  return {index, runs_[index].first <= id};
}

void UsedIds::insert(protocol::ClientOrderId id, Lookup lookup) {
  const auto next = runs_.begin() + static_cast<ptrdiff_t>(lookup.next_run);
  const bool extends_previous = next != runs_.begin() && next[-1].last + 1 == id;
  const bool extends_next = next != runs_.end() && next->first - 1 == id;
  ++insert_count_;
  if (extends_previous) {
    next[-1] = {next[-1].first, extends_next ? next->last : id, insert_count_};
    if (extends_next) runs_.erase(next);
  } else if (extends_next) {
    *next = {id, next->last, insert_count_};
  } else {
    runs_.insert(next, {id, id, insert_count_});
    if (runs_.size() == 2 * remembered_id_runs) forget_older_runs();
  }
}

void UsedIds::forget_older_runs() {
  std::array<uint64_t, 2 * remembered_id_runs> inserts{};
  std::ranges::transform(runs_, inserts.begin(), &Run::last_insert);
  std::ranges::nth_element(inserts, inserts.begin() + remembered_id_runs - 1);
  std::erase_if(runs_, [&](const Run& run) { return run.last_insert <= inserts[remembered_id_runs - 1]; });
}

void UsedIds::decode_from(Decoder& decoder) {
  decoder.read(insert_count_, runs_);
  if (runs_.size() >= 2 * remembered_id_runs) decoder.fail("an account has too many id runs");
  for (size_t index = 0; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    const bool follows_previous = index == 0 || (run.first > 0 && run.first - 1 > runs_[index - 1].last);
    if (run.first > run.last || run.last_insert > insert_count_ || !follows_previous) {
      decoder.fail("an account's id runs are not canonical");
    }
  }
}

}  // namespace tuvalo::exchange
