#include "statement/format.hpp"

#include <fmt/chrono.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json.hpp>

#include "exchange/decimal.hpp"
#include "util/text_table.hpp"

namespace tuvalo::statement {
namespace {

namespace json = boost::json;
using protocol::NoteKind;

// No value is text that a user chose, so none needs quoting.
constexpr std::array csv_columns{
    "height",          "time_ms",       "kind",        "market",         "side",    "fill_type",
    "price_ticks",     "size_lots",     "fee",         "amount",         "balance", "position_lots",
    "client_order_id", "withdrawal_id", "destination", "stealth_address"};

bool has_market(const protocol::Note& note) { return note.kind == NoteKind::fill || note.kind == NoteKind::funding; }

// Null for an entry without a market, and for a market that was listed after the genesis.
const protocol::MarketParameters* find_market(const protocol::Note& note, const protocol::Genesis& genesis) {
  return has_market(note) && note.market < genesis.markets.size() ? &genesis.markets[note.market] : nullptr;
}

json::object describe_entry(const Entry& entry, const protocol::Genesis& genesis) {
  const protocol::Note& note = entry.note;
  json::object object = describe_disclosed_entry(entry, genesis);
  object["amount"] = note.amount.value;
  object["balance"] = note.balance.value;
  if (note.kind != NoteKind::fill) return object;
  object["position_lots"] = note.position_size.value;
  if (note.fill_type == protocol::FillType::maker || note.fill_type == protocol::FillType::taker) {
    object["client_order_id"] = note.client_order_id;
  }
  return object;
}

std::string format_json(std::span<const Entry> entries, const protocol::Genesis& genesis) {
  std::string text = "[";
  for (const Entry& entry : entries) {
    text += text.size() == 1 ? "\n" : ",\n";
    text += json::serialize(describe_entry(entry, genesis));
  }
  return text + (entries.empty() ? "]\n" : "\n]\n");
}

std::string format_csv(std::span<const Entry> entries, const protocol::Genesis& genesis) {
  std::string text = fmt::format("{}\n", fmt::join(csv_columns, ","));
  for (const Entry& entry : entries) {
    const json::object object = describe_entry(entry, genesis);
    for (const char* column : csv_columns) {
      if (const json::value* value = object.if_contains(column)) {
        text += value->is_string() ? std::string(value->get_string()) : json::serialize(*value);
      }
      text += ',';
    }
    text.back() = '\n';
  }
  return text;
}

TableRow make_row(const Entry& entry, const protocol::Genesis& genesis) {
  const protocol::Note& note = entry.note;
  const protocol::MarketParameters* market = find_market(note, genesis);
  TableRow row{fmt::to_string(entry.height),
               fmt::format("{:%F %T}", fmt::gmtime(static_cast<time_t>(entry.time_ms / 1000))),
               std::string(get_name(note.kind))};
  row.resize(11);
  if (has_market(note)) row[3] = market != nullptr ? market->name : fmt::format("#{}", note.market);
  if (note.kind == NoteKind::fill) {
    row[2] = get_name(note.fill_type);
    row[4] = get_name(note.side);
    row[5] = market != nullptr ? exchange::format_price(note.price, *market) : fmt::format("{} ticks", note.price);
    row[6] = market != nullptr ? exchange::format_size(note.size, *market) : fmt::format("{} lots", note.size);
    row[7] = exchange::format_money(note.fee);
  }
  row[8] = exchange::format_money(note.amount);
  row[9] = exchange::format_money(note.balance);
  row[10] = to_hex(entry.address);
  return row;
}

std::string format_as_table(std::span<const Entry> entries, const protocol::Genesis& genesis) {
  if (entries.empty()) return "";
  std::vector<TableRow> rows{{"HEIGHT", "TIME (UTC)", "KIND", "MARKET", "SIDE", "PRICE", "SIZE", "FEE", "AMOUNT",
                              "BALANCE", "STEALTH ADDRESS"}};
  for (const Entry& entry : entries) rows.push_back(make_row(entry, genesis));
  return format_table("><<<<>>>>><", rows);
}

}  // namespace

Result<Format> parse_format(std::string_view text) {
  for (const Format format : {Format::table, Format::json, Format::csv}) {
    if (boost::to_lower_copy(std::string(text)) == get_name(format)) return format;
  }
  return make_error("the format must be table, json or csv, not \"{}\"", text);
}

json::object describe_disclosed_entry(const Entry& entry, const protocol::Genesis& genesis) {
  const protocol::Note& note = entry.note;
  json::object object{{"height", entry.height.value},
                      {"time_ms", entry.time_ms},
                      {"kind", get_name(note.kind)},
                      {"stealth_address", to_hex(entry.address)}};
  if (has_market(note)) object["market"] = note.market;
  if (const protocol::MarketParameters* market = find_market(note, genesis)) object["symbol"] = market->name;
  if (note.kind == NoteKind::fill) {
    object["side"] = get_name(note.side);
    object["fill_type"] = get_name(note.fill_type);
    object["price_ticks"] = note.price.value;
    object["size_lots"] = note.size.value;
    object["fee"] = note.fee.value;
  } else if (note.kind == NoteKind::withdrawal) {
    object["withdrawal_id"] = to_hex(note.withdrawal_id);
    object["destination"] = to_hex(note.destination);
  }
  return object;
}

std::string format_entries(std::span<const Entry> entries, const protocol::Genesis& genesis, Format format) {
  if (format == Format::json) return format_json(entries, genesis);
  return format == Format::csv ? format_csv(entries, genesis) : format_as_table(entries, genesis);
}

}  // namespace tuvalo::statement
