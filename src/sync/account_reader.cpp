#include "sync/account_reader.hpp"

namespace tuvalo::sync {

using namespace protocol;

namespace {

constexpr Duration read_timeout = 1s;
constexpr size_t max_waiting_read_count = 4096;
constexpr size_t max_page_bytes = 4 << 20;
// Bounds the time for which one request holds the archive runner.
constexpr size_t max_store_read_count = 2048;

class UpdateFinder {
 public:
  explicit UpdateFinder(Context& context) : context_(context) {}

  // Follows the links from `latest` down to `height`.
  std::optional<Height> find_update_height(const AccountId& account, Height latest, Height height) {
    while (latest > height) {
      const std::optional<Update> update = read_update(account, latest);
      if (!update || !*update) return std::nullopt;
      latest = (*update)->update.previous_height;
    }
    return latest;
  }

  // Links lead backwards, which is slow for a busy account, and scanning forwards is slow for a quiet one. So it
  // alternates between both until the page is full or they meet.
  std::optional<std::vector<CertifiedUpdate>> find_page(const AccountId& account, Height after, Height latest,
                                                        size_t max_count) {
    std::vector<Height> linked_heights;
    Height scanned = after;
    bool can_scan = true;
    while (latest > get_last_height(after) && has_room(max_count)) {
      const std::optional<Update> linked = read_update(account, latest);
      if (!linked || !*linked) return finish_page(false);
      linked_heights.push_back(std::exchange(latest, (*linked)->update.previous_height));
      if (!can_scan || ++scanned > latest) continue;
      const std::optional<Update> update = read_update(account, scanned);
      can_scan = update && (!*update || !(*update)->update.is_registered || add_to_page(**update, after));
    }
    for (; !linked_heights.empty() && has_room(max_count); linked_heights.pop_back()) {
      const std::optional<Update> update = read_update(account, linked_heights.back());
      if (!update || !*update || !add_to_page(**update, after)) return finish_page(false);
    }
    return finish_page(true);
  }

 private:
  // Empty if the height did not touch the account.
  using Update = std::optional<ProvenUpdate>;

  std::optional<Update> read_update(const AccountId& account, Height height) {
    if (++read_count_ > max_store_read_count) return std::nullopt;
    auto stored = context_.check_read(context_.results->get_update(height, account));
    if (!stored) return std::nullopt;
    if (!*stored) return Update();
    Result<AccountUpdate> update = decode<AccountUpdate>((*stored)->update);
    if (!update) return std::nullopt;
    last_update_bytes_ = (*stored)->update.size();
    return ProvenUpdate{std::move(*update), std::move((*stored)->path)};
  }

  // `update` is the last one read. Fails if it does not follow the page's last update.
  bool add_to_page(const ProvenUpdate& update, Height after) {
    if (update.update.previous_height > get_last_height(after)) return false;
    auto certificate = context_.check_read(context_.results->get_certificate(update.update.height));
    if (!certificate) return false;
    page_.push_back({std::move(*certificate), update});
    page_bytes_ += last_update_bytes_;
    return true;
  }

  Height get_last_height(Height after) const { return page_.empty() ? after : page_.back().update.update.height; }
  bool has_room(size_t max_count) const { return page_.size() < max_count && page_bytes_ < max_page_bytes; }

  std::optional<std::vector<CertifiedUpdate>> finish_page(bool is_complete) {
    if (page_.empty() && !is_complete) return std::nullopt;
    return std::move(page_);
  }

  Context& context_;
  size_t read_count_ = 0;
  size_t last_update_bytes_ = 0;
  std::vector<CertifiedUpdate> page_;
  size_t page_bytes_ = 0;
};

}  // namespace

void AccountReader::read_updates(const AccountId& account, Height after, size_t max_count,
                                 Ledger::UpdatesHandler on_read) {
  read_latest_heights({account}, Height(0), [=, this, on_read = std::move(on_read)](const LatestHeights& latest) {
    if (!latest) return on_read(std::nullopt);
    const auto find_page = [=, this] {
      return UpdateFinder(context_).find_page(account, after, latest->front(), max_count);
    };
    context_.run_task(context_.runners.archive, find_page, on_read);
  });
}

void AccountReader::read_update_heights(std::vector<AccountId> accounts, Height height,
                                        Ledger::UpdateHeightsHandler on_read) {
  auto resume = [=, this, on_read = std::move(on_read)](const LatestHeights& latest) {
    const auto find_heights = [=, this] {
      std::vector<std::optional<Height>> heights(accounts.size());
      UpdateFinder finder(context_);
      for (size_t index = 0; latest && index < accounts.size(); ++index) {
        heights[index] = finder.find_update_height(accounts[index], (*latest)[index], height);
      }
      return heights;
    };
    context_.run_task(context_.runners.archive, find_heights, on_read);
  };
  read_latest_heights(std::move(accounts), height, std::move(resume));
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
  executor_.read_state([=, this, accounts = std::move(accounts)](const execution::State* state) {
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
      if (!read.latest_heights || read.height <= readable_height_) return read.resume(std::move(read.latest_heights));
      if (waiting_reads_.size() >= max_waiting_read_count) return read.resume(std::nullopt);
      read.expires_at = context_.clock.get_now() + read_timeout;
      waiting_reads_.push_back(std::move(read));
    });
  });
}

}  // namespace tuvalo::sync
