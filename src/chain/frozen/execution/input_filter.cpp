#include "frozen/execution/input_filter.hpp"

#include <boost/pfr/tuple_size.hpp>

namespace tuvalo::frozen {

using namespace protocol;

namespace {

template <class... Types>
constexpr size_t field_count = (boost::pfr::tuple_size_v<Types> + ...);

// If one of these fails, an input has gained a field. Reject its new values below, and then update the count.
static_assert(field_count<Action, Expiry, Register, AccountAction, StreamPosition, AuthorizeKey, RevokeKey, Withdraw> ==
              18);
static_assert(field_count<PlaceOrder, CancelOrder, ModifyOrder, AmendOrder, CancelAll, SetDeadManSwitch, SetLeverage,
                          SetMarginMode, TransferIsolatedMargin> == 38);
static_assert(field_count<OracleReport, Deposit, OperatorRequest, ValidatorDescriptor, MarketParameters, MarginTier,
                          ChainParameters, SetMarketState, ChangeMarket> == 49);

}  // namespace

bool exists_in_version_3(const Action& action) {
  const auto* body = std::get_if<AccountAction>(&action.body);
  if (body == nullptr) return action.body.index() < 2;
  const auto* trading = std::get_if<TradingAction>(&body->operation);
  if (trading == nullptr) return body->operation.index() < 4;
  return trading->index() < 9 && get_first_version(*trading) <= 3;
}

bool exists_in_version_3(const Record& record) {
  const auto* request = std::get_if<OperatorRequest>(&record);
  if (request == nullptr) return record.index() < 6;
  const auto* vote = std::get_if<CastVote>(&request->operation);
  if (vote == nullptr) return request->operation.index() < 10;
  if (const auto* change = std::get_if<ChangeMarket>(&vote->proposal)) return !change->fee_tiers;
  const auto* market = std::get_if<SetMarket>(&vote->proposal);
  return market != nullptr ? !market->parameters.needs_version_4() : vote->proposal.index() < 7;
}

}  // namespace tuvalo::frozen
