#include "trace/reader.hpp"

#include <fmt/format.h>

#include <boost/container/small_vector.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <limits>

#include "exchange/exchange.hpp"
#include "exchange/limits.hpp"
#include "trace/line_file.hpp"
#include "util/json_keys.hpp"

namespace tuvalo::trace {
namespace {

namespace json = boost::json;
using protocol::MarketId;
using protocol::Money;
using protocol::Price;
using protocol::Size;

TUVALO_NAMED_ENUM(LineType, order, cancel, modify, cancel_all, oracle_price, deposit, withdrawal, dead_man_switch,
                  transfer)

// Reads the fields of one JSON object. After the first error every read yields a default, so callers check once.
class Fields {
 public:
  explicit Fields(const json::object& object) : object_(object) {}

  bool contains(std::string_view name) const { return object_.contains(name); }

  template <class T>
  T get_integer(std::string_view name, T low = std::numeric_limits<T>::min(), T high = std::numeric_limits<T>::max()) {
    const json::value& value = get_value(name);
    const __int128 number = value.is_int64() ? __int128{value.get_int64()} : value.is_uint64() ? value.get_uint64() : 0;
    if ((value.is_int64() || value.is_uint64()) && number >= low && number <= high) return static_cast<T>(number);
    fail(name, fmt::format("must be an integer from {} to {}", low, high));
    return low;
  }

  template <class Enum>
  Enum get_enum(std::string_view name) {
    const json::string* text = get_value(name).if_string();
    static const auto choices = [] {
      std::array<std::string_view, static_cast<size_t>(get_last_value(Enum{})) + 1> names;
      for (size_t index = 0; index < names.size(); ++index) names[index] = get_name(static_cast<Enum>(index));
      return names;
    }();
    const auto choice = std::ranges::find_if(choices, [&](std::string_view candidate) {
      return text != nullptr &&
             std::ranges::equal(*text, candidate, {}, [](unsigned char letter) { return std::tolower(letter); });
    });
    if (choice != choices.end()) return static_cast<Enum>(choice - choices.begin());
    fail(name, fmt::format("must be one of {}", fmt::join(choices, ", ")));
    return Enum{};
  }

  bool get_bool(std::string_view name) {
    const bool* value = get_value(name).if_bool();
    if (value == nullptr) fail(name, "must be true or false");
    return value != nullptr && *value;
  }

  const json::value& get_value(std::string_view name) {
    static const json::value missing;
    read_names_.push_back(name);
    const json::value* value = object_.if_contains(name);
    if (value == nullptr) fail(name, "is missing");
    return value == nullptr ? missing : *value;
  }

  void fail(std::string_view name, std::string_view problem) {
    if (result_) result_ = make_error("field {:?} {}", name.substr(0, 64), problem);
  }

  // A misspelled optional field would otherwise change the trace's meaning silently.
  void refuse_unread_fields() {
    if (read_names_.size() == object_.size()) return;
    for (const auto& field : object_) {
      const std::string_view name = field.key();
      if (std::ranges::find(read_names_, name) == read_names_.end()) fail(name, "is unknown");
    }
  }

  const Result<>& get_result() const { return result_; }

 private:
  const json::object& object_;
  boost::container::small_vector<std::string_view, 12> read_names_;
  Result<> result_;
};

Result<> add_market(const json::value& value, TraceHeader& header) {
  if (!value.is_object()) return make_error("expected a JSON object");
  Fields fields(value.get_object());
  const auto id = static_cast<MarketId>(header.markets.size());
  if (fields.get_integer<MarketId>("market") != id) fields.fail("market", fmt::format("must be {}", id));
  TraceMarket& market = header.markets.emplace_back();
  market.tick_lot_value = fields.get_integer<int64_t>("tick_lot_value", 1, exchange::max_lot_value);
  market.initial_price =
      Price(fields.get_integer<int64_t>("initial_price", 1, exchange::max_lot_value / market.tick_lot_value));
  market.initial_margin_bps = fields.get_integer<uint16_t>("initial_margin_bps");
  market.maintenance_margin_bps = fields.get_integer<uint16_t>("maintenance_margin_bps");
  if (fields.contains("price_band_bps")) market.price_band_bps = fields.get_integer<uint32_t>("price_band_bps");
  if (fields.contains("maker_fee_ppm")) market.maker_fee_ppm = fields.get_integer<uint32_t>("maker_fee_ppm");
  if (fields.contains("taker_fee_ppm")) market.taker_fee_ppm = fields.get_integer<uint32_t>("taker_fee_ppm");
  fields.refuse_unread_fields();
  if (!fields.get_result()) return fields.get_result();
  return exchange::validate_market_parameters(make_market_parameters(header, id));
}

Result<TraceHeader> parse_header(Fields& fields) {
  if (fields.get_value("type") != json::value("header")) fields.fail("type", "must be header on the first line");
  if (fields.get_integer<int64_t>("version") != 1) fields.fail("version", "must be 1");
  TraceHeader header;
  header.trader_count = fields.get_integer<uint32_t>("traders", 1, max_trader_count);
  header.initial_balance =
      Money(fields.get_integer<int64_t>("initial_balance", 0, exchange::max_money / header.trader_count));
  const json::array* markets = fields.get_value("markets").if_array();
  if (markets == nullptr || markets->empty() || markets->size() > exchange::max_market_count) {
    fields.fail("markets", fmt::format("must be an array of 1 to {} markets", exchange::max_market_count));
  }
  fields.refuse_unread_fields();
  if (!fields.get_result()) return tl::unexpected(fields.get_result().error());
  for (size_t index = 0; index < markets->size(); ++index) {
    const Result<> result = add_market((*markets)[index], header);
    if (!result) return make_error("markets[{}]: {}", index, result.error().message);
  }
  return header;
}

protocol::TradingAction parse_action(LineType type, Fields& fields) {
  if (type == LineType::cancel_all || type == LineType::dead_man_switch) {
    const auto scope = fields.contains("market") ? std::optional(fields.get_integer<MarketId>("market")) : std::nullopt;
    if (type == LineType::cancel_all) return protocol::CancelAll{scope};
    return protocol::SetDeadManSwitch{scope, fields.get_integer<uint32_t>("timeout_ms")};
  }
  const auto id = fields.get_integer<protocol::ClientOrderId>("client_order_id");
  const auto market = fields.get_integer<MarketId>("market");
  if (type == LineType::cancel) return protocol::CancelOrder{id, market};
  const Price price(fields.get_integer<int64_t>("price"));
  const Size size(fields.get_integer<int64_t>("size"));
  if (type == LineType::modify) return protocol::ModifyOrder{id, market, price, size};
  protocol::PlaceOrder order{id,
                             market,
                             fields.get_enum<protocol::Side>("side"),
                             price,
                             size,
                             fields.get_enum<protocol::TimeInForce>("time_in_force"),
                             fields.contains("reduce_only") && fields.get_bool("reduce_only")};
  if (fields.contains("order_type")) order.type = fields.get_enum<protocol::OrderType>("order_type");
  if (fields.contains("max_slippage_bps")) order.max_slippage_bps = fields.get_integer<uint16_t>("max_slippage_bps");
  if (fields.contains("trigger")) {
    order.trigger = fields.get_enum<protocol::TriggerType>("trigger");
    order.trigger_price = Price(fields.get_integer<int64_t>("trigger_price"));
  }
  return order;
}

class FileSource final : public TraceSource {
 public:
  FileSource(std::filesystem::path path, LineReader lines) : path_(std::move(path)), lines_(std::move(lines)) {}

  Result<> read_header() {
    const bool has_line = TUVALO_TRY(parse_line([&](Fields& fields) -> Result<> {
      header_ = TUVALO_TRY(parse_header(fields));
      return {};
    }));
    if (!has_line) return make_error("{}: line 1: the header is missing", path_.string());
    return {};
  }

  const TraceHeader& get_header() const override { return header_; }

  Result<bool> read_event(TraceEvent& event) override {
    return parse_line([&](Fields& fields) { return parse_event(fields, event); });
  }

 private:
  // Returns false at the end of the file.
  template <class Parser>
  Result<bool> parse_line(const Parser& parse_fields) {
    const auto parse = [&]() -> Result<bool> {
      const std::optional<std::string_view> line = TUVALO_TRY(lines_.read_line());
      if (!line) return false;
      json::monotonic_resource resource(scratch_.data(), scratch_.size());
      json::error_code error;
      const json::value value = json::parse(*line, error, &resource);
      if (error) return make_error("invalid JSON: {}", error.message());
      if (!value.is_object()) return make_error("expected a JSON object");
      if (has_repeated_json_key(*line, value)) return make_error("an object repeats a key");
      Fields fields(value.get_object());
      TUVALO_TRY(parse_fields(fields));
      return true;
    };
    Result<bool> result = parse();
    if (!result) return make_error("{}: line {}: {}", path_.string(), lines_.get_line_number(), result.error().message);
    return result;
  }

  Result<> parse_event(Fields& fields, TraceEvent& event) {
    const auto type = fields.get_enum<LineType>("type");
    event.time_us = fields.get_integer<int64_t>("time_us", 0);
    if (event.time_us < time_us_)
      fields.fail("time_us", fmt::format("must be at least the previous event's {}", time_us_));
    time_us_ = event.time_us;
    event.trader =
        type == LineType::oracle_price ? 0 : fields.get_integer<uint32_t>("trader", 0, header_.trader_count - 1);
    if (type == LineType::oracle_price) {
      const auto last_market = static_cast<MarketId>(header_.markets.size() - 1);
      event.payload = OraclePrice{fields.get_integer<MarketId>("market", 0, last_market),
                                  Price(fields.get_integer<int64_t>("price"))};
    } else if (type == LineType::deposit) {
      event.payload = Deposit{Money(fields.get_integer<int64_t>("amount"))};
    } else if (type == LineType::transfer) {
      const auto recipient = fields.get_integer<uint32_t>("recipient", 0, header_.trader_count - 1);
      if (recipient == event.trader) fields.fail("recipient", "must differ from \"trader\"");
      event.payload = Transfer{Money(fields.get_integer<int64_t>("amount")), recipient};
    } else if (type == LineType::withdrawal) {
      event.payload = Withdrawal{Money(fields.get_integer<int64_t>("amount"))};
    } else {
      event.payload = parse_action(type, fields);
    }
    fields.refuse_unread_fields();
    return fields.get_result();
  }

  std::filesystem::path path_;
  LineReader lines_;
  TraceHeader header_;
  uint64_t time_us_ = 0;
  std::array<unsigned char, 2'048> scratch_{};
};

}  // namespace

Result<std::unique_ptr<TraceSource>> open_trace(const std::filesystem::path& path) {
  auto source = std::make_unique<FileSource>(path, TUVALO_TRY(LineReader::open(path)));
  TUVALO_TRY(source->read_header());
  return source;
}

}  // namespace tuvalo::trace
