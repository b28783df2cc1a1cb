#include "exchange/settlement.hpp"

#include "exchange/bulk_cancel.hpp"
#include "exchange/fees.hpp"
#include "exchange/open_orders.hpp"
#include "util/assert.hpp"

namespace tuvalo::exchange {
namespace {

// A negative `amount` is a payment by the fund, within its balance and the market's budget.
void transfer_to_insurance(State& state, Market& market, int64_t amount) {
  state.treasury.credit(state.treasury.insurance_fund, std::max<int64_t>(amount, 0));
  state.treasury.insurance_fund += std::min<int64_t>(amount, 0);
  market.insurance_drawn = std::max<int64_t>(market.insurance_drawn - amount, 0);
}

void settle_funding(State& state, const Market& market, const TradeParty& party) {
  if (party.outcome.exact_funding == 0) return;
  const Wide payment = divide_up(party.outcome.exact_funding, ppb_scale);
  Treasury& treasury = state.treasury;
  treasury.funding_remainder += static_cast<int64_t>(payment * ppb_scale - party.outcome.exact_funding);
  treasury.credit(treasury.insurance_fund, treasury.funding_remainder / ppb_scale);
  treasury.funding_remainder %= ppb_scale;
  state.emit_amount(party.account, protocol::FundingEvent{market.id}, -payment);
}

// Returns the previous size.
int64_t store_position(Market& market, AccountIndex account, Account& owner, const Position& after) {
  Position& position = *owner.positions.find(market.id);
  const bool has_ended = position.size != 0 && multiply(position.size, after.size) <= 0;
  if (has_ended) {
    market.holders[position.get_side()].erase(account);
    --owner.open_position_count;
    if (position.review_level != no_level) {
      market.review_index[position.get_side()].erase({std::exchange(position.review_level, no_level), account});
    }
    position.is_liquidating = false;
  }
  if (after.size != 0 && (has_ended || position.size == 0)) {
    market.holders[after.get_side()].insert(account);
    ++owner.open_position_count;
  }
  market.open_interest += after.get_closable_lots(Side::sell) - position.get_closable_lots(Side::sell);
  position.cost = after.cost;
  position.jump_count = after.jump_count;
  position.funding_index = after.funding_index;
  if (position.is_isolated()) owner.set_isolated_margin(position, after.isolated_margin);
  position.open_size = after.open_size;
  return std::exchange(position.size, after.size);
}

// The taker's fee covers the maker's rebate, so the treasury only ever receives their sum.
void collect_fees(State& state, Market& market, const TradeParty& maker, const TradeParty& taker) {
  const FillTerms& terms = taker.outcome.terms;
  const bool is_liquidation = taker.type == protocol::FillType::liquidation;
  const int64_t maker_fee = maker.outcome.terms.fee;
  const int64_t insurance_fee = is_liquidation ? terms.fee + std::min<int64_t>(maker_fee, 0) : 0;
  const int64_t trading_fees = maker_fee + terms.fee - insurance_fee;
  TUVALO_ASSERT(trading_fees >= 0 && insurance_fee >= 0);
  state.treasury.credit(state.treasury.fees, trading_fees);
  if (is_liquidation) transfer_to_insurance(state, market, insurance_fee);
  if (market.parameters.fee_tiers.empty() || maker.type != protocol::FillType::maker ||
      (is_liquidation && !state.rules.pays_rebates_in_liquidations))
    return;
  for (const AccountIndex account : {maker.account, taker.account})
    add_volume(state, account, market.get_notional(terms.price, terms.size));
}

// Returns the position's previous size.
int64_t settle_fill(State& state, Market& market, const TradeParty& party) {
  const FillTerms& terms = party.outcome.terms;
  const Ledger& after = party.outcome.ledger;
  Account& account = state.accounts[party.account];
  account.cash = after.cash;
  account.cross = after.cross;
  state.emit(party.account,
             protocol::FillEvent{party.client_order_id, market.id, terms.side, party.type, Price(terms.price),
                                 Size(terms.size), Size(party.remaining_size), Money(party.outcome.realized_pnl),
                                 Money(terms.fee), Money(party.outcome.realized_pnl - terms.fee),
                                 Size(after.position.size), Money(std::abs(after.position.cost))});
  state.queue_review(party.account);
  return store_position(market, party.account, account, after.position);
}

void write_off_deficit(State& state, Market& market, AccountIndex index) {
  Account& account = state.accounts[index];
  Position& position = *account.positions.find(market.id);
  const bool is_group_flat = position.is_isolated() ? position.size == 0 : account.cross.maintenance == 0;
  const Wide deficit = -(position.is_isolated() ? position.isolated_margin : account.cash);
  if (!is_group_flat || deficit <= 0) return;
  const auto covered = static_cast<int64_t>(std::min<Wide>(
      {deficit, state.treasury.insurance_fund, market.parameters.insurance_budget.value - market.insurance_drawn}));
  transfer_to_insurance(state, market, -covered);
  state.treasury.bad_debt += deficit - covered;
  if (position.is_isolated()) {
    account.set_isolated_margin(position, 0);
  } else {
    add_cash(account, deficit);
  }
  state.emit_amount(index, protocol::WriteOffEvent{}, deficit);
}

// Handles the end of the position of `old_size`, and the start of one on the side of the fill.
void finish_fill(State& state, Market& market, const TradeParty& party, int64_t old_size) {
  const int64_t size = party.outcome.ledger.position.size;
  if (multiply(old_size, size) > 0) return;
  if (old_size != 0) {
    disarm_attachments(state, party.account, market.id, party.outcome.terms.side);
    cancel_orders(state, party.account, {.market = market.id, .reduce_only_side = party.outcome.terms.side},
                  CancelReason::reduce_only);
    write_off_deficit(state, market, party.account);
  }
  if (size != 0) arm_trigger_orders(state, party.account);
}

void update_attachments(State& state, const TradeParty& party, int64_t old_size) {
  if (!party.client_order_id || state.accounts[party.account].trigger_count == 0) return;
  const FillTerms& terms = party.outcome.terms;
  const int64_t closed_size = std::clamp<int64_t>(-get_sign(terms.side) * old_size, 0, terms.size);
  cover_entry_fill(state, {party.account, *party.client_order_id}, terms.size - closed_size, party.remaining_size);
}

}  // namespace

void settle_trade(State& state, Market& market, const TradeParty& maker, const TradeParty& taker) {
  settle_funding(state, market, maker);
  settle_funding(state, market, taker);
  collect_fees(state, market, maker, taker);
  const int64_t old_maker_size = settle_fill(state, market, maker);
  const int64_t old_taker_size = settle_fill(state, market, taker);
  finish_fill(state, market, maker, old_maker_size);
  finish_fill(state, market, taker, old_taker_size);
  update_attachments(state, maker, old_maker_size);
  update_attachments(state, taker, old_taker_size);
}

}  // namespace tuvalo::exchange
