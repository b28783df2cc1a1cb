// Finds one account's updates. Each update names the one before, and every answer follows an unbroken chain of those
// links, so a gap in the store gives "unknown", never a wrong answer. All of it belongs to the archive runner.
#pragma once

#include <deque>

#include "ledger/context.hpp"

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

// The search for an account's first updates above `after`. It narrows as it runs, so another finder can continue it.
struct PageSearch {
  protocol::AccountId account{};
  protocol::Height after;
  size_t max_count = 0;
  protocol::Height lower_bound;  // the account has no update above `after` and at or below it
  protocol::Height upper_bound;  // the height of an update of the account, at first its latest
};

// Serves one turn of a request, with a bounded number of reads from the store.
class UpdateFinder {
 public:
  UpdateFinder(Context& context, const RecentResults& recent) : context_(context), recent_(recent) {}

  // Follows the links from the account's update at `latest` down to `height`.
  std::optional<protocol::Height> find_update_height(const protocol::AccountId& account, protocol::Height latest,
                                                     protocol::Height height);
  // Returns nothing if the first update is not stored, or is not found before is_exhausted(). Call it once. If the
  // account was not registered at `after`, the page starts with its refusals of the next max_expiry_blocks + 1 heights.
  std::optional<std::vector<CertifiedUpdate>> find_page(PageSearch& search);
  bool is_exhausted() const;

 private:
  // Empty if the height did not touch the account.
  using Update = std::optional<protocol::ProvenUpdate>;

  std::optional<std::vector<CertifiedUpdate>> find_linked_page(PageSearch& search);
  std::optional<Update> read_update(const protocol::AccountId& account, protocol::Height height);
  std::optional<protocol::Height> read_previous_height(const protocol::AccountId& account, protocol::Height height);
  // Fails if `update` does not follow the page's last one.
  bool add_to_page(protocol::ProvenUpdate update);

  Context& context_;
  const RecentResults& recent_;
  size_t store_read_count_ = 0;
  std::vector<CertifiedUpdate> page_;
  protocol::Height page_height_;
  size_t page_item_count_ = 0;
};

}  // namespace tuvalo::ledger
