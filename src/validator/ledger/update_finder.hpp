// Finds one account's updates. Each update names the one before, and every answer follows an unbroken chain of those
// links, so a gap in the store gives "unknown", never a wrong answer. All of it belongs to the archive runner.
#pragma once

#include <deque>

#include "ledger/context.hpp"
#include "ledger/update_links.hpp"

namespace tuvalo::ledger {

// The newest certified results. Nearly every read concerns them, and a read from the store costs a decryption and a
// Merkle tree. See journal/decisions/account-reads.md.
class RecentResults {
 public:
  struct Entry {
    execution::BlockResultPtr result;
    protocol::ResultCertificate certificate;
  };

  // An entry that does not follow the last one replaces all.
  void add_entry(Entry entry);
  std::optional<protocol::Height> get_last_height() const;
  // Null if the height is not held.
  const Entry* find_entry(protocol::Height height) const;

 private:
  std::deque<Entry> entries_;
  size_t order_count_ = 0;
  size_t output_count_ = 0;
};

// The search for an account's first updates above `after`. It keeps its progress, so another finder can continue it.
struct PageSearch {
  protocol::AccountId account{};
  protocol::Height after;
  size_t max_count = 0;
  protocol::Height latest;  // the height of the account's latest update
  UpdateLinksPtr links{};   // other searches may share them
  std::vector<CertifiedUpdate> page{};
  size_t page_item_count = 0;

  // The page has every update above `after` and at or below this height.
  protocol::Height get_page_height() const { return page.empty() ? after : page.back().update.update.height; }
  bool is_page_full() const;
};

enum class SearchState : uint8_t {
  unfinished,
  finished,
  not_stored,  // the next update cannot be read here
};

// Serves one turn of a request, which is bounded in time and in reads from the store.
class UpdateFinder {
 public:
  UpdateFinder(Context& context, const RecentResults& recent);

  // Follows the links from the account's update at `latest` down to `height`.
  std::optional<protocol::Height> find_update_height(const protocol::AccountId& account, protocol::Height latest,
                                                     protocol::Height height);
  // If the account was not registered at `after`, the finished page starts with its refusals of the next
  // max_expiry_blocks + 1 heights.
  SearchState extend_page(PageSearch& search);
  // Follows `links` down to `height`, or to an update that is not stored.
  SearchState extend_links(const protocol::AccountId& account, UpdateLinks& links, protocol::Height height);

 private:
  // Empty if the height did not touch the account.
  using Update = std::optional<protocol::ProvenUpdate>;

  bool is_turn_over() const;
  SearchState extend_linked_page(PageSearch& search);
  bool try_add_update(PageSearch& search, protocol::Height height);
  bool try_follow_link(const protocol::AccountId& account, UpdateLinks& links);
  bool try_scan_height(PageSearch& search, protocol::Height height);
  SearchState add_unregistered_updates(PageSearch& search);
  std::optional<Update> read_update(const protocol::AccountId& account, protocol::Height height);
  std::optional<protocol::Height> read_previous_height(const protocol::AccountId& account, protocol::Height height);
  // Fails if `update` does not follow the page's last one.
  bool add_to_page(PageSearch& search, protocol::ProvenUpdate update);

  Context& context_;
  const RecentResults& recent_;
  const Instant ends_at_;
  size_t store_read_count_ = 0;
};

}  // namespace tuvalo::ledger
