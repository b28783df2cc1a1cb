#include "observer/explorer_api.hpp"

#include <boost/json.hpp>
#include <mutex>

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
// A block's prices are stored with its outputs, so this bounds the bytes that one request reads.
constexpr uint64_t max_scanned_output_count = 200'000;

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

// Empty if the block's bodies were pruned or never fetched.
json::array sample_envelopes(const PublicApiSources& sources, const storage::StoredBlock& block) {
  json::array orders;
  for (const storage::LogLocation& location : block.locations) {
    const auto batch = sources.log.read_batch(location);
    if (!batch) break;
    for (const crypto::Envelope& envelope : (*batch)->body.envelopes) {
      orders.emplace_back(json::object{{"order_id", to_hex(crypto::get_commitment(envelope))},
                                       {"lane", (*batch)->header.lane},
                                       {"key_epoch", crypto::get_key_epoch(envelope)},
                                       {"envelope", to_hex(envelope)}});
      if (orders.size() == max_sample_count) return orders;
    }
  }
  return orders;
}

JsonResult sample_block(const PublicApiSources& sources, const net::HttpRequest& request) {
  const Height height(TUVALO_TRY(api::get_integer_parameter(request, "height")));
  const storage::StoredBlock block = TUVALO_TRY(sources.results.get_block(height));
  json::array addresses;
  for (const crypto::StealthOutput& output : TUVALO_TRY(sources.results.get_outputs(height)).outputs) {
    addresses.emplace_back(to_hex(output.address));
    if (addresses.size() == max_sample_count) break;
  }
  return json::object{{"orders", sample_envelopes(sources, block)}, {"stealth_addresses", std::move(addresses)}};
}

// A block lists only the prices that it set. Each block is read once, however many pages are open. Thread-safe.
class PriceTracker {
 public:
  JsonResult list_prices(const PublicApiSources& sources) {
    const std::lock_guard lock(mutex_);
    TUVALO_TRY(scan_new_blocks(sources));
    json::array prices;
    for (const auto& [market, entry] : entries_) {
      json::object object{{"market", market}, {"price_ticks", entry.price.value}, {"time_ms", entry.time_ms}};
      if (market < sources.genesis.markets.size()) {
        const protocol::MarketParameters& parameters = sources.genesis.markets[market];
        object.insert({{"name", parameters.name}, {"price", exchange::format_price(entry.price, parameters)}});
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

  Result<void, api::HttpError> scan_new_blocks(const PublicApiSources& sources) {
    const protocol::Hash empty_hash = protocol::compute_hash(protocol::PublicResult());
    uint64_t output_count = 0;
    for (const auto& header : read_recent_headers(sources, scanned_height_)) {
      scanned_height_ = std::max(scanned_height_, header.height);
      if (header.public_hash == empty_hash) continue;
      const api::PublishedResult result = TUVALO_TRY(api::read_published_result(sources.results, header.height));
      for (const auto& [market, price] : result.public_result.oracle_prices) {
        if (Entry& entry = entries_[market]; entry.height < header.height)
          entry = {price, header.height, header.time_ms};
      }
      output_count += header.output_count;
      if (output_count >= max_scanned_output_count) break;
    }
    return {};
  }

  std::mutex mutex_;
  Height scanned_height_;
  std::map<protocol::MarketId, Entry> entries_;
};

}  // namespace

void add_explorer_routes(api::PublicApi& public_api, const PublicApiSources& sources) {
  const auto add_route = [&](const std::string& name, const auto& describe) {
    public_api.add_route("GET", "/v1/explorer/" + name,
                         [&public_api, sources, describe](const net::HttpRequest& request) -> api::HttpResult {
                           return public_api.make_json_response(TUVALO_TRY(describe(sources, request)));
                         });
  };
  add_route("blocks", list_recent_blocks);
  add_route("sample", sample_block);
  add_route("prices", [tracker = std::make_shared<PriceTracker>()](const PublicApiSources& price_sources, const auto&) {
    return tracker->list_prices(price_sources);
  });
}

}  // namespace tuvalo::observer
