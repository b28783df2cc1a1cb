#include "ledger/update_finder.hpp"

namespace tuvalo::ledger {

using namespace protocol;

constexpr size_t max_recent_block_count = 256;
// About 250 MB. It covers an order's longest life at 400,000 orders/s.
constexpr size_t max_recent_order_count = 1'000'000;
// About 300 MB with their events. One order can cause 131,072.
constexpr size_t max_recent_output_count = 1'000'000;
// Outcomes and events, of about 50 bytes each.
constexpr size_t max_page_item_count = 65'536;
// Bounds the time for which one turn of a request holds the archive runner.
constexpr size_t max_store_read_count = 512;

void RecentResults::add_entry(Entry entry) {
  if (!entries_.empty() && entries_.back().result->header.height + 1 != entry.result->header.height) *this = {};
  order_count_ += entry.result->header.order_count;
  output_count_ += entry.result->header.output_count;
  entries_.push_back(std::move(entry));
  while (entries_.size() > max_recent_block_count || order_count_ > max_recent_order_count ||
         output_count_ > max_recent_output_count) {
    order_count_ -= entries_.front().result->header.order_count;
    output_count_ -= entries_.front().result->header.output_count;
    entries_.pop_front();
  }
}

std::optional<Height> RecentResults::get_last_height() const {
  return entries_.empty() ? std::nullopt : std::optional(entries_.back().result->header.height);
}

const RecentResults::Entry* RecentResults::find_entry(Height height) const {
  if (entries_.empty()) return nullptr;
  const uint64_t index = (height - entries_.front().result->header.height).value;
  return index < entries_.size() ? &entries_[index] : nullptr;
}

std::optional<Height> UpdateFinder::find_update_height(const AccountId& account, Height latest, Height height) {
  std::optional<Height> found = latest;
  while (found > height) found = read_previous_height(account, *found);
  return found;
}

std::optional<std::vector<CertifiedUpdate>> UpdateFinder::find_page(PageSearch& search) {
  std::optional<std::vector<CertifiedUpdate>> linked = find_linked_page(search);
  if (!linked) return std::nullopt;
  const AccountUpdate* first = linked->empty() ? nullptr : &linked->front().update.update;
  if ((first != nullptr ? first->previous_height : search.upper_bound) > Height(0)) return linked;

  // Nothing links to the updates of an unregistered account, so the blocks of one action's life are scanned.
  Height end = search.after + (max_expiry_blocks + 2);
  if (first != nullptr) end = std::min(end, first->height);
  if (const std::optional<Height> last = recent_.get_last_height()) end = std::min(end, *last + 1);
  page_.clear();
  store_read_count_ = 0;
  for (Height height = search.after + 1; height < end && page_.size() < search.max_count; ++height) {
    std::optional<Update> update = read_update(search.account, height);
    const bool is_read = update && (!*update || add_to_page(std::move(**update)));
    if (!is_read && first == nullptr) return std::nullopt;
  }
  return page_.empty() ? std::move(*linked) : std::move(page_);
}

// Links lead backwards, which is slow for a busy account, and scanning forwards is slow for a quiet one. So it
// alternates between both until the page is full or they meet.
std::optional<std::vector<CertifiedUpdate>> UpdateFinder::find_linked_page(PageSearch& search) {
  const AccountId& account = search.account;
  const auto has_room = [&] { return page_.size() < search.max_count && page_item_count_ < max_page_item_count; };
  const auto take_partial_page = [&] { return page_.empty() ? std::nullopt : std::optional(std::move(page_)); };
  page_height_ = search.after;
  std::vector<Height> linked_heights;
  Height scanned = search.lower_bound;
  Height latest = search.upper_bound;
  bool can_scan = true;
  while (latest > page_height_ && has_room()) {
    const std::optional<Height> previous = read_previous_height(account, latest);
    if (!previous) return take_partial_page();
    search.upper_bound = linked_heights.emplace_back(std::exchange(latest, *previous));
    // A link in memory costs nothing, so it is not worth a scan.
    if (!can_scan || recent_.find_entry(latest) != nullptr || ++scanned > latest) continue;
    std::optional<Update> update = read_update(account, scanned);
    can_scan = update && (!*update || !(*update)->update.is_registered || add_to_page(std::move(**update)));
    if (can_scan) search.lower_bound = scanned;
  }
  for (; !linked_heights.empty() && has_room(); linked_heights.pop_back()) {
    std::optional<Update> update = read_update(account, linked_heights.back());
    if (!update || !*update || !add_to_page(std::move(**update))) return take_partial_page();
  }
  return std::move(page_);
}

bool UpdateFinder::is_exhausted() const { return store_read_count_ > max_store_read_count; }

std::optional<UpdateFinder::Update> UpdateFinder::read_update(const AccountId& account, Height height) {
  if (const RecentResults::Entry* entry = recent_.find_entry(height)) {
    return entry->result->updates.find_proven_update(account);
  }
  ++store_read_count_;
  if (is_exhausted()) return std::nullopt;
  auto stored = context_.check_read(context_.results->get_update(height, account));
  if (!stored) return std::nullopt;
  if (!*stored) return Update();
  Result<AccountUpdate> update = decode<AccountUpdate>((*stored)->update);
  if (!update) return std::nullopt;
  return ProvenUpdate{std::move(*update), std::move((*stored)->path)};
}

std::optional<Height> UpdateFinder::read_previous_height(const AccountId& account, Height height) {
  if (const RecentResults::Entry* entry = recent_.find_entry(height)) {
    const execution::AccountUpdates& updates = entry->result->updates;
    const std::optional<size_t> index = updates.find_index(account);
    return index ? std::optional(updates.get_updates()[*index].previous_height) : std::nullopt;
  }
  const std::optional<Update> update = read_update(account, height);
  return update && *update ? std::optional((*update)->update.previous_height) : std::nullopt;
}

bool UpdateFinder::add_to_page(ProvenUpdate proven) {
  const AccountUpdate& update = proven.update;
  if (update.previous_height > page_height_) return false;
  const RecentResults::Entry* entry = recent_.find_entry(update.height);
  std::optional<ResultCertificate> certificate =
      entry != nullptr ? entry->certificate : context_.check_read(context_.results->get_certificate(update.height));
  if (!certificate) return false;
  page_height_ = update.height;
  page_item_count_ += update.outcomes.size() + update.events.size();
  page_.push_back({std::move(*certificate), std::move(proven)});
  return true;
}

}  // namespace tuvalo::ledger
