#include "observer/explorer_api.hpp"

#include <boost/json.hpp>
#include <mutex>
#include <set>

#include "api/range_endpoints.hpp"
#include "exchange/decimal.hpp"

namespace tuvalo::observer {
namespace {

namespace json = boost::json;
using api::PublicApiSources;
using protocol::Height;
using JsonResult = Result<json::object, api::HttpError>;

constexpr uint64_t max_block_count = 240;
constexpr size_t max_sample_count = 4;
constexpr uint64_t max_address_count = 256;
// A block's prices are stored with its outputs, so this bounds the bytes that one request reads.
constexpr uint64_t max_scanned_output_count = 200'000;
constexpr uint64_t max_scanned_block_count = 10'000;

// The certified headers above `after`, newest first, as far as they are stored.
std::vector<protocol::Hashed<protocol::ResultHeader>> read_recent_headers(const PublicApiSources& sources,
                                                                          Height after) {
  std::vector<protocol::Hashed<protocol::ResultHeader>> headers;
  for (Height height = sources.get_tip().finalized_height; height > after && headers.size() < max_block_count;
       --height.value) {
    const auto certificate = sources.results.get_certificate(height);
    if (!certificate) break;
    headers.push_back(certificate->header);
  }
  return headers;
}

JsonResult list_recent_blocks(const PublicApiSources& sources, const net::HttpRequest& request) {
  json::array blocks;
  for (const auto& header :
       read_recent_headers(sources, Height(TUVALO_TRY(api::get_integer_parameter(request, "after", 0))))) {
    const protocol::BlockPtr block = TUVALO_TRY(sources.results.get_block(header.height)).block;
    blocks.emplace_back(json::object{{"height", header.height.value},
                                     {"hash", to_hex(header.block_hash)},
                                     {"time_ms", header.time_ms},
                                     {"proposer", block->proposer},
                                     {"order_count", header.order_count},
                                     {"output_count", header.output_count}});
  }
  return json::object{{"blocks", std::move(blocks)}};
}

// Only of the batches whose witnesses, which hold the order ids, are stored here.
json::array sample_envelopes(const PublicApiSources& sources, const storage::StoredBlock& block) {
  json::array orders;
  for (uint32_t index = 0; index < block.locations.size(); ++index) {
    const auto batch = sources.log.read_batch(block.locations[index]);
    if (!batch) break;
    protocol::BatchBody body = (*batch)->body;
    if (body.has_entries()) {
      if (!block.witness_locations.contains(index)) continue;
      const auto witnesses = sources.log.read_witnesses(block.witness_locations.at(index));
      if (!witnesses) break;
      body.orders.witnesses = (*witnesses)->items;
    }
    const bool has_envelopes = !body.envelopes.empty();
    for (size_t i = 0; i < body.get_order_count(); ++i) {
      const Bytes bytes =
          has_envelopes ? encode(body.envelopes[i]) : encode(body.orders.entries.entries[i], body.orders.witnesses[i]);
      orders.emplace_back(json::object{
          {"order_id", to_hex(body.get_public_proof(i).first.commitment)},
          {"lane", (*batch)->header.lane},
          {"key_epoch", has_envelopes ? crypto::get_key_epoch(body.envelopes[i]) : body.orders.entries.key_epoch},
          {"envelope", to_hex(bytes)}});
      if (orders.size() == max_sample_count) return orders;
    }
  }
  return orders;
}

JsonResult sample_block(const PublicApiSources& sources, const net::HttpRequest& request) {
  const Height height(TUVALO_TRY(api::get_integer_parameter(request, "height")));
  const storage::StoredBlock block = TUVALO_TRY(sources.results.get_block(height));
  const uint64_t first_index = TUVALO_TRY(api::get_integer_parameter(request, "from", 0));
  const uint64_t count =
      std::min(TUVALO_TRY(api::get_integer_parameter(request, "count", max_sample_count)), max_address_count);
  const std::vector<crypto::StealthOutput> outputs = TUVALO_TRY(sources.results.get_outputs(height)).outputs;
  json::array addresses;
  for (uint64_t index = first_index; index < outputs.size() && addresses.size() < count; ++index) {
    addresses.emplace_back(to_hex(outputs[index].address));
  }
  return json::object{{"orders", sample_envelopes(sources, block)}, {"stealth_addresses", std::move(addresses)}};
}

JsonResult find_output(const Archive& archive, const net::HttpRequest& request) {
  const auto address = parse_fixed_hex<32>(net::find_parameter(request.query, "address").value_or(""));
  if (!address) return tl::unexpected(api::HttpError(400, "the parameter address must have 64 hexadecimal digits"));
  const OutputPosition position = TUVALO_TRY(archive.find_address(*address));
  return json::object{{"height", position.height.value}, {"index", position.index}};
}

JsonResult list_candles(const Archive& archive, const net::HttpRequest& request) {
  // With api::max_candle_count, it bounds the stored candles that one request reads.
  constexpr uint64_t max_part_count = 60;
  const uint64_t market = TUVALO_TRY(api::get_integer_parameter(request, "market"));
  CandleQuery query{.market = static_cast<protocol::MarketId>(market),
                    .interval_ms = TUVALO_TRY(api::get_integer_parameter(request, "interval_ms")),
                    .to_ms = TUVALO_TRY(api::get_integer_parameter(request, "to_ms", UINT64_MAX)),
                    .count = TUVALO_TRY(api::get_integer_parameter(request, "count", 500))};
  if (net::find_parameter(request.query, "from_ms"))
    query.from_ms = TUVALO_TRY(api::get_integer_parameter(request, "from_ms"));
  if (query.interval_ms == 0 || query.interval_ms % api::minute_ms != 0 || query.get_part_count() > max_part_count)
    return tl::unexpected(api::HttpError(400, "the parameter interval_ms must be 1 to 60 minutes, hours or days"));
  if (query.market != market) return tl::unexpected(api::HttpError(400, "the parameter market is not a market's id"));
  if (query.count > api::max_candle_count)
    return tl::unexpected(api::HttpError(400, fmt::format("the parameter count is above {}", api::max_candle_count)));
  const CandleIndex& index = archive.get_candle_index();
  const CandleProgress progress = TUVALO_TRY(index.read_progress());
  // The block before `first_height` can have the same time.
  const uint64_t first_time_ms =
      progress.first_height <= Height(1)
          ? 0
          : TUVALO_TRY(archive.get_results().get_certificate(progress.first_height)).header.time_ms + 1;
  json::array candles;
  for (const api::Candle& candle : TUVALO_TRY(index.read_candles(query))) {
    candles.emplace_back(json::object{{"time_ms", candle.time_ms},
                                      {"open_ticks", candle.open.value},
                                      {"high_ticks", candle.high.value},
                                      {"low_ticks", candle.low.value},
                                      {"close_ticks", candle.close.value}});
  }
  json::object reply{{"first_height", progress.first_height.value},
                     {"first_time_ms", first_time_ms},
                     {"indexed_time_ms", progress.last_time_ms}};
  reply["candles"] = std::move(candles);
  return reply;
}

// An upstream that is no validator may be a private host, so its URL is not published.
JsonResult list_validator_states(const PublicApiSources& sources, UpstreamProbe& probe) {
  const UpstreamProbe::States states = probe.poll_states();
  json::array validators;
  if (const auto epoch = sources.results.get_heights(storage::ResultPart::epoch_proof).get_last()) {
    const protocol::EpochProof proof = TUVALO_TRY(sources.results.get_epoch_proof(protocol::Epoch(*epoch)));
    for (const protocol::ValidatorInfo& validator : proof.info.validators) {
      const auto found = states.by_url.find("http://" + validator.addresses.http);
      if (found != states.by_url.end())
        validators.emplace_back(json::object{{"index", validator.index}, {"state", found->second}});
    }
  }
  json::array jailed;
  for (const auto& [index, name] : states.jailed_names)
    jailed.emplace_back(json::object{{"index", index}, {"name", name}});
  return json::object{{"validators", std::move(validators)}, {"jailed", std::move(jailed)}};
}

// A block lists only the prices that it set. Each block is read once, however many pages are open. Thread-safe.
class MarketTracker {
 public:
  MarketTracker(const protocol::Genesis& genesis, const Archive& archive) : genesis_(genesis), archive_(archive) {}

  JsonResult list_markets(const PublicApiSources& sources) {
    const std::lock_guard lock(mutex_);
    reset_if_history_changed();
    const Height tip_height = sources.get_tip().finalized_height;
    TUVALO_TRY(update_markets(tip_height));
    TUVALO_TRY(scan_blocks(sources, tip_height, /*has_all_markets=*/true));
    const uint64_t time_ms = archive_.get_progress().last_block->time_ms;
    // No price that the scan has not found is newer than this block.
    const auto boundary = sources.results.get_certificate(std::max(get_last_unread_height(), first_height_));
    const uint64_t boundary_time_ms = boundary ? boundary->header.time_ms : 0;
    json::array markets;
    for (const auto& [id, market] : markets_.get_markets()) {
      const auto entry = entries_.find(id);
      const uint64_t price_time_ms = std::max(entry != entries_.end() ? entry->second.time_ms : 0, boundary_time_ms);
      const bool is_state_known = first_height_ == Height(1) || markets_with_state_change_.contains(id);
      markets.emplace_back(
          json::object{{"market", id},
                       {"name", market.parameters.name},
                       {"state", is_state_known ? get_name(market.state) : "unknown"},
                       {"is_price_stale", price_time_ms + market.parameters.oracle_max_age_ms < time_ms},
                       {"tick", exchange::format_multiple(1, market.parameters.tick)},
                       {"lot", exchange::format_multiple(1, market.parameters.lot)}});
    }
    return json::object{{"markets", std::move(markets)}};
  }

  JsonResult list_prices(const PublicApiSources& sources) {
    const std::lock_guard lock(mutex_);
    reset_if_history_changed();
    const Height tip_height = sources.get_tip().finalized_height;
    // A failed update only leaves later markets without a name.
    TUVALO_TRY(scan_blocks(sources, tip_height, update_markets(tip_height).has_value()));
    json::array prices;
    for (const auto& [id, entry] : entries_) {
      if (!has_last_price(id)) continue;
      json::object object{{"market", id}, {"price_ticks", entry.price.value}, {"time_ms", entry.time_ms}};
      if (const api::ListedMarket* market = markets_.find_market(id)) {
        object.insert(
            {{"name", market->parameters.name}, {"price", exchange::format_price(entry.price, market->parameters)}});
      }
      prices.emplace_back(std::move(object));
    }
    return json::object{{"prices", std::move(prices)}};
  }

 private:
  struct Entry {
    protocol::Price price;
    Height height;
    uint64_t time_ms = 0;
  };

  // A backfill adds heights below those that were read, and markets' results must be applied in ascending order.
  void reset_if_history_changed() {
    const Height first_height = archive_.get_progress().first_height;
    if (std::exchange(first_height_, first_height) == first_height) return;
    markets_ = api::MarketDirectory(genesis_);
    markets_with_state_change_.clear();
    tip_height_ = first_height - 1;
    unread_ranges_.clear();
  }

  Result<void, api::HttpError> update_markets(Height tip_height) {
    for (;;) {
      const auto results = TUVALO_TRY(archive_.prove_market_results(markets_.get_height(), tip_height));
      for (const auto& [proof, public_result] : results) {
        markets_.apply_result(proof.header.height, public_result);
        for (const auto& change : public_result.market_states) markets_with_state_change_.insert(change.market);
      }
      if (results.size() < api::max_market_result_count) return {};
    }
  }

  Height get_last_unread_height() const { return unread_ranges_.empty() ? Height() : unread_ranges_.back().second; }

  bool has_last_price(protocol::MarketId market) const {
    const auto found = entries_.find(market);
    return found != entries_.end() && found->second.height > get_last_unread_height();
  }

  // Reads a bounded number of unread blocks, newest first, until every market's last price is known.
  Result<void, api::HttpError> scan_blocks(const PublicApiSources& sources, Height tip_height, bool has_all_markets) {
    // An observer that started from a checkpoint lacks earlier listings.
    has_all_markets &= first_height_ == Height(1);
    if (tip_height_ < tip_height) {
      unread_ranges_.emplace_back(tip_height_ + 1, tip_height);
      tip_height_ = tip_height;
    }
    const protocol::Hash empty_hash = protocol::compute_hash(protocol::PublicResult());
    uint64_t output_count = 0;
    for (uint64_t count = 0;
         count < max_scanned_block_count && output_count < max_scanned_output_count && !unread_ranges_.empty();
         ++count) {
      const auto certificate = sources.results.get_certificate(get_last_unread_height());
      if (!certificate) break;  // A later request continues once the height is repaired.
      const protocol::ResultHeader& header = certificate->header;
      if (header.public_hash != empty_hash) {
        const api::PublishedResult result = TUVALO_TRY(api::read_published_result(sources.results, header.height));
        for (const auto& [market, price] : result.public_result.oracle_prices) {
          if (Entry& entry = entries_[market]; entry.height < header.height)
            entry = {price, header.height, header.time_ms};
        }
        output_count += header.output_count;
      }
      if (auto& [first, last] = unread_ranges_.back(); --last.value < first.value) unread_ranges_.pop_back();
      const auto is_resolved = [this](const auto& market) { return has_last_price(market.first); };
      if (has_all_markets && std::ranges::all_of(markets_.get_markets(), is_resolved)) unread_ranges_.clear();
    }
    return {};
  }

  const protocol::Genesis& genesis_;
  const Archive& archive_;
  std::mutex mutex_;
  Height first_height_;  // the archive's, for which the members below hold; 0 before the first request
  api::MarketDirectory markets_;
  std::set<protocol::MarketId> markets_with_state_change_;
  Height tip_height_;
  std::vector<std::pair<Height, Height>> unread_ranges_;  // inclusive and ascending, up to `tip_height_`
  std::map<protocol::MarketId, Entry> entries_;
};

}  // namespace

void add_explorer_routes(api::PublicApi& public_api, const PublicApiSources& sources, const Archive& archive,
                         UpstreamProbe& probe) {
  const auto add_route = [&](const std::string& name, std::vector<std::string> parameter_names, const auto& describe) {
    public_api.add_route("GET", "/v1/explorer/" + name, std::move(parameter_names),
                         [&public_api, sources, describe](const net::HttpRequest& request) -> api::HttpResult {
                           return public_api.make_json_response(TUVALO_TRY(describe(sources, request)));
                         });
  };
  add_route("blocks", {"after"}, list_recent_blocks);
  add_route("sample", {"height", "from", "count"}, sample_block);
  add_route("output", {"address"},
            [&archive](const auto&, const auto& request) { return find_output(archive, request); });
  add_route("candles", {"market", "interval_ms", "from_ms", "to_ms", "count"},
            [&archive](const auto&, const auto& request) { return list_candles(archive, request); });
  add_route("validators", {}, [&probe](const auto& data, const auto&) { return list_validator_states(data, probe); });
  const auto tracker = std::make_shared<MarketTracker>(sources.genesis, archive);
  add_route("markets", {}, [tracker](const auto& data, const auto&) { return tracker->list_markets(data); });
  add_route("prices", {}, [tracker](const auto& data, const auto&) { return tracker->list_prices(data); });
}

}  // namespace tuvalo::observer
