#include "ledger/account_reader.hpp"

namespace tuvalo::ledger {

using namespace protocol;

// A read is refused after waiting this long for its turn.
constexpr Duration read_timeout = 1s;
// A search answers with what it has found by then, because a client waits about twice as long for a reply.
constexpr Duration search_timeout = 500ms;
constexpr size_t max_waiting_read_count = 8192;

void AccountReader::queue_read(const AccountId& account, Instant expires_at, std::function<void(UpdateFinder*)> run) {
  context_.runners.archive.post([this, account, read = QueuedRead{expires_at, std::move(run)}]() mutable {
    // An account's first read is always taken. The ingress bounds their number.
    if (queued_read_count_ >= max_waiting_read_count && queued_reads_.contains(account)) return read.run(nullptr);
    std::deque<QueuedRead>& reads = queued_reads_[account];
    if (reads.empty()) reading_accounts_.push_back(account);
    reads.push_back(std::move(read));
    if (++queued_read_count_ == 1) context_.runners.archive.post([this] { run_next_read(); });
  });
}

// A long search takes several turns, of which only the first can expire.
void AccountReader::queue_search(PageSearch search, Instant started_at, Instant expires_at,
                                 const Ledger::UpdatesHandler& on_read) {
  const AccountId account = search.account;
  queue_read(account, expires_at, [=, this, search = std::move(search)](UpdateFinder* finder) mutable {
    const SearchState state = finder != nullptr ? continue_search(*finder, search) : SearchState::unfinished;
    if (finder != nullptr && state == SearchState::unfinished) {
      if (context_.clock.get_now() < started_at + search_timeout)
        return queue_search(std::move(search), started_at, Instant::max(), on_read);
      if (!std::exchange(search.links->has_background_search, true))
        queue_background_search(account, search.links, search.after);
    }
    UpdatesPage page = std::move(search.page);
    if (state == SearchState::not_stored) page = tl::unexpected(UpdatesFailure::not_stored);
    if (state == SearchState::unfinished && page->empty()) page = tl::unexpected(UpdatesFailure::busy);
    context_.runners.core.post([on_read, page = std::move(page)]() mutable { on_read(std::move(page)); });
  });
}

SearchState AccountReader::continue_search(UpdateFinder& finder, PageSearch& search) {
  if (search.links == nullptr) search.links = link_cache_.find_links(search.account);
  const SearchState state = finder.extend_page(search);
  // The usual read of a few recent updates must not evict the links of a long gap.
  if (state == SearchState::unfinished ||
      (search.links != nullptr && search.links->heights.size() > 2 * search.max_count))
    link_cache_.put_links(search.account, search.links);
  return state;
}

// The client's next requests find the links in the cache, even if it asks other validators meanwhile.
void AccountReader::queue_background_search(const AccountId& account, const UpdateLinksPtr& links, Height height) {
  queue_read(account, Instant::max(), [=, this](UpdateFinder* finder) {
    links->has_background_search = finder != nullptr && link_cache_.find_links(account) == links &&
                                   finder->extend_links(account, *links, height) == SearchState::unfinished;
    if (links->has_background_search) queue_background_search(account, links, height);
  });
}

void AccountReader::run_next_read() {
  UpdateFinder finder(context_, recent_results_);
  const AccountId account = reading_accounts_.front();
  reading_accounts_.pop_front();
  std::deque<QueuedRead>& reads = queued_reads_.at(account);
  reads.front().run(context_.clock.get_now() < reads.front().expires_at ? &finder : nullptr);
  reads.pop_front();
  if (reads.empty()) {
    queued_reads_.erase(account);
  } else {
    reading_accounts_.push_back(account);
  }
  if (--queued_read_count_ > 0) context_.runners.archive.post([this] { run_next_read(); });
}

void AccountReader::read_updates(const AccountId& account, Height after, size_t max_count,
                                 Ledger::UpdatesHandler on_read) {
  read_latest_heights({account}, Height(0), [=, this, on_read = std::move(on_read)](const LatestHeights& latest) {
    if (!latest) return context_.runners.core.post([on_read] { on_read(tl::unexpected(UpdatesFailure::busy)); });
    const Instant now = context_.clock.get_now();
    queue_search({account, after, max_count, latest->front()}, now, now + read_timeout, on_read);
  });
}

void AccountReader::read_update_heights(std::vector<AccountId> accounts, Height height,
                                        Ledger::UpdateHeightsHandler on_read) {
  auto resume = [=, this, on_read = std::move(on_read)](const LatestHeights& latest) {
    auto run = [=, this](UpdateFinder* finder) {
      std::vector<std::optional<Height>> heights(accounts.size());
      std::map<AccountId, size_t> first_indexes;  // so that repeating an account does not lengthen the turn
      for (size_t index = 0; latest && index < accounts.size(); ++index) {
        if ((*latest)[index] <= height) {
          heights[index] = (*latest)[index];
        } else if (finder != nullptr) {
          const auto [first, is_new] = first_indexes.emplace(accounts[index], index);
          heights[index] =
              is_new ? finder->find_update_height(accounts[index], (*latest)[index], height) : heights[first->second];
        }
      }
      context_.runners.core.post([on_read, heights = std::move(heights)]() mutable { on_read(std::move(heights)); });
    };
    if (!latest) return run(nullptr);
    // The read takes the turn of the first account that needs a search, so unused accounts give no further turns.
    const auto searched = std::ranges::find_if(*latest, [&](Height latest_height) { return latest_height > height; });
    if (searched == latest->end()) return run(nullptr);
    queue_read(accounts[searched - latest->begin()], context_.clock.get_now() + read_timeout, std::move(run));
  };
  read_latest_heights(std::move(accounts), height, std::move(resume));
}

void AccountReader::add_certified_result(RecentResults::Entry entry) {
  context_.runners.archive.post(
      [this, entry = std::move(entry)]() mutable { recent_results_.add_entry(std::move(entry)); });
}

void AccountReader::read_certified_state(std::function<void(const execution::State*)> read) {
  // After a result mismatch the replica is as doubtful as the discarded state.
  context_.runners.replica.post([this, has_state = executor_.has_state(), read = std::move(read)] {
    read(has_state ? snapshotter_.get_replica() : nullptr);
  });
}

void AccountReader::read_latest_heights(std::vector<AccountId> accounts, Height min_height,
                                        std::function<void(LatestHeights)> on_read) {
  read_certified_state(
      [min_height, accounts = std::move(accounts), on_read = std::move(on_read)](const execution::State* state) {
        if (state == nullptr || state->get_height() < min_height) return on_read(std::nullopt);
        std::vector<Height> heights;
        heights.reserve(accounts.size());
        for (const AccountId& account : accounts) heights.push_back(state->get_latest_update_height(account));
        on_read(std::move(heights));
      });
}

}  // namespace tuvalo::ledger
