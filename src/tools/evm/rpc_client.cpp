#include "evm/rpc_client.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <boost/json.hpp>
#include <charconv>
#include <map>

namespace tuvalo::evm {
namespace {

namespace json = boost::json;

constexpr size_t max_error_bytes = 300;

const json::value& get_field(const json::value& object, std::string_view name) {
  static const json::value null_value;
  const json::value* field = object.is_object() ? object.get_object().if_contains(name) : nullptr;
  return field != nullptr ? *field : null_value;
}

Result<std::string_view> read_digits(const json::value& value) {
  if (!value.is_string() || !value.get_string().starts_with("0x"))
    return make_error("the EVM node's reply has {:.80}, expected a hexadecimal string", json::serialize(value));
  return value.get_string().subview(2);
}

Result<uint64_t> read_quantity(const json::value& value) {
  const std::string_view digits = TUVALO_TRY(read_digits(value));
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, 16);
  if (error != std::errc{} || end != digits.end())
    return make_error("the EVM node's reply has 0x{:.80}, expected a 64-bit number", digits);
  return number;
}

Result<Bytes> read_data(const json::value& value) { return parse_hex(TUVALO_TRY(read_digits(value))); }
Result<Word> read_word(const json::value& value) { return parse_fixed_hex<32>(TUVALO_TRY(read_digits(value))); }

}  // namespace

std::string format_quantity(uint64_t value) { return fmt::format("{:#x}", value); }

RpcClient::RpcClient(const net::Url& url, Duration timeout)
    : client_(fmt::format("{}://{}", url.is_https ? "https" : "http", net::to_string(url.address)),
              {.timeout = timeout}),
      target_(url.target.empty() ? "/" : url.target) {}

Result<json::value> RpcClient::call_method(std::string_view method, json::array parameters) {
  const json::object request{{"jsonrpc", "2.0"}, {"id", 1}, {"method", method}, {"params", std::move(parameters)}};
  is_last_call_refused_ = false;
  const Result<net::HttpResponse> response = client_.post(target_, json::serialize(request));
  if (!response) {
    const std::string& cause = response.error().message;
    return make_error("{} failed: {}", method,
                      target_ == "/" ? cause : boost::replace_all_copy(cause, target_, "/..."));
  }
  json::error_code error;
  json::value reply = json::parse(response->body, error);
  if (const json::value& failure = get_field(reply, "error"); !failure.is_null()) {
    is_last_call_refused_ = true;
    return make_error("{} failed: {}", method, json::serialize(failure).substr(0, max_error_bytes));
  }
  if (response->status != 200 || !reply.is_object() || !reply.get_object().contains("result"))
    return make_error("{} failed: the reply has status {} and no result", method, response->status);
  return std::move(reply.at("result"));
}

Result<uint64_t> RpcClient::fetch_quantity(std::string_view method, json::array parameters) {
  return read_quantity(TUVALO_TRY(call_method(method, std::move(parameters))));
}

Result<BlockHeader> RpcClient::fetch_block(std::string_view block) {
  const json::value header = TUVALO_TRY(call_method("eth_getBlockByNumber", {block, false}));
  if (header.is_null()) return make_error("the EVM node has no block {}", block);
  return BlockHeader{TUVALO_TRY(read_quantity(get_field(header, "number"))),
                     TUVALO_TRY(read_word(get_field(header, "hash"))),
                     TUVALO_TRY(read_quantity(get_field(header, "timestamp"))),
                     TUVALO_TRY(read_quantity(get_field(header, "baseFeePerGas")))};
}

Result<Bytes> RpcClient::call_contract(const Address& contract, ByteView data, std::string_view block) {
  const json::object call{{"to", format_data(contract)}, {"data", format_data(data)}};
  return read_data(TUVALO_TRY(call_method("eth_call", {call, block})));
}

Result<uint64_t> RpcClient::fetch_nonce(const Address& account, std::string_view block) {
  return fetch_quantity("eth_getTransactionCount", {format_data(account), block});
}

Result<uint64_t> RpcClient::estimate_gas(const Address& sender, const Call& call) {
  json::object request{{"from", format_data(sender)}, {"data", format_data(call.data)}};
  if (call.to) request["to"] = format_data(*call.to);
  // The pending block may hold the very transaction that this one replaces.
  return fetch_quantity("eth_estimateGas", {request, "latest"});
}

Result<std::vector<Log>> RpcClient::fetch_logs(const Address& contract, uint64_t first_block, uint64_t last_block) {
  json::array parameters;
  parameters.emplace_back(json::object{{"address", format_data(contract)},
                                       {"fromBlock", format_quantity(first_block)},
                                       {"toBlock", format_quantity(last_block)}});
  const json::value entries = TUVALO_TRY(call_method("eth_getLogs", std::move(parameters)));
  if (!entries.is_array()) return make_error("eth_getLogs returned no array");
  std::map<std::pair<uint64_t, uint64_t>, Log> by_position;
  for (const json::value& entry : entries.get_array()) {
    if (get_field(entry, "removed") == true) continue;
    const uint64_t block_number = TUVALO_TRY(read_quantity(get_field(entry, "blockNumber")));
    const json::value& topics = get_field(entry, "topics");
    if (block_number < first_block || block_number > last_block || !topics.is_array() ||
        !std::ranges::equal(TUVALO_TRY(read_data(get_field(entry, "address"))), contract))
      return make_error("eth_getLogs returned a log that does not match the filter");
    Log log{.data = TUVALO_TRY(read_data(get_field(entry, "data")))};
    for (const json::value& topic : topics.get_array()) log.topics.push_back(TUVALO_TRY(read_word(topic)));
    by_position[{block_number, TUVALO_TRY(read_quantity(get_field(entry, "logIndex")))}] = std::move(log);
  }
  std::vector<Log> logs;
  logs.reserve(by_position.size());
  for (auto& [position, log] : by_position) logs.push_back(std::move(log));
  return logs;
}

Result<std::optional<Receipt>> RpcClient::fetch_receipt(const Word& transaction_hash) {
  const json::value reply = TUVALO_TRY(call_method("eth_getTransactionReceipt", {format_data(transaction_hash)}));
  if (reply.is_null()) return std::nullopt;
  Receipt receipt{transaction_hash, TUVALO_TRY(read_quantity(get_field(reply, "status"))) == 1,
                  TUVALO_TRY(read_quantity(get_field(reply, "blockNumber")))};
  if (const json::value& address = get_field(reply, "contractAddress"); !address.is_null())
    receipt.contract_address = TUVALO_TRY(parse_address(TUVALO_TRY(read_digits(address))));
  return receipt;
}

}  // namespace tuvalo::evm
