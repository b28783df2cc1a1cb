// The order books of the Binance-compatible venue that the trader has configured. The chain's own book is private, and
// no other book is ever served. The depth streams are the differences between the snapshots that the gateway polls.
#pragma once

#include "gateway/config.hpp"
#include "gateway/markets.hpp"
#include "gateway/stream_hub.hpp"
#include "gateway/upstream.hpp"

namespace tuvalo::gateway {

// The answer to every request for a book without `reference_url`.
tl::unexpected<ApiError> make_missing_venue_error();

class ReferenceVenue {
 public:
  ReferenceVenue(const Config& config, TaskRunner& runner, const Clock& clock, StreamHub& streams);

  // Starts polling the books that have subscribers. Thread-safe.
  void set_markets(MarketsPtr markets);
  Upstream& get_upstream() { return upstream_; }

  // Use these on the upstream's runner. No answer is older than reference_poll_interval_ms when its request starts.
  [[nodiscard]] ApiResult<json::value> describe_depth(const Market& market, size_t level_count);
  [[nodiscard]] ApiResult<json::value> describe_book_ticker(const Market& market);
  // Of the markets for which the venue has a valid one.
  [[nodiscard]] ApiResult<json::value> list_book_tickers(const Markets& markets);

 private:
  // A price and a quantity, as the venue wrote them.
  using Levels = std::vector<std::array<std::string, 2>>;
  struct Book {
    uint64_t update_id = 0;
    uint64_t time_ms = 0;
    Levels bids;
    Levels asks;
  };
  template <class T>
  struct CachedRead {
    ApiResult<T> result = tl::unexpected(ApiError());
    Instant expiry_time;
  };

  const std::string& get_venue_symbol(const Market& market) const;
  ApiResult<Book> fetch_book(const Market& market);
  ApiResult<const Book*> read_book(const Market& market);
  void publish_book(const Market& market, const Book& previous, const Book& book);
  void poll_books();

  const Config& config_;
  const Clock& clock_;
  StreamHub& streams_;
  Upstream upstream_;
  MarketsPtr markets_;
  std::map<protocol::MarketId, CachedRead<void>> book_reads_;
  std::map<protocol::MarketId, Book> books_;  // The last that were read, which the next depth event follows.
  CachedRead<json::value> tickers_;
};

}  // namespace tuvalo::gateway
