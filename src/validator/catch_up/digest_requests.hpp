// Requests for items that a digest names and that only some peers hold: batches and witnesses. Each item goes to its
// likeliest holders first, and to every other candidate before any is asked again. RequestScheduler picks among equally
// likely peers, and times the hedges.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "catch_up/request_scheduler.hpp"

namespace tuvalo::catch_up {

// The peers that may hold an item, in groups of falling likelihood.
using SourceTiers = std::vector<std::vector<protocol::ValidatorIndex>>;

class DigestRequests {
 public:
  using SourceLister = std::function<SourceTiers(const protocol::Hash& digest)>;
  using DigestsByPeer = std::map<protocol::ValidatorIndex, std::vector<protocol::Hash>>;

  explicit DigestRequests(RequestLimits limits) : scheduler_(limits) {}

  void set_network_delay(Duration delay) { scheduler_.set_network_delay(delay); }
  LinkMonitor& edit_links() { return links_; }
  // Does nothing if the item is present. A reply that has been arriving since before its removal is not requested
  // again.
  void add_item(const protocol::Hash& digest);
  void remove_item(const protocol::Hash& digest);
  bool has_items() const { return !items_.empty(); }

  // The caller sends the returned requests.
  DigestsByPeer schedule_requests(std::span<const protocol::ValidatorIndex> peers, const SourceLister& list_sources,
                                  Instant now);
  bool was_asked(protocol::ValidatorIndex peer, const protocol::Hash& digest) const;
  void finish_request(protocol::ValidatorIndex peer, const protocol::Hash& digest, RequestOutcome outcome, Instant now);
  uint64_t get_request_count() const { return request_count_; }

 private:
  struct Item {
    protocol::Hash digest{};
    std::map<protocol::ValidatorIndex, size_t> attempt_counts;
    bool is_removed = false;  // kept while a request is pending

    std::vector<protocol::ValidatorIndex> choose_sources(const SourceTiers& tiers) const;
  };

  // Removes from `peers` those that it finds to have no room.
  std::vector<protocol::ValidatorIndex> find_sources(const Item& item, const SourceLister& list_sources,
                                                     std::vector<protocol::ValidatorIndex>& peers) const;

  RequestScheduler scheduler_;
  LinkMonitor links_;
  std::map<uint64_t, Item> items_;  // by number, so the oldest is first
  boost::unordered_flat_map<protocol::Hash, uint64_t, FixedBytesHash> item_numbers_;
  uint64_t next_item_number_ = 0;
  uint64_t request_count_ = 0;
};

}  // namespace tuvalo::catch_up
