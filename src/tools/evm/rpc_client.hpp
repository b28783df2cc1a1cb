// A blocking client of an EVM node's JSON-RPC interface. No error holds the URL's path, which may be an API key.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

#include "evm/account_key.hpp"
#include "net/http.hpp"

namespace tuvalo::evm {

struct BlockHeader {
  uint64_t number = 0;
  Word hash{};
  uint64_t time_s = 0;
  uint64_t base_fee_wei = 0;
};

struct Log {
  std::vector<Word> topics;
  Bytes data;
};

struct Receipt {
  Word transaction_hash{};
  bool is_success = false;
  uint64_t block_number = 0;
  std::optional<Address> contract_address;
};

// The JSON-RPC form of a number, such as a block's.
std::string format_quantity(uint64_t value);

// Not thread-safe.
class RpcClient {
 public:
  explicit RpcClient(const net::Url& url, Duration timeout = 10s);

  [[nodiscard]] Result<boost::json::value> call_method(std::string_view method, boost::json::array parameters = {});
  // Whether the node answered the last call with a JSON-RPC error. After any other failure it may have executed it.
  bool is_last_call_refused() const { return is_last_call_refused_; }
  // For a method that returns a number.
  [[nodiscard]] Result<uint64_t> fetch_quantity(std::string_view method, boost::json::array parameters = {});

  // `block` is "latest", "finalized" or a formatted number.
  [[nodiscard]] Result<BlockHeader> fetch_block(std::string_view block);
  [[nodiscard]] Result<Bytes> call_contract(const Address& contract, ByteView data, std::string_view block = "latest");
  [[nodiscard]] Result<uint64_t> fetch_nonce(const Address& account, std::string_view block);
  // Fails if the call reverts.
  [[nodiscard]] Result<uint64_t> estimate_gas(const Address& sender, const Call& call);
  // In the order of the chain.
  [[nodiscard]] Result<std::vector<Log>> fetch_logs(const Address& contract, uint64_t first_block, uint64_t last_block);
  [[nodiscard]] Result<std::optional<Receipt>> fetch_receipt(const Word& transaction_hash);

 private:
  net::HttpClient client_;
  std::string target_;
  bool is_last_call_refused_ = false;
};

}  // namespace tuvalo::evm
