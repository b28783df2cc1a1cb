#include "gateway/reference_venue.hpp"

#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <charconv>

#include "gateway/market_topic.hpp"
#include "gateway/view_format.hpp"

namespace tuvalo::gateway {
namespace {

using Levels = std::vector<std::array<std::string, 2>>;

constexpr size_t fetched_level_count = 100;
constexpr Duration subscription_check_interval = 50ms;

// A venue's contract can be of another amount of the asset, such as 1000PEPE for PEPE.
constexpr double max_mark_ratio = 5;

// Returns zero unless `text` is a finite decimal number.
double parse_decimal(const std::string& text) {
  double number = 0;
  const char* end = text.data() + text.size();
  const bool is_number = std::from_chars(text.data(), end, number, std::chars_format::fixed).ptr == end;
  return is_number && std::isfinite(number) ? number : 0;
}

bool is_positive_decimal(const std::string& text) { return parse_decimal(text) > 0; }

Result<> check_book(const Levels& bids, const Levels& asks, const Market& market) {
  Levels levels(bids.rbegin(), bids.rend());
  levels.insert(levels.end(), asks.begin(), asks.end());
  const auto get_price = [](const auto& level) { return parse_decimal(level[0]); };
  if (std::ranges::adjacent_find(levels, std::greater_equal(), get_price) != levels.end())
    return make_error("its book is crossed or not sorted");
  if (levels.empty() || market.status.oracle_price.value == 0) return {};
  const std::string& best_price = (bids.empty() ? asks : bids)[0][0];
  const std::string mark = format_price(market.status.oracle_price, market);
  const double ratio = parse_decimal(best_price) / parse_decimal(mark);
  if (ratio <= max_mark_ratio && ratio >= 1 / max_mark_ratio) return {};
  return make_error("its price {} is not within a factor of {} of the mark {}; check the units of reference_symbols",
                    best_price, max_mark_ratio, mark);
}

template <class T>
std::optional<T> find_field(const json::value& object, std::string_view name) {
  const json::value* field = object.is_object() ? object.get_object().if_contains(name) : nullptr;
  if (field == nullptr) return std::nullopt;
  auto converted = json::try_value_to<T>(*field);
  return converted ? std::optional<T>(std::move(*converted)) : std::nullopt;
}

std::optional<Levels> find_levels(const json::value& object, std::string_view name) {
  const auto rows = find_field<std::vector<std::vector<std::string>>>(object, name);
  if (!rows) return std::nullopt;
  Levels levels;
  for (const std::vector<std::string>& row : *rows) {
    if (row.size() != 2 || !std::ranges::all_of(row, is_positive_decimal)) return std::nullopt;
    if (levels.size() < fetched_level_count) levels.push_back({row[0], row[1]});
  }
  return levels;
}

bool is_valid_ticker(const json::value& ticker, const Market& market) {
  const auto get_text = [&](std::string_view name) { return find_field<std::string>(ticker, name).value_or(""); };
  const std::array bid{get_text("bidPrice"), get_text("bidQty")};
  const std::array ask{get_text("askPrice"), get_text("askQty")};
  return std::ranges::all_of(bid, is_positive_decimal) && std::ranges::all_of(ask, is_positive_decimal) &&
         check_book({bid}, {ask}, market);
}

json::value describe_levels(const Levels& levels, size_t level_count) {
  return json::value_from(std::span(levels).first(std::min(level_count, levels.size())));
}

// Removed levels come first, with the quantity zero.
json::value describe_level_changes(const Levels& previous, const Levels& levels) {
  Levels changes;
  for (const auto& [price, quantity] : previous) {
    if (std::ranges::none_of(levels, [&price = price](const auto& level) { return level[0] == price; }))
      changes.push_back({price, "0"});
  }
  std::ranges::copy_if(levels, std::back_inserter(changes),
                       [&](const auto& level) { return std::ranges::count(previous, level) == 0; });
  return json::value_from(changes);
}

}  // namespace

tl::unexpected<ApiError> make_missing_venue_error() {
  return make_api_error(ErrorCode::unsupported,
                        "The book is private. To get another venue's depth and best prices here, set reference_url in "
                        "the gateway's configuration.");
}

ReferenceVenue::ReferenceVenue(const Config& config, TaskRunner& runner, const Clock& clock, StreamHub& streams)
    : config_(config),
      clock_(clock),
      streams_(streams),
      upstream_("reference_url", *config.reference_url, runner, clock) {}

void ReferenceVenue::set_markets(MarketsPtr markets) {
  std::ignore = upstream_.post_task([this, markets = std::move(markets)] {
    if (!std::exchange(markets_, markets)) poll_books();
  });
}

const std::string& ReferenceVenue::get_venue_symbol(const Market& market) const {
  const auto found = std::ranges::find(config_.reference_symbols, market.parameters.name, &ReferenceSymbol::symbol);
  return found != config_.reference_symbols.end() ? found->reference_symbol : market.parameters.name;
}

ApiResult<ReferenceVenue::Book> ReferenceVenue::fetch_book(const Market& market) {
  const json::value reply = TUVALO_TRY(upstream_.fetch_json(fmt::format(
      "/fapi/v1/depth?symbol={}&limit={}", net::encode_url_component(get_venue_symbol(market)), fetched_level_count)));
  const auto update_id = find_field<uint64_t>(reply, "lastUpdateId");
  std::optional<Levels> bids = find_levels(reply, "bids");
  std::optional<Levels> asks = find_levels(reply, "asks");
  if (!update_id || !bids || !asks) return upstream_.make_error("its depth needs lastUpdateId, bids and asks");
  if (const Result<> checked = check_book(*bids, *asks, market); !checked)
    return upstream_.make_error(checked.error().message);
  const uint64_t time_ms = find_field<uint64_t>(reply, "T").value_or(clock_.get_wall_time_ms());
  return Book{*update_id, time_ms, std::move(*bids), std::move(*asks)};
}

ApiResult<const ReferenceVenue::Book*> ReferenceVenue::read_book(const Market& market) {
  CachedRead<void>& read = book_reads_[market.id];
  if (clock_.get_now() >= read.expiry_time) {
    read.result = fetch_book(market).map([&](Book book) {
      const auto [stored, is_first] = books_.try_emplace(market.id, book);
      Book& previous = stored->second;
      // Clients ignore an id that does not rise, as from a venue's lagging server.
      const bool is_changed = book.bids != previous.bids || book.asks != previous.asks;
      book.update_id = is_changed ? std::max(book.update_id, previous.update_id + 1) : previous.update_id;
      if (is_changed) publish_book(market, previous, book);
      previous = std::move(book);
    });
    read.expiry_time = clock_.get_now() + config_.reference_poll_interval;
  }
  return read.result.map([&] { return &books_.at(market.id); });
}

void ReferenceVenue::publish_book(const Market& market, const Book& previous, const Book& book) {
  for (const std::string& name : streams_.list_market_topics()) {
    const MarketTopic topic = *parse_market_topic(name);
    if (!topic.needs_book() || !is_equal_ignoring_case(topic.symbol, market.parameters.name)) continue;
    json::object event{
        {"E", clock_.get_wall_time_ms()}, {"T", book.time_ms}, {"s", market.parameters.name}, {"u", book.update_id}};
    if (topic.kind == MarketTopic::Kind::depth) {
      const auto describe = [&](const Levels& previous_levels, const Levels& levels) {
        return topic.level_count > 0 ? describe_levels(levels, topic.level_count)
                                     : describe_level_changes(previous_levels, levels);
      };
      event.insert({{"e", "depthUpdate"},
                    {"U", previous.update_id},
                    {"pu", previous.update_id},
                    {"b", describe(previous.bids, book.bids)},
                    {"a", describe(previous.asks, book.asks)}});
    } else {
      if (book.bids.empty() || book.asks.empty()) continue;
      event.insert({{"e", "bookTicker"},
                    {"b", book.bids[0][0]},
                    {"B", book.bids[0][1]},
                    {"a", book.asks[0][0]},
                    {"A", book.asks[0][1]}});
    }
    streams_.publish(name, event);
  }
}

// Each read is a task of its own, so requests wait for one book at most.
void ReferenceVenue::poll_books() {
  std::set<protocol::MarketId> subscribed_ids;
  for (const std::string& name : streams_.list_market_topics()) {
    const MarketTopic topic = *parse_market_topic(name);
    const Market* market = topic.needs_book() ? markets_->find_market(topic.symbol) : nullptr;
    if (market != nullptr) subscribed_ids.insert(market->id);
  }
  const auto get_expiry_time = [&](protocol::MarketId id) { return book_reads_[id].expiry_time; };
  const auto next = std::ranges::min_element(subscribed_ids, {}, get_expiry_time);
  const bool is_due = next != subscribed_ids.end() && get_expiry_time(*next) <= clock_.get_now();
  if (is_due) std::ignore = read_book(markets_->get_market(*next));
  upstream_.get_runner().post_after(is_due ? Duration(1ms) : subscription_check_interval, [this] { poll_books(); });
}

ApiResult<json::value> ReferenceVenue::describe_depth(const Market& market, size_t level_count) {
  const Book& book = *TUVALO_TRY(read_book(market));
  return json::object{{"lastUpdateId", book.update_id},
                      {"E", clock_.get_wall_time_ms()},
                      {"T", book.time_ms},
                      {"referenceSymbol", get_venue_symbol(market)},
                      {"bids", describe_levels(book.bids, level_count)},
                      {"asks", describe_levels(book.asks, level_count)}};
}

ApiResult<json::value> ReferenceVenue::describe_book_ticker(const Market& market) {
  const Book& book = *TUVALO_TRY(read_book(market));
  if (book.bids.empty() || book.asks.empty()) return upstream_.make_error("one side of its book is empty");
  return json::object{{"symbol", market.parameters.name}, {"referenceSymbol", get_venue_symbol(market)},
                      {"bidPrice", book.bids[0][0]},      {"bidQty", book.bids[0][1]},
                      {"askPrice", book.asks[0][0]},      {"askQty", book.asks[0][1]},
                      {"lastUpdateId", book.update_id},   {"time", book.time_ms}};
}

ApiResult<json::value> ReferenceVenue::list_book_tickers(const Markets& markets) {
  if (clock_.get_now() >= tickers_.expiry_time) {
    tickers_.result = upstream_.fetch_json("/fapi/v1/ticker/bookTicker");
    tickers_.expiry_time = clock_.get_now() + config_.reference_poll_interval;
  }
  if (!tickers_.result) return tickers_.result;
  if (!tickers_.result->is_array()) return upstream_.make_error("its bookTicker is not an array");
  std::map<std::string, const json::value*> tickers_by_symbol;
  for (const json::value& ticker : tickers_.result->get_array()) {
    if (const auto symbol = find_field<std::string>(ticker, "symbol")) tickers_by_symbol[*symbol] = &ticker;
  }
  json::array rows;
  for (const Market& market : markets.get_all()) {
    const auto found = tickers_by_symbol.find(get_venue_symbol(market));
    if (found == tickers_by_symbol.end() || !is_valid_ticker(*found->second, market)) continue;
    json::object& row = rows.emplace_back(*found->second).get_object();
    row["symbol"] = market.parameters.name;
    row["referenceSymbol"] = found->first;
  }
  return rows;
}

}  // namespace tuvalo::gateway
