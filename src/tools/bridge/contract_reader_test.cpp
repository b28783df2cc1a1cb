#include "bridge/contract_reader.hpp"

#include <boost/json.hpp>

#include "bridge/bridge_testing.hpp"

namespace tuvalo::bridge {
namespace {

namespace json = boost::json;
using namespace evm;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t finality_block_count = 4;
constexpr Address contract_address{1};
constexpr Address predecessor_address{2};

// The blocks of one backend, by number. Each has a deposit of that many micro-USD, or none.
struct TestChain {
  struct Block {
    Word hash{};
    uint64_t deposit_amount = 0;
  };

  void add_blocks(size_t count, uint64_t deposit_amount = 0) {
    for (; count > 0; --count)
      blocks.push_back({crypto::hash_encoded("test/block", blocks.back().hash, deposit_amount), deposit_amount});
  }
  uint64_t count_deposits(uint64_t end_block) const {
    return std::ranges::count_if(std::span(blocks).first(end_block), &Block::deposit_amount);
  }
  uint64_t find_number(const json::value& hash) const {
    return std::ranges::find(blocks, hash.as_string(),
                             [](const Block& block) { return json::string(format_data(block.hash)); }) -
           blocks.begin();
  }

  json::value describe_block(uint64_t number) const {
    if (number >= blocks.size()) return nullptr;
    return {{"number", format_quantity(number)},
            {"hash", format_data(blocks[number].hash)},
            {"parentHash", format_data(number > 0 ? blocks[number - 1].hash : Word{})},
            {"timestamp", format_quantity(number)},
            {"baseFeePerGas", "0x1"}};
  }

  // Block 1 has the constructor's log.
  json::array list_logs(const Address& address, uint64_t first_block, uint64_t last_block) const {
    json::array logs;
    for (uint64_t number = first_block; number <= last_block && number < blocks.size(); ++number) {
      const auto add_log = [&](std::string_view event, uint64_t topic, const std::vector<AbiValue>& values) {
        logs.push_back(
            {{"address", format_data(address)},
             {"blockNumber", format_quantity(number)},
             {"blockHash", format_data(blocks[number].hash)},
             {"logIndex", "0x0"},
             {"topics", json::array{format_data(hash_signature(event)), format_data(encode_uint(topic).bytes)}},
             {"data", format_data(encode_tuple(values).bytes)}});
      };
      if (number == 1)
        add_log("HandoverSubmitted(uint32,(bytes32,bytes32,uint64)[],uint64)", 0, {encode_array({}), encode_uint(0)});
      if (has_predecessor && address == predecessor_address && (number == 2 || number == 4))
        add_log("WithdrawalPaid(bytes32,uint256,uint256)", number, {encode_uint(10 * number), encode_uint(0)});
      if (has_predecessor && address == contract_address && number == 3)
        add_log("Recovered(uint64,uint32,(bytes32,bytes32,uint64)[])", 0,
                {encode_uint(1), encode_uint(0), encode_array({})});
      if (const uint64_t amount = blocks[number].deposit_amount; amount > 0)
        add_log("Deposited(uint64,uint8,bytes16,uint64)", count_deposits(number),
                {encode_uint(0), encode_uint(0), encode_uint(amount)});
    }
    return logs;
  }

  std::vector<Block> blocks{{Word{1}}, {Word{2}}};
  // The predecessor pays 20 in block 2 and 40 in block 4, and is unlocked. The contract opens in block 3.
  bool has_predecessor = false;
};

// The provider is a mock that passes each request to the backend of its method, or else to `chain`.
class ContractReaderTest : public testing::Test {
 protected:
  static uint64_t read_number(const json::value& quantity) {
    return std::stoull(quantity.as_string().c_str(), nullptr, 16);
  }

  Result<json::value> answer_call(const std::string& method, const json::array& parameters) {
    const TestChain& backend = backends.contains(method) ? backends.at(method) : chain;
    const uint64_t head = backend.blocks.size() - 1;
    if (method == "eth_getBlockByHash") {
      ++hash_request_count;
      return backend.describe_block(backend.find_number(parameters[0]));
    }
    if (method == "eth_getBlockByNumber") {
      if (parameters[0] == "finalized") return backend.describe_block(head - std::min(head, finality_block_count));
      return backend.describe_block(parameters[0] == "latest" ? head : read_number(parameters[0]));
    }
    const json::object& selector = parameters.back().as_object();
    const bool has_hash = selector.contains("blockHash");
    const uint64_t first_block =
        has_hash ? backend.find_number(selector.at("blockHash")) : read_number(selector.at("fromBlock"));
    if (has_hash && first_block > head) return make_error("unknown block");
    const bool is_predecessor =
        json::serialize(parameters[0]).find(format_data(predecessor_address)) != std::string::npos;
    if (method == "eth_getLogs") {
      ++log_request_count;
      if (first_block < first_retained_block) return make_error("pruned history unavailable");
      return json::value(backend.list_logs(is_predecessor ? predecessor_address : contract_address, first_block,
                                           has_hash ? first_block : read_number(selector.at("toBlock"))));
    }
    std::vector summary(18, encode_uint(0));
    summary[12] = encode_uint(backend.count_deposits(first_block + 1));
    if (is_predecessor) {
      summary[14] = encode_uint(60);
    } else if (backend.has_predecessor) {
      summary[8] = encode_uint(1);
      summary[17] = encode_address(predecessor_address);
    }
    return json::value(format_data(encode_tuple(summary).bytes));
  }

  net::HttpResponse answer_request(const net::HttpRequest& request) {
    ++request_count;
    const json::value call = json::parse(request.body);
    const std::string method(call.at("method").as_string());
    if (method == "eth_getLogs" && limited_request_count > 0) {
      --limited_request_count;
      return {.status = 429};
    }
    const Result<json::value> result = answer_call(method, call.at("params").as_array());
    return {.body = json::serialize(result ? json::object{{"result", *result}}
                                           : json::object{{"error", result.error().message}})};
  }

  // Returns the amounts of the final deposits.
  std::vector<int64_t> read_final_amounts() {
    const ContractStatePtr state = reader->read_state().value();
    std::vector<int64_t> amounts;
    for (const protocol::Deposit& deposit : std::span(state->history.deposits).first(state->final_deposit_count))
      amounts.push_back(deposit.amount.value);
    return amounts;
  }

  TestChain chain;
  std::map<std::string, TestChain> backends;
  uint64_t first_retained_block = 0;
  size_t limited_request_count = 0;
  size_t request_count = 0;
  size_t log_request_count = 0;
  size_t hash_request_count = 0;
  std::unique_ptr<net::HttpServer> provider =
      net::start_http_server({.address = {"127.0.0.1", 0}}, [this](const auto& request, const auto& responder) {
        responder->reply(answer_request(request));
      }).value();
  RpcClient rpc{net::Url{.address = provider->get_address()}, 120s};
  std::optional<ContractReader> reader{std::in_place, rpc, 0, FinalHistory{.contract = contract_address}};
};

TEST_F(ContractReaderTest, ALogOfAnOrphanedBlockIsNeverUsedAtAnyDepth) {
  for (const size_t later_block_count : {2, 10, 500}) {
    TestChain& stalled = backends["eth_getLogs"] = chain = {};
    reader.emplace(rpc, 0, FinalHistory{.contract = contract_address});
    stalled.add_blocks(1, 100);
    chain.add_blocks(1, 200);
    chain.add_blocks(later_block_count);
    for (int count = 0; count < 3; ++count) EXPECT_FALSE(reader->poll_state());
    backends.clear();
    chain.add_blocks(finality_block_count);
    EXPECT_THAT(read_final_amounts(), ElementsAre(200));
  }
}

TEST_F(ContractReaderTest, AReorganizationAboveFinalityReplacesItsDeposits) {
  TestChain winner = chain;
  chain.add_blocks(1, 100);
  EXPECT_THAT(read_final_amounts(), IsEmpty());
  winner.add_blocks(1, 200);
  winner.add_blocks(finality_block_count);
  chain = winner;
  EXPECT_THAT(read_final_amounts(), ElementsAre(200));
  EXPECT_EQ(reader->poll_state().value()->scan_number, 0);
}

TEST_F(ContractReaderTest, ABackendWithAnOldHeadDoesNotMoveTheStateBack) {
  chain.add_blocks(10);
  const TestChain stalled = chain;
  chain.add_blocks(1, 100);
  const ContractStatePtr state = reader->poll_state().value();
  chain = stalled;
  EXPECT_EQ(reader->poll_state().value(), state);
}

TEST_F(ContractReaderTest, LogsThatALaggingBackendOmitsAreReadAgain) {
  backends["eth_getLogs"] = chain;
  chain.add_blocks(1, 100);
  chain.add_blocks(1'000);
  for (int count = 0; count < 10; ++count) EXPECT_THAT(reader->poll_state().error().message, HasSubstr("omitted logs"));
  backends.clear();
  EXPECT_THAT(read_final_amounts(), ElementsAre(100));
}

TEST_F(ContractReaderTest, ARateLimitDoesNotShrinkThePageAndEachBlockIsReadOnce) {
  chain.add_blocks(9'000);
  limited_request_count = 3;
  ASSERT_TRUE(reader->poll_state().value());
  EXPECT_EQ(log_request_count, 1);
  first_retained_block = chain.blocks.size();
  chain.add_blocks(2, 100);
  EXPECT_EQ(reader->poll_state().value()->history.deposits.size(), 2);
  EXPECT_EQ(log_request_count, 2);
}

TEST_F(ContractReaderTest, BlocksWithoutLogsTakeNoRequestEach) {
  chain.add_blocks(10);
  ASSERT_TRUE(reader->read_state());
  chain.add_blocks(60);
  request_count = 0;
  EXPECT_EQ(reader->poll_state().value()->head.number, 71);
  EXPECT_LE(request_count, 5 + finality_block_count);
}

TEST_F(ContractReaderTest, TheHeadersAboveAnOldLogAreNotRequestedOneAfterAnother) {
  chain.add_blocks(1, 100);
  chain.add_blocks(1'000);
  EXPECT_THAT(read_final_amounts(), ElementsAre(100));
  EXPECT_LE(hash_request_count, finality_block_count);
}

TEST_F(ContractReaderTest, AReorganizationThatAddsADepositToAnEmptyBlockIsNoticed) {
  TestChain winner = chain;
  chain.add_blocks(2);
  EXPECT_THAT(read_final_amounts(), IsEmpty());
  winner.add_blocks(1, 200);
  winner.add_blocks(finality_block_count);
  chain = winner;
  EXPECT_THAT(read_final_amounts(), ElementsAre(200));
}

TEST_F(ContractReaderTest, APredecessorHasNoEffectAfterTheOpening) {
  chain.has_predecessor = true;
  chain.add_blocks(10);
  EXPECT_EQ(reader->read_state().value()->history.inherited_paid_micro_usd, 20);
  EXPECT_EQ(reader->get_final_history().history.inherited_paid_micro_usd, 20);
}

TEST_F(ContractReaderTest, AStoredHistoryNeedsNoPrunedLog) {
  const storage::TemporaryDirectory directory;
  chain.add_blocks(1, 100);
  chain.add_blocks(20);
  ASSERT_TRUE(reader->read_state());
  ASSERT_TRUE(write_final_history(directory.get_path(), reader->get_final_history()));
  first_retained_block = 10;
  chain.add_blocks(1, 200);
  chain.add_blocks(finality_block_count);
  reader.emplace(rpc, 0, read_final_history(directory.get_path(), contract_address));
  EXPECT_THAT(read_final_amounts(), ElementsAre(100, 200));

  EXPECT_FALSE(read_final_history(directory.get_path(), Address{2}).block);
  std::filesystem::resize_file(directory.get_path() / "history", 50);
  EXPECT_FALSE(read_final_history(directory.get_path(), contract_address).block);
}

TEST_F(ContractReaderTest, AReorganizationOfFinalBlocksNamesTheRemovedDeposits) {
  chain.add_blocks(1, 50);
  TestChain winner = chain;
  chain.add_blocks(1, 100);
  chain.add_blocks(finality_block_count);
  EXPECT_THAT(read_final_amounts(), ElementsAre(50, 100));
  winner.add_blocks(10);
  chain = winner;
  EXPECT_THAT(reader->read_state().value()->removed_deposits, ElementsAre(testing::Field(&protocol::Deposit::id, 1)));
}

}  // namespace
}  // namespace tuvalo::bridge
