#include "node/feed_requests.hpp"

#include <boost/json.hpp>

#include "util/json_keys.hpp"

namespace tuvalo::node {
namespace {

namespace json = boost::json;

// A mistyped optional field would otherwise be ignored, and a deposit credited to the wrong target.
Result<const json::object*> read_object(const json::value& value,
                                        std::initializer_list<std::string_view> known_fields) {
  if (!value.is_object()) return make_error("expected a JSON object");
  for (const auto& [name, field] : value.get_object()) {
    if (std::ranges::count(known_fields, std::string_view(name)) == 0) {
      return make_error("unknown field \"{:.64}\"", std::string_view(name));
    }
  }
  return &value.get_object();
}

template <class T>
Result<T> read_field(const json::object& object, std::string_view name, std::optional<T> default_value = {}) {
  const json::value* field = object.if_contains(name);
  if (field == nullptr && default_value) return *default_value;
  if (field == nullptr) return make_error("field \"{}\" is missing", name);
  auto value = json::try_value_to<T>(*field);
  if (!value || field->is_double()) return make_error("field \"{}\" has the wrong type or is out of range", name);
  return *value;
}

template <class T>
Result<std::vector<T>> read_list(const json::object& object, std::string_view name,
                                 Result<T> (*read_entry)(const json::value&)) {
  const json::value* list = object.if_contains(name);
  if (list == nullptr || !list->is_array()) return make_error("field \"{}\" must be an array", name);
  std::vector<T> entries;
  for (const json::value& value : list->get_array()) {
    auto entry = read_entry(value);
    if (!entry) return make_error("{}[{}]: {}", name, entries.size(), entry.error().message);
    entries.push_back(*entry);
  }
  return entries;
}

Result<json::value> parse_json(std::string_view body) {
  json::error_code error;
  json::value value = json::parse(body, error);
  if (error) return make_error("the body is not JSON: {}", error.message());
  if (has_repeated_json_key(body, value)) return make_error("an object in the body repeats a key");
  return value;
}

Result<protocol::OraclePrice> read_price(const json::value& value) {
  const json::object& object = *TUVALO_TRY(read_object(value, {"market", "price_ticks"}));
  const auto market = TUVALO_TRY(read_field<protocol::MarketId>(object, "market"));
  return protocol::OraclePrice{market, protocol::Price(TUVALO_TRY(read_field<int64_t>(object, "price_ticks")))};
}

Result<protocol::DepositTarget> parse_target(std::string_view name) {
  for (uint8_t value = 0; value <= static_cast<uint8_t>(get_last_value(protocol::DepositTarget{})); ++value) {
    if (get_name(static_cast<protocol::DepositTarget>(value)) == name)
      return static_cast<protocol::DepositTarget>(value);
  }
  return make_error("field \"target\" must be account, operator_balance or insurance_fund");
}

Result<uint64_t> read_id(const json::value& value) { return read_field<uint64_t>({{"id", value}}, "id"); }

Result<protocol::Deposit> read_deposit(const json::value& value) {
  const json::object& object = *TUVALO_TRY(read_object(value, {"id", "target", "account", "amount"}));
  protocol::Deposit deposit;
  deposit.id = TUVALO_TRY(read_field<uint64_t>(object, "id"));
  deposit.amount = protocol::Money(TUVALO_TRY(read_field<int64_t>(object, "amount")));
  const auto target = TUVALO_TRY(read_field<std::string>(object, "target", "account"));
  deposit.target = TUVALO_TRY(parse_target(target));
  if (deposit.target == protocol::DepositTarget::insurance_fund) {
    if (object.contains("account")) return make_error("field \"account\" must be absent for the insurance fund");
    return deposit;
  }
  const auto text = TUVALO_TRY(read_field<std::string>(object, "account"));
  const auto account = crypto::parse_account_id(text);
  if (!account) return make_error("field \"account\": {}", account.error().message);
  deposit.account = *account;
  return deposit;
}

}  // namespace

Result<PriceRequest> parse_price_request(std::string_view body) {
  const json::value value = TUVALO_TRY(parse_json(body));
  const json::object& object =
      *TUVALO_TRY(read_object(value, {"prices", "hold", "failed_source_count", "degraded_market_count"}));
  const bool is_held = TUVALO_TRY(read_field<bool>(object, "hold", false));
  return PriceRequest{TUVALO_TRY(read_list(object, "prices", read_price)), is_held,
                      TUVALO_TRY(read_field<uint32_t>(object, "failed_source_count", 0)),
                      TUVALO_TRY(read_field<uint32_t>(object, "degraded_market_count", 0))};
}

Result<execution::DepositRequest> parse_deposit_request(std::string_view body) {
  const json::value value = TUVALO_TRY(parse_json(body));
  const json::object& object = *TUVALO_TRY(read_object(value, {"deposits", "retracted_ids"}));
  execution::DepositRequest request{TUVALO_TRY(read_list(object, "deposits", read_deposit))};
  if (object.contains("retracted_ids")) request.retracted_ids = TUVALO_TRY(read_list(object, "retracted_ids", read_id));
  return request;
}

}  // namespace tuvalo::node
