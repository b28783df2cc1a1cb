#include "operator_tools/price_reply.hpp"

#include <boost/json.hpp>
#include <charconv>
#include <cmath>

namespace tuvalo::operator_tools {
namespace {

namespace json = boost::json;

constexpr double max_exponent = 36;
// Prices and timestamps are kept, as text, for each market and source.
constexpr size_t max_value_bytes = 128;

Result<const json::value*> find_value(const json::value& parent, const std::string& pointer) {
  json::error_code error;
  const json::value* value = parent.find_pointer(pointer, error);
  if (value == nullptr) return make_error("the reply has nothing at \"{}\": {}", pointer, error.message());
  return value;
}

Result<const json::value*> find_scalar(const json::value& parent, const std::string& pointer) {
  const json::value* value = TUVALO_TRY(find_value(parent, pointer));
  if (value->is_structured() || (value->is_string() && value->get_string().size() > max_value_bytes))
    return make_error(
        "the value at \"{}\" is not a price or a timestamp: expected a number, or text of at most {} bytes", pointer,
        max_value_bytes);
  return value;
}

// Returns NaN unless `value` is a number, or a string that holds one.
double parse_number(const json::value& value) {
  double number = value.is_number() ? value.to_number<double>() : NAN;
  const json::string* text = value.if_string();
  return text == nullptr || std::from_chars(text->begin(), text->end(), number).ptr == text->end() ? number : NAN;
}

Result<double> read_scale(const json::value& row, const RowFormat& format) {
  if (format.exponent_pointer) {
    const double exponent = parse_number(*TUVALO_TRY(find_value(row, *format.exponent_pointer)));
    if (exponent == std::trunc(exponent) && std::abs(exponent) <= max_exponent) return std::pow(10.0, exponent);
    return make_error("the value at \"{0}\" is not an integer from -{1} to {1}", *format.exponent_pointer,
                      max_exponent);
  }
  // Sources that all lack `exponent_pointer` would agree on a wrong price.
  const std::string parent_pointer = format.price_pointer->substr(0, format.price_pointer->rfind('/'));
  for (const char* name : {"/expo", "/exponent"}) {
    if (find_value(row, parent_pointer + name))
      return make_error("the price has an exponent; set exponent_pointer = \"{}{}\"", parent_pointer, name);
  }
  return 1.0;
}

Result<Quote> read_row(const json::value& row, const RowFormat& format) {
  Quote quote{.price = TUVALO_TRY(find_scalar(row, *format.price_pointer))};
  quote.usd = parse_number(*quote.price) * TUVALO_TRY(read_scale(row, format));
  if (!std::isfinite(quote.usd) || quote.usd <= 0)
    return make_error("the value at \"{}\" is not a price", *format.price_pointer);
  if (format.time_pointer) quote.time = TUVALO_TRY(find_scalar(row, *format.time_pointer));
  return quote;
}

}  // namespace

Result<PriceReply> PriceReply::parse(const PriceSource& source, std::string_view body) {
  json::error_code error;
  const json::value document = json::parse(body, error);
  if (error) return make_error("the reply is not JSON: {}", error.message());
  return PriceReply(source, *TUVALO_TRY(find_value(document, source.rows_pointer)));
}

PriceReply::PriceReply(const PriceSource& source, json::value rows) : source_(&source), rows_(std::move(rows)) {
  if (!source.symbol_pointer) return;
  // A reply for one symbol is often the row itself.
  if (!rows_.is_array()) rows_ = json::array(1, rows_);
  for (size_t index = 0; index < rows_.get_array().size(); ++index) {
    const auto symbol = find_value(rows_.get_array()[index], *source.symbol_pointer);
    if (!symbol) continue;
    const json::string* text = (*symbol)->if_string();
    row_indexes_.emplace(text != nullptr ? std::string(*text) : json::serialize(**symbol), index);
  }
}

Result<const json::value*> PriceReply::find_row(const std::string& symbol) const {
  if (source_->symbol_pointer) {
    const size_t row_count = row_indexes_.count(symbol);
    if (row_count == 1) return &rows_.get_array()[row_indexes_.find(symbol)->second];
    return make_error("the reply has {} rows with symbol \"{}\" at \"{}\", expected 1", row_count, symbol,
                      *source_->symbol_pointer);
  }
  if (!rows_.is_object()) return make_error("the rows are not an object keyed by symbol; set symbol_pointer");
  if (const json::value* row = rows_.get_object().if_contains(symbol)) return row;
  return make_error("the reply has no row with the key \"{}\"", symbol);
}

Result<Quote> PriceReply::read_quote(const PriceField& field) const {
  const json::value* row = field.symbol ? TUVALO_TRY(find_row(*field.symbol)) : &rows_;
  Quote quote = TUVALO_TRY(read_row(*row, field.format));
  quote.usd *= field.multiplier.value_or(1);
  if (source_->divisor_symbol) {
    const json::value* divisor_row = TUVALO_TRY(find_row(*source_->divisor_symbol));
    quote.usd /= TUVALO_TRY(read_row(*divisor_row, field.format)).usd;
  }
  return quote;
}

}  // namespace tuvalo::operator_tools
