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
// Both bound one turn of a request on the archive runner.
constexpr size_t max_store_read_count = 512;
constexpr Duration max_turn_duration = 50ms;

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

bool PageSearch::is_page_full() const { return page.size() >= max_count || page_item_count >= max_page_item_count; }

UpdateFinder::UpdateFinder(Context& context, const RecentResults& recent)
    : context_(context), recent_(recent), ends_at_(context.clock.get_now() + max_turn_duration) {}

std::optional<Height> UpdateFinder::find_update_height(const AccountId& account, Height latest, Height height) {
  std::optional<Height> found = latest;
  while (found > height) {
    if (store_read_count_ >= max_store_read_count && recent_.find_entry(*found) == nullptr) return std::nullopt;
    found = read_previous_height(account, *found);
  }
  return found;
}

SearchState UpdateFinder::extend_page(PageSearch& search) {
  const SearchState state = extend_linked_page(search);
  if (state == SearchState::unfinished || (state == SearchState::not_stored && search.page.empty())) return state;
  const Height previous = search.page.empty() ? search.latest : search.page.front().update.update.previous_height;
  return previous > Height(0) ? SearchState::finished : add_unregistered_updates(search);
}

// Nothing links to the updates of an unregistered account, so the blocks of one action's life are scanned.
SearchState UpdateFinder::add_unregistered_updates(PageSearch& search) {
  Height end = search.after + (max_expiry_blocks + 2);
  if (!search.page.empty()) end = std::min(end, search.page.front().update.update.height);
  if (const std::optional<Height> last = recent_.get_last_height()) end = std::min(end, *last + 1);
  PageSearch unlinked{search.account, search.after, search.max_count};
  for (Height height = search.after + 1; height < end && unlinked.page.size() < search.max_count; ++height) {
    std::optional<Update> update = read_update(search.account, height);
    const bool is_read = update && (!*update || add_to_page(unlinked, std::move(**update)));
    if (!is_read && search.page.empty()) return SearchState::not_stored;
  }
  if (!unlinked.page.empty()) search.page = std::move(unlinked.page);
  return SearchState::finished;
}

// Links lead backwards, which is slow for a busy account, and scanning forwards is slow for a quiet one. So it
// alternates between both until the page is full or they meet.
SearchState UpdateFinder::extend_linked_page(PageSearch& search) {
  const RangeSet stored_heights = context_.results->get_heights(storage::ResultPart::updates);
  bool can_follow = true;
  while (search.get_page_height() < search.latest && !search.is_page_full()) {
    const Height page_height = search.get_page_height();
    if (search.links == nullptr || search.links->heights.back() <= page_height)
      search.links = std::make_shared<UpdateLinks>(UpdateLinks{{search.latest}});
    if (is_turn_over()) return SearchState::unfinished;
    UpdateLinks& links = *search.links;
    if (links.heights.front() <= page_height) {
      if (!try_add_update(search, *std::ranges::upper_bound(links.heights, page_height)))
        return SearchState::not_stored;
      continue;
    }
    can_follow = can_follow && try_follow_link(search.account, links);
    // A link in memory costs nothing, so it is not worth a scan.
    if (can_follow && recent_.find_entry(links.heights.front()) != nullptr) continue;
    // The scan skips absent heights, because the next update's link shows whether they touched the account.
    if (links.scan_start != page_height) links.scan_start = links.scan_end = page_height;
    const Height next(stored_heights.find_next_present(links.scan_end.value + 1).value_or(UINT64_MAX));
    if (next <= links.heights.front() ? try_scan_height(search, next) : can_follow) continue;
    // A backfill may store the skipped heights before the next search.
    links.scan_end = page_height;
    return SearchState::not_stored;
  }
  return SearchState::finished;
}

SearchState UpdateFinder::extend_links(const AccountId& account, UpdateLinks& links, Height height) {
  while (links.heights.front() > height) {
    if (is_turn_over()) return SearchState::unfinished;
    if (!try_follow_link(account, links)) return SearchState::not_stored;
  }
  return SearchState::finished;
}

bool UpdateFinder::is_turn_over() const {
  return store_read_count_ >= max_store_read_count || (store_read_count_ > 0 && context_.clock.get_now() >= ends_at_);
}

bool UpdateFinder::try_add_update(PageSearch& search, Height height) {
  std::optional<Update> update = read_update(search.account, height);
  return update && *update && add_to_page(search, std::move(**update));
}

bool UpdateFinder::try_follow_link(const AccountId& account, UpdateLinks& links) {
  const std::optional<Height> previous = read_previous_height(account, links.heights.front());
  if (previous) links.add_previous_height(*previous);
  return previous.has_value();
}

// Returns false if the account's update at `height` shows that an earlier one is not stored.
bool UpdateFinder::try_scan_height(PageSearch& search, Height height) {
  std::optional<Update> update = read_update(search.account, height);
  if (update && *update && (*update)->update.is_registered) return add_to_page(search, std::move(**update));
  search.links->scan_end = height;
  return true;
}

std::optional<UpdateFinder::Update> UpdateFinder::read_update(const AccountId& account, Height height) {
  if (const RecentResults::Entry* entry = recent_.find_entry(height)) {
    return entry->result->updates.find_proven_update(account);
  }
  ++store_read_count_;
  auto stored = context_.check_read(context_.results->get_update(height, account));
  if (!stored) return std::nullopt;
  if (!*stored) return Update();
  Result<AccountUpdate> update = decode_trusted<AccountUpdate>((*stored)->update);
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

bool UpdateFinder::add_to_page(PageSearch& search, ProvenUpdate proven) {
  const AccountUpdate& update = proven.update;
  if (update.previous_height > search.get_page_height()) return false;
  const RecentResults::Entry* entry = recent_.find_entry(update.height);
  std::optional<ResultCertificate> certificate =
      entry != nullptr ? entry->certificate : context_.check_read(context_.results->get_certificate(update.height));
  if (!certificate) return false;
  search.page_item_count += update.outcomes.size() + update.events.size();
  search.page.push_back({std::move(*certificate), std::move(proven)});
  return true;
}

}  // namespace tuvalo::ledger
