// A blocking client of an EVM node's JSON-RPC interface. No error holds the URL's path or query, which may be an API
// key. Each reply may come from another backend: ChainView makes one chain of them.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

#include "evm/account_key.hpp"
#include "net/http.hpp"

namespace tuvalo::evm {

struct BlockId {
  uint64_t number = 0;
  Word hash{};
  TUVALO_FIELDS(number, hash)
  bool operator==(const BlockId&) const = default;
};

struct BlockHeader {
  uint64_t number = 0;
  Word hash{};
  uint64_t time_s = 0;
  uint64_t base_fee_wei = 0;
  Word parent_hash{};

  BlockId get_id() const { return {number, hash}; }
};

struct Log {
  std::vector<Word> topics;
  Bytes data;
  BlockId block;
};

struct Receipt {
  Word transaction_hash{};
  bool is_success = false;
  uint64_t block_number = 0;
  std::optional<Address> contract_address;
};

// The JSON-RPC form of a number, such as a block's.
std::string format_quantity(uint64_t value);
// The parameter that names a block by its hash (EIP-1898).
boost::json::value select_block(const Word& hash);

// Not thread-safe.
class RpcClient {
 public:
  explicit RpcClient(const net::Url& url, Duration timeout = 10s);

  // Waits and retries for a few seconds while the reply has HTTP status 429.
  [[nodiscard]] Result<boost::json::value> call_method(std::string_view method, boost::json::array parameters = {});
  // Whether the last call failed with that status.
  bool is_rate_limited() const { return is_rate_limited_; }
  // For a method that returns a number.
  [[nodiscard]] Result<uint64_t> fetch_quantity(std::string_view method, boost::json::array parameters = {});

  // `block` is "latest", "finalized" or a formatted number.
  [[nodiscard]] Result<BlockHeader> fetch_block(std::string_view block);
  // Sends the requests for the blocks from `first_block` to `last_block` concurrently. It omits those that fail, and
  // the others may be of different forks.
  std::vector<BlockHeader> fetch_blocks(uint64_t first_block, uint64_t last_block);
  [[nodiscard]] Result<BlockHeader> fetch_block_by_hash(const Word& hash);
  // `block` may also be the result of select_block().
  [[nodiscard]] Result<Bytes> call_contract(const Address& contract, ByteView data,
                                            const boost::json::value& block = "latest");
  [[nodiscard]] Result<uint64_t> fetch_nonce(const Address& account, const boost::json::value& block);
  // In wei. A larger balance reads as UINT64_MAX.
  [[nodiscard]] Result<uint64_t> fetch_balance(const Address& account);
  // Fails if the call reverts.
  [[nodiscard]] Result<uint64_t> estimate_gas(const Address& sender, const Call& call);
  // In the order of the chain.
  [[nodiscard]] Result<std::vector<Log>> fetch_logs(const Address& contract, uint64_t first_block, uint64_t last_block);
  [[nodiscard]] Result<std::vector<Log>> fetch_block_logs(const Address& contract, const BlockId& block);
  [[nodiscard]] Result<std::optional<Receipt>> fetch_receipt(const Word& transaction_hash);

 private:
  std::string remove_credentials(std::string text) const;

  net::HttpClient client_;
  std::string target_;
  bool is_rate_limited_ = false;
  net::Url url_;
  Duration timeout_;
  std::vector<RpcClient> block_clients_;  // one for each thread of fetch_blocks()
};

}  // namespace tuvalo::evm
