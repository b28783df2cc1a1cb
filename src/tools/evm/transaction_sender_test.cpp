#include "evm/transaction_sender.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <boost/json.hpp>

namespace tuvalo::evm {
namespace {

namespace json = boost::json;

enum class SendOutcome : uint8_t { accepted, refused, reply_lost };

// The EVM node is a mock whose fees and latest nonce never change.
class TransactionSenderTest : public testing::Test {
 protected:
  net::HttpResponse answer_as_node(const net::HttpRequest& request) {
    const json::value rpc_call = json::parse(request.body);
    const json::string& method = rpc_call.at("method").as_string();
    const json::string hash(format_data(Word{}));
    json::value result = "0x1";
    if (method == "eth_getBlockByNumber") {
      result = {{"number", "0x1"}, {"hash", hash}, {"timestamp", "0x1"}, {"baseFeePerGas", "0x1"}};
    } else if (method == "eth_getTransactionCount") {
      result = rpc_call.at("params").at(1) == "pending" && has_pending_transaction ? "0x1" : "0x0";
    } else if (method == "eth_getTransactionReceipt") {
      result = is_included ? json::value{{"status", "0x1"}, {"blockNumber", "0x1"}} : json::value();
    } else if (method == "eth_sendRawTransaction") {
      if (send_outcome == SendOutcome::refused) return {.body = R"({"error":{"code":-32005}})"};
      if (send_outcome == SendOutcome::reply_lost) return {.status = 504};
    }
    return {.body = json::serialize(json::object{{"result", result}})};
  }

  // Returns the hash of an urgent call that follows a refused one.
  Word send_after_refusal() {
    TransactionSender sender = make_sender();
    send_outcome = SendOutcome::refused;
    EXPECT_FALSE(sender.send_call({Address{}, {2}}, 1, true));
    send_outcome = SendOutcome::accepted;
    return sender.send_call(call, 1, true).value().value();
  }

  TransactionSender make_sender() { return {rpc, AccountKey::from_secret(crypto::SecretKey(Word{1})).value()}; }

  const Call call{Address{}, {1}};
  std::atomic<SendOutcome> send_outcome = SendOutcome::accepted;
  std::atomic<bool> has_pending_transaction = false;
  std::atomic<bool> is_included = false;
  std::unique_ptr<net::HttpServer> node =
      net::start_http_server({.address = {"127.0.0.1", 0}}, [this](const auto& request, const auto& responder) {
        responder->reply(answer_as_node(request));
      }).value();
  RpcClient rpc{net::Url{.address = node->get_address()}, 120s};
};

// Signatures are deterministic, so equal hashes mean equal fees.
TEST_F(TransactionSenderTest, ARefusalRaisesTheFeesOnlyToOutbidATransactionOfAnEarlierProcess) {
  const Word first_hash = make_sender().send_call(call, 1, true).value().value();
  EXPECT_EQ(send_after_refusal(), first_hash);
  has_pending_transaction = true;
  EXPECT_NE(send_after_refusal(), first_hash);
}

TEST_F(TransactionSenderTest, OnlyARefusalOrAReceiptSettlesACall) {
  TransactionSender sender = make_sender();
  send_outcome = SendOutcome::refused;
  EXPECT_FALSE(sender.execute_call(call));
  EXPECT_FALSE(sender.may_have_effect());

  send_outcome = SendOutcome::reply_lost;
  EXPECT_THAT(sender.execute_call(call, 0s).error().message, testing::HasSubstr("still may be"));
  EXPECT_TRUE(sender.may_have_effect());
  is_included = true;
  EXPECT_TRUE(sender.execute_call(call));
  EXPECT_FALSE(sender.may_have_effect());
}

}  // namespace
}  // namespace tuvalo::evm
