#include "ledger/account_reader.hpp"

namespace tuvalo::ledger {

using namespace protocol;

// A read is refused after waiting this long for its height, or for its turn.
constexpr Duration read_timeout = 1s;
constexpr size_t max_waiting_read_count = 8192;

void AccountReader::queue_read(Instant expires_at, std::function<void(UpdateFinder*)> run) {
  context_.runners.archive.post([this, read = QueuedRead{expires_at, std::move(run)}]() mutable {
    if (queued_reads_.size() >= max_waiting_read_count) return read.run(nullptr);
    queued_reads_.push_back(std::move(read));
    if (queued_reads_.size() == 1) context_.runners.archive.post([this] { run_next_read(); });
  });
}

// A long search takes several turns. Only the first can expire, or a search longer than the timeout would never end.
void AccountReader::queue_search(const PageSearch& search, Instant expires_at, const Ledger::UpdatesHandler& on_read) {
  queue_read(expires_at, [this, search = search, on_read](UpdateFinder* finder) mutable {
    auto updates = finder != nullptr ? finder->find_page(search) : std::nullopt;
    if (!updates && finder != nullptr && finder->is_exhausted()) return queue_search(search, Instant::max(), on_read);
    UpdatesPage page = tl::unexpected(finder != nullptr ? UpdatesFailure::not_stored : UpdatesFailure::busy);
    if (updates) page = std::move(*updates);
    context_.runners.core.post([on_read, page = std::move(page)]() mutable { on_read(std::move(page)); });
  });
}

void AccountReader::run_next_read() {
  UpdateFinder finder(context_, recent_results_);
  const QueuedRead& read = queued_reads_.front();
  read.run(context_.clock.get_now() < read.expires_at ? &finder : nullptr);
  queued_reads_.pop_front();
  if (!queued_reads_.empty()) context_.runners.archive.post([this] { run_next_read(); });
}

void AccountReader::read_updates(const AccountId& account, Height after, size_t max_count,
                                 Ledger::UpdatesHandler on_read) {
  read_latest_heights({account}, Height(0), [=, this, on_read = std::move(on_read)](const LatestHeights& latest) {
    if (!latest) return on_read(tl::unexpected(UpdatesFailure::busy));
    queue_search({account, after, max_count, after, latest->front()}, context_.clock.get_now() + read_timeout, on_read);
  });
}

void AccountReader::read_update_heights(std::vector<AccountId> accounts, Height height,
                                        Ledger::UpdateHeightsHandler on_read) {
  auto resume = [=, this, on_read = std::move(on_read)](const LatestHeights& latest) {
    queue_read(context_.clock.get_now() + read_timeout, [=, this](UpdateFinder* finder) {
      std::vector<std::optional<Height>> heights(accounts.size());
      for (size_t index = 0; latest && finder != nullptr && index < accounts.size(); ++index) {
        heights[index] = finder->find_update_height(accounts[index], (*latest)[index], height);
      }
      context_.runners.core.post([on_read, heights = std::move(heights)]() mutable { on_read(std::move(heights)); });
    });
  };
  read_latest_heights(std::move(accounts), height, std::move(resume));
}

void AccountReader::add_readable_result(RecentResults::Entry entry) {
  context_.runners.archive.post(
      [this, entry = std::move(entry)]() mutable { recent_results_.add_entry(std::move(entry)); });
}

void AccountReader::resume_reads(Height readable_height) {
  readable_height_ = readable_height;
  const Instant now = context_.clock.get_now();
  for (WaitingRead& read : std::exchange(waiting_reads_, {})) {
    if (read.height <= readable_height_) {
      read.resume(std::move(read.latest_heights));
    } else if (now >= read.expires_at) {
      read.resume(std::nullopt);
    } else {
      waiting_reads_.push_back(std::move(read));
    }
  }
}

void AccountReader::read_latest_heights(std::vector<AccountId> accounts, Height min_height,
                                        std::function<void(LatestHeights)> on_read) {
  executor_.read_state(
      [=, this, accounts = std::move(accounts), on_read = std::move(on_read)](const execution::State* state) {
        // Waiting for `min_height` too means that no answer rests on a result that peers have not confirmed.
        WaitingRead read{.height = min_height, .resume = on_read};
        if (state != nullptr && state->get_height() >= min_height) {
          read.latest_heights.emplace();
          for (const AccountId& account : accounts) {
            read.latest_heights->push_back(state->get_latest_update_height(account));
            read.height = std::max(read.height, read.latest_heights->back());
          }
        }
        context_.runners.core.post([this, read = std::move(read)]() mutable {
          if (!read.latest_heights || read.height <= readable_height_)
            return read.resume(std::move(read.latest_heights));
          if (waiting_reads_.size() >= max_waiting_read_count) return read.resume(std::nullopt);
          read.expires_at = context_.clock.get_now() + read_timeout;
          waiting_reads_.push_back(std::move(read));
        });
      });
}

}  // namespace tuvalo::ledger
