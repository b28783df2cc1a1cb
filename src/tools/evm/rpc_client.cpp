#include "evm/rpc_client.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <boost/json.hpp>
#include <charconv>
#include <future>
#include <map>
#include <thread>

namespace tuvalo::evm {
namespace {

namespace json = boost::json;

constexpr size_t max_error_bytes = 300;
constexpr size_t block_client_count = 8;
// The wait after status 429 doubles from the first to the last.
constexpr Duration min_backoff = 100ms;
constexpr Duration max_backoff = 1600ms;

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
    return make_error("the EVM node's reply has {:.80}, expected a 64-bit number", json::serialize(value));
  return number;
}

Result<Bytes> read_data(const json::value& value) { return parse_hex(TUVALO_TRY(read_digits(value))); }
Result<Word> read_word(const json::value& value) { return parse_fixed_hex<32>(TUVALO_TRY(read_digits(value))); }

Result<BlockHeader> read_header(const json::value& header, std::string_view block) {
  if (header.is_null()) return make_error("the EVM node has no block {}", block);
  return BlockHeader{TUVALO_TRY(read_quantity(get_field(header, "number"))),
                     TUVALO_TRY(read_word(get_field(header, "hash"))),
                     TUVALO_TRY(read_quantity(get_field(header, "timestamp"))),
                     TUVALO_TRY(read_quantity(get_field(header, "baseFeePerGas"))),
                     TUVALO_TRY(read_word(get_field(header, "parentHash")))};
}

Result<std::vector<Log>> read_logs(const json::value& entries, const Address& contract, uint64_t first_block,
                                   uint64_t last_block) {
  if (!entries.is_array()) return make_error("eth_getLogs returned no array");
  std::map<std::pair<uint64_t, uint64_t>, Log> by_position;
  for (const json::value& entry : entries.get_array()) {
    if (get_field(entry, "removed") == true) continue;
    const BlockId block{TUVALO_TRY(read_quantity(get_field(entry, "blockNumber"))),
                        TUVALO_TRY(read_word(get_field(entry, "blockHash")))};
    const json::value& topics = get_field(entry, "topics");
    if (block.number < first_block || block.number > last_block || !topics.is_array() ||
        !std::ranges::equal(TUVALO_TRY(read_data(get_field(entry, "address"))), contract))
      return make_error("eth_getLogs returned a log that does not match the filter");
    Log log{.data = TUVALO_TRY(read_data(get_field(entry, "data"))), .block = block};
    for (const json::value& topic : topics.get_array()) log.topics.push_back(TUVALO_TRY(read_word(topic)));
    by_position[{block.number, TUVALO_TRY(read_quantity(get_field(entry, "logIndex")))}] = std::move(log);
  }
  std::vector<Log> logs;
  logs.reserve(by_position.size());
  for (auto& [position, log] : by_position) {
    if (!logs.empty() && logs.back().block.number == log.block.number && logs.back().block != log.block)
      return make_error("eth_getLogs returned logs of two blocks with the number {}", log.block.number);
    logs.push_back(std::move(log));
  }
  return logs;
}

}  // namespace

std::string format_quantity(uint64_t value) { return fmt::format("{:#x}", value); }

json::value select_block(const Word& hash) { return json::object{{"blockHash", format_data(hash)}}; }

RpcClient::RpcClient(const net::Url& url, Duration timeout)
    : client_(fmt::format("{}://{}", url.is_https ? "https" : "http", net::to_string(url.address)),
              {.timeout = timeout, .max_body_bytes = size_t{32} << 20}),
      target_(url.target.empty() ? "/" : url.target),
      url_(url),
      timeout_(timeout) {}

std::string RpcClient::remove_credentials(std::string text) const {
  for (const std::string& secret : {target_, target_.substr(0, target_.find('?'))}) {
    if (secret.size() > 1) boost::replace_all(text, secret, "/...");
  }
  return text;
}

Result<json::value> RpcClient::call_method(std::string_view method, json::array parameters) {
  const std::string request = json::serialize(
      json::object{{"jsonrpc", "2.0"}, {"id", 1}, {"method", method}, {"params", std::move(parameters)}});
  Result<net::HttpResponse> response;
  for (Duration backoff = min_backoff;; backoff *= 2) {
    response = client_.post(target_, request);
    is_rate_limited_ = response && response->status == 429;
    if (!is_rate_limited_ || backoff > max_backoff) break;
    std::this_thread::sleep_for(backoff);
  }
  if (!response) return make_error("{} failed: {}", method, remove_credentials(response.error().message));
  json::error_code error;
  json::value reply = json::parse(response->body, error);
  if (const json::value& failure = get_field(reply, "error"); !failure.is_null())
    return make_error("{} failed: {}", method, remove_credentials(json::serialize(failure)).substr(0, max_error_bytes));
  if (response->status != 200 || !reply.is_object() || !reply.get_object().contains("result"))
    return make_error("{} failed: the reply has status {} and no result", method, response->status);
  return std::move(reply.at("result"));
}

Result<uint64_t> RpcClient::fetch_quantity(std::string_view method, json::array parameters) {
  return read_quantity(TUVALO_TRY(call_method(method, std::move(parameters))));
}

Result<BlockHeader> RpcClient::fetch_block(std::string_view block) {
  return read_header(TUVALO_TRY(call_method("eth_getBlockByNumber", {block, false})), block);
}

std::vector<BlockHeader> RpcClient::fetch_blocks(uint64_t first_block, uint64_t last_block) {
  while (block_clients_.size() < block_client_count) block_clients_.emplace_back(url_, timeout_);
  const auto fetch_share = [&](size_t index) {
    std::vector<BlockHeader> headers;
    for (uint64_t number = first_block + index; number <= last_block; number += block_client_count) {
      const Result<BlockHeader> header = block_clients_[index].fetch_block(format_quantity(number));
      if (!header) break;
      headers.push_back(*header);
    }
    return headers;
  };
  std::array<std::future<std::vector<BlockHeader>>, block_client_count> shares;
  for (size_t index = 0; index < block_client_count; ++index)
    shares[index] = std::async(std::launch::async, fetch_share, index);
  std::vector<BlockHeader> headers;
  for (auto& share : shares) std::ranges::copy(share.get(), std::back_inserter(headers));
  return headers;
}

Result<BlockHeader> RpcClient::fetch_block_by_hash(const Word& hash) {
  const std::string block = format_data(hash);
  const BlockHeader header =
      TUVALO_TRY(read_header(TUVALO_TRY(call_method("eth_getBlockByHash", {block, false})), block));
  if (header.hash == hash) return header;
  return make_error("the EVM node returned block {}, expected {}", format_data(header.hash), block);
}

Result<Bytes> RpcClient::call_contract(const Address& contract, ByteView data, const json::value& block) {
  const json::object call{{"to", format_data(contract)}, {"data", format_data(data)}};
  return read_data(TUVALO_TRY(call_method("eth_call", {call, block})));
}

Result<uint64_t> RpcClient::fetch_nonce(const Address& account, const json::value& block) {
  return fetch_quantity("eth_getTransactionCount", {format_data(account), block});
}

Result<uint64_t> RpcClient::fetch_balance(const Address& account) {
  const json::value balance = TUVALO_TRY(call_method("eth_getBalance", {format_data(account), "latest"}));
  if (TUVALO_TRY(read_digits(balance)).size() > 2 * sizeof(uint64_t)) return UINT64_MAX;
  return read_quantity(balance);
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
  return read_logs(TUVALO_TRY(call_method("eth_getLogs", std::move(parameters))), contract, first_block, last_block);
}

Result<std::vector<Log>> RpcClient::fetch_block_logs(const Address& contract, const BlockId& block) {
  json::array parameters;
  parameters.emplace_back(json::object{{"address", format_data(contract)}, {"blockHash", format_data(block.hash)}});
  const json::value entries = TUVALO_TRY(call_method("eth_getLogs", std::move(parameters)));
  std::vector<Log> logs = TUVALO_TRY(read_logs(entries, contract, block.number, block.number));
  if (logs.empty() || logs.back().block == block) return logs;
  return make_error("eth_getLogs returned a log of another block than {}", format_data(block.hash));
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
