#include "terminal/accounts.hpp"

#include <boost/json.hpp>

#include "exchange/decimal.hpp"

namespace tuvalo::terminal {
namespace {

namespace json = boost::json;
using namespace protocol;
using exchange::format_money;

Result<AccountId> resolve_recipient(const Session& session, const TransferRequest& request) {
  if (request.recipient.has_value() == request.sub_account_index.has_value())
    return make_error("expected exactly one of --to and --to-sub-account");
  if (request.recipient) return *request.recipient;
  return wallet::get_signer(TUVALO_TRY(wallet::select_sub_account(session.get_keys(), *request.sub_account_index)))
      .account;
}

}  // namespace

Result<Report> transfer_collateral(Session& session, const TransferRequest& request) {
  const Transfer transfer{request.amount, TUVALO_TRY(resolve_recipient(session, request))};
  const Result<client::OrderProgress> progress = session.execute(transfer);
  if (!progress && session.is_outcome_unknown())
    return make_error("{}. Look for the transfer in `tuvalo history` before retrying", progress.error().message);
  if (!progress) return tl::unexpected(progress.error());
  Report report = describe_finality(*progress);
  report.insert({{"amount", format_money(transfer.amount)},
                 {"recipient", crypto::format_account_id(transfer.recipient)},
                 {"stealth_address", to_hex(progress->outcome->stealth_addresses.at(0))}});
  return report;
}

Report describe_keys(const AccountSnapshot& snapshot) {
  json::array rows;
  for (const auto& [key, expiry_time_ms, role] : snapshot.view.keys)
    rows.emplace_back(
        json::object{{"public_key", to_hex(key)}, {"role", get_name(role)}, {"expiry_time_ms", expiry_time_ms}});
  return {{"height", snapshot.height.value}, {"keys", std::move(rows)}};
}

Report describe_fees(const AccountSnapshot& snapshot, const Markets& markets) {
  const Money volume = snapshot.view.rolling_volume;
  json::array rows;
  for (const Market& market : markets.get_all()) {
    const MarketParameters& parameters = market.parameters;
    const size_t tier = parameters.count_reached_fee_tiers(volume);
    const FeeTier rates = parameters.get_fee_rates(volume);
    const bool has_next_tier = tier < parameters.fee_tiers.size();
    rows.emplace_back(json::object{
        {"market", parameters.name},
        {"tier", tier},
        {"maker_fee_ppm", rates.maker_fee_ppm},
        {"taker_fee_ppm", rates.taker_fee_ppm},
        {"next_tier_volume",
         has_next_tier ? json::value(format_money(parameters.fee_tiers[tier].min_volume)) : json::value()}});
  }
  return {{"height", snapshot.height.value}, {"rolling_volume", format_money(volume)}, {"markets", std::move(rows)}};
}

}  // namespace tuvalo::terminal
