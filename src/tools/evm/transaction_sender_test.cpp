#include "evm/transaction_sender.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <boost/json.hpp>
#include <set>

namespace tuvalo::evm {
namespace {

namespace json = boost::json;

enum class SendOutcome : uint8_t { accepted, refused, already_known, reply_lost };

// The EVM node is a mock whose fees and latest nonce never change.
class TransactionSenderTest : public testing::Test {
 protected:
  net::HttpResponse answer_as_node(const net::HttpRequest& request) {
    const json::value rpc_call = json::parse(request.body);
    const json::string& method = rpc_call.at("method").as_string();
    const json::string hash(format_data(Word{}));
    json::value result = "0x1";
    if (method == "eth_getBlockByNumber") {
      result = {
          {"number", "0x1"}, {"hash", hash}, {"timestamp", "0x1"}, {"baseFeePerGas", "0x1"}, {"parentHash", hash}};
    } else if (method == "eth_getBalance") {
      result = format_quantity(balance_wei);
    } else if (method == "eth_getTransactionCount") {
      result = rpc_call.at("params").at(1) == "pending" && has_pending_transaction ? "0x1" : "0x0";
    } else if (method == "eth_getTransactionReceipt") {
      result = is_included ? json::value{{"status", "0x1"}, {"blockNumber", "0x1"}} : json::value();
    } else if (method == "eth_sendRawTransaction") {
      if (send_outcome == SendOutcome::refused) return {.body = R"({"error":{"code":-32005}})"};
      if (send_outcome == SendOutcome::already_known) return {.body = R"({"error":{"message":"already known"}})"};
      if (send_outcome == SendOutcome::reply_lost) return {.status = 504};
    }
    return {.body = json::serialize(json::object{{"result", result}})};
  }

  // Returns the hash of an urgent call that follows a refused one.
  Word send_after_refusal() {
    TransactionSender sender = make_sender();
    send_outcome = SendOutcome::refused;
    EXPECT_FALSE(sender.send_call({Address{}, {2}}, {}, false));
    send_outcome = SendOutcome::accepted;
    return sender.send_call(call, {}, true).value().value();
  }

  TransactionSender make_sender() { return {rpc, AccountKey::from_secret(crypto::SecretKey(Word{1})).value()}; }

  const Call call{Address{}, {1}};
  std::atomic<SendOutcome> send_outcome = SendOutcome::accepted;
  std::atomic<bool> has_pending_transaction = false;
  std::atomic<uint64_t> balance_wei = UINT64_MAX;
  std::atomic<bool> is_included = false;
  std::unique_ptr<net::HttpServer> node =
      net::start_http_server({.address = {"127.0.0.1", 0}}, [this](const auto& request, const auto& responder) {
        responder->reply(answer_as_node(request));
      }).value();
  RpcClient rpc{net::Url{.address = node->get_address()}, 120s};
};

// Signatures are deterministic, so equal hashes mean equal fees.
TEST_F(TransactionSenderTest, ARefusalRaisesTheFeesOnlyToOutbidATransactionOfAnEarlierProcess) {
  const Word first_hash = make_sender().send_call(call, {}, true).value().value();
  EXPECT_EQ(send_after_refusal(), first_hash);
  has_pending_transaction = true;
  EXPECT_NE(send_after_refusal(), first_hash);
}

TEST_F(TransactionSenderTest, OnlyAReceiptSettlesACallThatWasSent) {
  TransactionSender sender = make_sender();
  for (const SendOutcome outcome : {SendOutcome::refused, SendOutcome::already_known, SendOutcome::reply_lost}) {
    send_outcome = outcome;
    is_included = false;
    EXPECT_THAT(sender.execute_call(call, 0s).error().message, testing::HasSubstr("still may be"));
    EXPECT_TRUE(sender.may_have_effect());
    is_included = true;
    EXPECT_TRUE(sender.execute_call(call));
    EXPECT_FALSE(sender.may_have_effect());
  }
}

TEST_F(TransactionSenderTest, TwoSendersOfOneCallSignDifferentTransactions) {
  is_included = true;
  std::set<Word> hashes;
  for (int count = 0; count < 4; ++count) hashes.insert(make_sender().execute_call(call).value().transaction_hash);
  EXPECT_GT(hashes.size(), 1);
}

TEST_F(TransactionSenderTest, ACallWithoutGasIsNotSent) {
  TransactionSender sender = make_sender();
  balance_wei = 0;
  EXPECT_THAT(sender.execute_call(call, 0s).error().message, testing::HasSubstr("too little"));
  EXPECT_FALSE(sender.may_have_effect());
}

TEST_F(TransactionSenderTest, OnlyAnUrgentCallSpendsTheReserve) {
  balance_wei = TransactionSender::reserved_gas;
  EXPECT_THAT(make_sender().send_call(call, {}, false).error().message, testing::HasSubstr("reserve for a lock"));
  EXPECT_TRUE(make_sender().send_call(call, {}, true).value());
}

TEST_F(TransactionSenderTest, ARefusalIsReportedUntilAnAttemptSucceeds) {
  TransactionSender sender = make_sender();
  send_outcome = SendOutcome::refused;
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(sender.send_call(call, {}, false));
}

TEST_F(TransactionSenderTest, NoErrorHasTheUrlsPathOrQuery) {
  RpcClient keyed({.address = node->get_address(), .target = "/v3/secret?key=secret"});
  node.reset();
  EXPECT_THAT(keyed.fetch_block("latest").error().message, Not(testing::HasSubstr("secret")));
}

}  // namespace
}  // namespace tuvalo::evm
