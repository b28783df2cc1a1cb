#include "node/feed_requests.hpp"

#include <gmock/gmock.h>

namespace tuvalo::node {
namespace {

using protocol::DepositTarget;
using testing::HasSubstr;

constexpr std::string_view account_hex = "000102030405060708090a0b0c0d0e0f";

template <class T>
std::string get_error(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

TEST(FeedRequestsTest, ReadsPrices) {
  const PriceRequest request =
      parse_price_request(R"({"prices":[{"market":0,"price_ticks":650000},{"market":7,"price_ticks":1}]})").value();
  ASSERT_EQ(request.prices.size(), 2);
  EXPECT_EQ(request.prices[0].price.value, 650'000);
  EXPECT_EQ(request.prices[1].market, 7);
  EXPECT_FALSE(request.is_held);
  EXPECT_TRUE(parse_price_request(R"({"prices":[],"hold":true})").value().is_held);
}

TEST(FeedRequestsTest, NamesTheFaultOfAPriceRequest) {
  const std::pair<std::string_view, std::string_view> cases[]{
      {"", "not JSON"},
      {"[]", "expected a JSON object"},
      {"{}", R"("prices" must be an array)"},
      {R"({"prices":[],"held":true})", R"(unknown field "held")"},
      {R"({"prices":[],"hold":1})", R"("hold" has the wrong type)"},
      {R"({"prices":[{"market":0}]})", R"(prices[0]: field "price_ticks" is missing)"},
      {R"({"prices":[{"market":0,"price_ticks":1},7]})", "prices[1]: expected a JSON object"},
      {R"({"prices":[{"market":65536,"price_ticks":1}]})", R"("market" has the wrong type or is out of range)"},
      {R"({"prices":[{"market":-1,"price_ticks":1}]})", R"("market" has the wrong type or is out of range)"},
      {R"({"prices":[{"market":0,"price_ticks":"1"}]})", R"("price_ticks" has the wrong type)"},
      {R"({"prices":[{"market":0,"price_ticks":65000.0}]})", R"("price_ticks" has the wrong type)"},
      {R"({"prices":[{"market":0,"price_ticks":9223372036854775808}]})", "out of range"}};
  for (const auto& [body, expected] : cases) EXPECT_THAT(get_error(parse_price_request(body)), HasSubstr(expected));
}

TEST(FeedRequestsTest, ReadsDepositsForEachTarget) {
  const auto account = parse_fixed_hex<16>(account_hex).value();
  const auto request = parse_deposit_request(fmt::format(R"({{"deposits":[
      {{"id":18446744073709551615,"account":"{0}","amount":5}},
      {{"id":2,"target":"operator_balance","account":"{0}","amount":6}},
      {{"id":3,"target":"insurance_fund","amount":7}}]}})",
                                                         crypto::format_account_id(account)))
                           .value();
  const auto get_fields = [&](size_t index) {
    const protocol::Deposit& deposit = request.deposits.at(index);
    return std::tuple(deposit.id, deposit.target, deposit.account, deposit.amount.value);
  };
  EXPECT_EQ(get_fields(0), std::tuple(UINT64_MAX, DepositTarget::account, account, 5));
  EXPECT_EQ(get_fields(1), std::tuple(2U, DepositTarget::operator_balance, account, 6));
  EXPECT_EQ(get_fields(2), std::tuple(3U, DepositTarget::insurance_fund, protocol::AccountId{}, 7));
}

TEST(FeedRequestsTest, ReadsRetractedIds) {
  EXPECT_THAT(parse_deposit_request(R"({"deposits":[],"retracted_ids":[7,0]})")->retracted_ids,
              testing::ElementsAre(7, 0));
  EXPECT_THAT(get_error(parse_deposit_request(R"({"deposits":[],"retracted_ids":[7,-1]})")),
              HasSubstr("retracted_ids[1]"));
}

TEST(FeedRequestsTest, NamesTheFaultOfADeposit) {
  const std::pair<std::string_view, std::string_view> cases[]{
      {R"("id":1,"amount":5)", R"(deposits[0]: field "account" is missing)"},
      {R"("id":1,"amount":5,"account":"0001")", R"(field "account": )"},
      {R"("id":1,"amount":5,"account":"6326a6c8d5182c7dd0a0275cb82a099b")", "the hexadecimal form has no checksum"},
      {R"("id":1,"amount":5,"account":"tuvalo1vvn2djx4rqk8m59qyawts2sfnv7re7h5")", "checksum does not match"},
      {R"("id":1,"amount":5,"target":"fund")", R"("target" must be account, operator_balance or insurance_fund)"},
      {R"("id":1,"amount":5,"taget":"insurance_fund")", R"(unknown field "taget")"},
      {R"("id":1,"amount":5,"target":"insurance_fund","account":"00")", R"("account" must be absent)"},
      {R"("id":-1,"amount":5,"target":"insurance_fund")", R"("id" has the wrong type)"},
      {R"("id":1,"amount":5.5,"target":"insurance_fund")", R"("amount" has the wrong type)"}};
  for (const auto& [fields, expected] : cases) {
    EXPECT_THAT(get_error(parse_deposit_request(fmt::format(R"({{"deposits":[{{{}}}]}})", fields))),
                HasSubstr(expected));
  }
}

TEST(FeedRequestsTest, RefusesARepeatedKey) {
  for (const std::string_view body : {R"({"deposits":[],"deposits":[]})", R"({"deposits":[],"\u0064eposits":[]})",
                                      R"({"deposits":[{"id":1,"amount":5,"amount":6,"target":"insurance_fund"}]})"})
    EXPECT_THAT(get_error(parse_deposit_request(body)), HasSubstr("repeats a key"));
  EXPECT_THAT(get_error(parse_price_request(R"({"prices":[],"prices":[]})")), HasSubstr("repeats a key"));
  const std::string_view escaped_body = R"({"\":\u003a":[]})";
  EXPECT_THAT(get_error(parse_deposit_request(escaped_body)), HasSubstr("unknown field"));
}

}  // namespace
}  // namespace tuvalo::node
