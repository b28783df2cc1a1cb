#include "statement/format.hpp"

#include <absl/time/time.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json.hpp>

#include "exchange/decimal.hpp"

namespace tuvalo::statement {
namespace {

namespace json = boost::json;
using protocol::NoteKind;

// A symbol has only capital letters and digits, so no value needs quoting or can be a formula.
constexpr std::array csv_columns{"height",          "time_ms",       "kind",
                                 "market",          "side",          "fill_type",
                                 "price_ticks",     "size_lots",     "fee",
                                 "amount",          "balance",       "position_lots",
                                 "client_order_id", "withdrawal_id", "destination",
                                 "stealth_address", "time_utc",      "symbol",
                                 "market_state",    "price_usd",     "size",
                                 "position",        "fee_usd",       "amount_usd",
                                 "balance_usd",     "realized_pnl",  "realized_pnl_usd",
                                 "funding",         "funding_usd"};

bool has_market(const protocol::Note& note) { return note.kind == NoteKind::fill || note.kind == NoteKind::funding; }

bool has_fee(const protocol::Note& note) { return note.kind == NoteKind::fill || note.kind == NoteKind::transfer; }

// Of a fill, before its fee.
protocol::Money get_realized_pnl(const protocol::Note& note) { return note.amount + note.fee; }

// Null for an entry without a market, and for a market whose listing the observer does not hold.
const protocol::MarketParameters* find_market(const protocol::Note& note, const api::MarketDirectory& markets) {
  const api::ListedMarket* market = has_market(note) ? markets.find_market(note.market) : nullptr;
  return market != nullptr ? &market->parameters : nullptr;
}

std::string format_time(const Entry& entry, const char* pattern) {
  return absl::FormatTime(pattern, absl::FromUnixMillis(static_cast<int64_t>(entry.time_ms)), absl::UTCTimeZone());
}

json::object describe_entry(const Entry& entry, const api::MarketDirectory& markets) {
  const protocol::Note& note = entry.note;
  json::object object = describe_disclosed_entry(entry, markets);
  object["amount"] = note.amount.value;
  object["balance"] = note.balance.value;
  object["amount_usd"] = exchange::format_money(note.amount);
  object["balance_usd"] = exchange::format_money(note.balance);
  const protocol::MarketParameters* market = find_market(note, markets);
  if (market != nullptr) object["market_state"] = get_name(markets.find_market(note.market)->state);
  if (note.kind == NoteKind::funding) {
    object["funding"] = note.amount.value;
    object["funding_usd"] = exchange::format_money(note.amount);
  }
  if (note.kind != NoteKind::fill) return object;
  object["realized_pnl"] = get_realized_pnl(note).value;
  object["realized_pnl_usd"] = exchange::format_money(get_realized_pnl(note));
  if (market != nullptr) object["position"] = exchange::format_size(note.position_size, *market);
  object["position_lots"] = note.position_size.value;
  if (note.fill_type == protocol::FillType::maker || note.fill_type == protocol::FillType::taker) {
    object["client_order_id"] = note.client_order_id;
  }
  return object;
}

std::string format_csv_row(const json::object& object) {
  std::string text;
  for (const char* column : csv_columns) {
    if (const json::value* value = object.if_contains(column))
      text += value->is_string() ? std::string(value->get_string()) : json::serialize(*value);
    text += ',';
  }
  text.back() = '\n';
  return text;
}

std::string format_csv_header() { return fmt::format("{}\n", fmt::join(csv_columns, ",")); }

TableRow make_row(const Entry& entry, const api::MarketDirectory& markets) {
  const protocol::Note& note = entry.note;
  const protocol::MarketParameters* market = find_market(note, markets);
  TableRow row{fmt::to_string(entry.height), format_time(entry, "%F %T"), std::string(get_name(note.kind))};
  row.resize(11);
  if (has_market(note)) row[3] = market != nullptr ? market->name : fmt::format("#{}", note.market);
  if (market != nullptr && markets.find_market(note.market)->state != protocol::MarketState::trading) {
    row[3] += fmt::format(" ({})", get_name(markets.find_market(note.market)->state));
  }
  if (note.kind == NoteKind::fill) {
    row[2] = get_name(note.fill_type);
    row[4] = get_name(note.side);
    row[5] = market != nullptr ? exchange::format_price(note.price, *market) : fmt::format("{} ticks", note.price);
    row[6] = market != nullptr ? exchange::format_size(note.size, *market) : fmt::format("{} lots", note.size);
  }
  if (has_fee(note)) row[7] = exchange::format_money(note.fee);
  row[8] = exchange::format_money(note.amount);
  row[9] = exchange::format_money(note.balance);
  row[10] = to_hex(entry.address);
  return row;
}

}  // namespace

Result<Format> parse_format(std::string_view text) {
  for (const Format format : {Format::table, Format::json, Format::csv}) {
    if (boost::to_lower_copy(std::string(text)) == get_name(format)) return format;
  }
  return make_error("the format must be table, json or csv, not \"{}\"", text);
}

Result<TimeRange> parse_time_range(const std::string& text) {
  const int64_t time_length_ms = text.find('.') == std::string::npos ? 1000 : 1;
  constexpr int64_t day_ms = 86'400'000;
  for (const auto& [pattern, length_ms] : {std::pair{"%E4Y-%m-%d", day_ms},
                                           {"%E4Y-%m-%d%ET%H:%M:%E*S", time_length_ms},
                                           {"%E4Y-%m-%d %H:%M:%E*S", time_length_ms},
                                           {"%E4Y-%m-%d%ET%H:%M:%E*S%Ez", time_length_ms}}) {
    absl::Time time;
    if (!absl::ParseTime(pattern, text, &time, nullptr) || time == absl::InfiniteFuture()) continue;
    return TimeRange{absl::ToUnixMillis(time), absl::ToUnixMillis(time) + length_ms - 1};
  }
  return make_error("\"{}\" is neither a date such as 2027-01-31 nor a time such as 2027-01-31T14:30:00Z", text);
}

std::span<const Entry> select_entries(std::span<const Entry> entries, TimeRange range) {
  const auto get_time_ms = [](const Entry& entry) { return static_cast<int64_t>(entry.time_ms); };
  const auto first = std::ranges::lower_bound(entries, range.first_ms, {}, get_time_ms);
  return {first, std::ranges::upper_bound(first, entries.end(), range.last_ms, {}, get_time_ms)};
}

json::object describe_disclosed_entry(const Entry& entry, const api::MarketDirectory& markets) {
  const protocol::Note& note = entry.note;
  json::object object{{"height", entry.height.value},
                      {"time_ms", entry.time_ms},
                      {"time_utc", format_time(entry, "%F %H:%M:%E3S")},
                      {"kind", get_name(note.kind)},
                      {"stealth_address", to_hex(entry.address)}};
  if (has_market(note)) object["market"] = note.market;
  const protocol::MarketParameters* market = find_market(note, markets);
  if (market != nullptr) object["symbol"] = market->name;
  if (has_fee(note)) {
    object["fee"] = note.fee.value;
    object["fee_usd"] = exchange::format_money(note.fee);
  }
  if (note.kind == NoteKind::fill) {
    object["side"] = get_name(note.side);
    object["fill_type"] = get_name(note.fill_type);
    object["price_ticks"] = note.price.value;
    object["size_lots"] = note.size.value;
    if (market != nullptr) {
      object["price_usd"] = exchange::format_price(note.price, *market);
      object["size"] = exchange::format_size(note.size, *market);
    }
  } else if (note.kind == NoteKind::withdrawal) {
    object["withdrawal_id"] = to_hex(note.withdrawal_id);
    object["destination"] = to_hex(note.destination);
  }
  return object;
}

std::string EntryFormatter::format_entry(const Entry& entry, const api::MarketDirectory& markets) {
  const bool is_first = entry_count_++ == 0;
  if (entry.note.kind == NoteKind::funding) funding_ += entry.note.amount;
  if (entry.note.kind == NoteKind::fill) realized_pnl_ += get_realized_pnl(entry.note);
  fees_ += entry.note.fee;
  if (format_ == Format::json) return (is_first ? "[\n" : ",\n") + json::serialize(describe_entry(entry, markets));
  if (format_ == Format::csv)
    return (is_first ? format_csv_header() : "") + format_csv_row(describe_entry(entry, markets));
  if (is_first) {
    table_rows_.push_back({"HEIGHT", "TIME (UTC)", "KIND", "MARKET", "SIDE", "PRICE", "SIZE", "FEE", "AMOUNT",
                           "BALANCE", "STEALTH ADDRESS"});
  }
  table_rows_.push_back(make_row(entry, markets));
  return {};
}

std::string EntryFormatter::format_end() const {
  if (format_ == Format::json) return entry_count_ == 0 ? "[]\n" : "\n]\n";
  if (format_ == Format::csv) return entry_count_ == 0 ? format_csv_header() : "";
  return entry_count_ == 0 ? "" : format_table("><<<<>>>>><", table_rows_);
}

std::string EntryFormatter::format_totals() const {
  return fmt::format("realized profit {} USD, fees {} USD, funding {} USD", exchange::format_money(realized_pnl_),
                     exchange::format_money(fees_), exchange::format_money(funding_));
}

std::string format_entries(std::span<const Entry> entries, const api::MarketDirectory& markets, Format format) {
  EntryFormatter formatter(format);
  std::string text;
  for (const Entry& entry : entries) text += formatter.format_entry(entry, markets);
  return text + formatter.format_end();
}

}  // namespace tuvalo::statement
