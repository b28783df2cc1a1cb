#include "api/public_api.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <charconv>

#include "api/range_endpoints.hpp"

namespace tuvalo::api {
namespace {

namespace json = boost::json;
using protocol::Height;

constexpr size_t max_pending_request_count = 256;
constexpr std::string_view block_path_prefix = "/v1/blocks/";

Result<uint64_t, HttpError> parse_integer(std::string_view name, std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc{} && end == text.end()) return value;
  return tl::unexpected(HttpError(400, fmt::format("{} must be an integer from 0 to {}", name, UINT64_MAX)));
}

// Maps each of `values` to JSON.
template <class Range, class Function>
json::array make_array(const Range& values, Function describe) {
  json::array array;
  for (const auto& value : values) array.emplace_back(describe(value));
  return array;
}

json::object describe_block(const PublishedResult& result) {
  const protocol::Hashed<protocol::ResultHeader>& header = result.certificate.header;
  const protocol::PublicResult& effects = result.public_result;
  const auto describe_price = [](const auto& entry) {
    return json::object{{"market", entry.market}, {"price_ticks", entry.price.value}};
  };
  const auto describe_rate = [](const auto& entry) {
    return json::object{{"market", entry.market}, {"rate_ppb", entry.rate_ppb}};
  };
  return {{"height", header.height.value},
          {"hash", to_hex(header.block_hash)},
          {"result_root", to_hex(header.hash)},
          {"time_ms", header.time_ms},
          {"proposer", result.block->proposer},
          {"order_count", header.order_count},
          {"output_count", header.output_count},
          {"epoch", header.epoch.value},
          {"round", result.block->round.value},
          {"parent_hash", to_hex(result.block->get_parent_hash())},
          {"previous_result_root", to_hex(header.previous_root)},
          {"output_root", to_hex(header.output_root)},
          {"signers", make_array(result.certificate.signatures, [](const auto& entry) { return entry.signer; })},
          {"oracle_prices", make_array(effects.oracle_prices, describe_price)},
          {"funding_rates", make_array(effects.funding_rates, describe_rate)},
          {"withdrawal_hashes", make_array(effects.withdrawal_hashes, to_hex)}};
}

json::object describe_outputs(const PublishedResult& result) {
  const auto describe_output = [](const crypto::StealthOutput& output) {
    return json::object{{"tag", to_hex(output.tag)},
                        {"stealth_address", to_hex(output.address)},
                        {"sealed_note", to_hex(output.sealed_note)}};
  };
  return {{"height", result.block->height.value}, {"outputs", make_array(result.outputs, describe_output)}};
}

PublishedResult make_genesis_result(const protocol::ChainId& chain_id) {
  PublishedResult result{protocol::make_genesis_block(chain_id)};
  result.certificate.header.block_hash = result.block->hash;
  result.certificate.header.hash = chain_id;
  return result;
}

Result<json::object, HttpError> describe_chain(const PublicApiSources& sources, const protocol::ChainId& chain_id) {
  const Height tip_height = sources.get_tip().finalized_height;
  protocol::EpochInfo info;
  if (const auto epoch = sources.results.get_heights(storage::ResultPart::epoch_proof).get_last()) {
    info = TUVALO_TRY(sources.results.get_epoch_proof(protocol::Epoch(*epoch))).info;
  } else {
    for (const protocol::GenesisValidator& validator : sources.genesis.validators) {
      info.validators.push_back(
          protocol::make_validator_info(info.validators.size(), validator.descriptor, validator.stake));
    }
  }
  const auto tip = sources.results.get_certificate(tip_height);
  if (tip && tip->header.epoch > info.epoch) {
    return tl::unexpected(
        HttpError(503, fmt::format("the proof of epoch {} is damaged; ask another node", tip->header.epoch)));
  }
  const auto describe_validator = [](const protocol::ValidatorInfo& validator) {
    return json::object{{"index", validator.index},
                        {"name", validator.name},
                        {"stake", validator.stake.value},
                        {"client_address", validator.addresses.client},
                        {"http_address", validator.addresses.http}};
  };
  return json::object{{"chain_id", to_hex(chain_id)},
                      {"name", sources.genesis.name},
                      {"proof_profile", crypto::get_name(sources.genesis.proof_profile)},
                      {"block_interval_ms", sources.genesis.block_interval_ms},
                      {"epoch", info.epoch.value},
                      {"validators", make_array(info.validators, describe_validator)}};
}

net::HttpResponse add_headers(net::HttpResponse response, const ChainTip& tip) {
  response.headers.emplace_back("X-Finalized-Height", std::to_string(tip.finalized_height.value));
  response.headers.emplace_back("X-Age-Ms", std::to_string(tip.age_ms));
  if (tip.is_age_estimated) response.headers.emplace_back("X-Age-Estimated", "1");
  response.headers.emplace_back("X-Content-Type-Options", "nosniff");
  return response;
}

}  // namespace

HttpError::HttpError(const storage::StorageError& error) : status(404), cause("it is not final here, or was pruned") {
  if (error.kind == storage::ErrorKind::missing) return;
  spdlog::error("a public read failed: {}", error.message);
  status = 503;
  cause = "the stored data is unreadable; ask another node";
}

Result<uint64_t, HttpError> get_integer_parameter(const net::HttpRequest& request, std::string_view name,
                                                  std::optional<uint64_t> default_value) {
  if (const auto text = net::find_parameter(request.query, name)) return parse_integer(name, *text);
  if (default_value) return *default_value;
  return tl::unexpected(HttpError(400, fmt::format("the parameter {} is required", name)));
}

PublicApi::PublicApi(PublicApiSources sources)
    : sources_(std::move(sources)),
      chain_id_(sources_.genesis.compute_chain_id()),
      pending_requests_(max_pending_request_count) {
  add_route("GET", "/v1/chain", {}, [this](const auto&) -> HttpResult {
    return make_json_response(TUVALO_TRY(describe_chain(sources_, chain_id_)));
  });
  add_route("GET", "/v1/raw/genesis", {}, [this](const auto&) { return make_binary_response(sources_.genesis); });
  add_route("GET", "/v1/raw/epochs", {"from", "count"}, std::bind_front(serve_epoch_proofs, std::cref(sources_)));
  add_route("GET", std::string(block_path_prefix), {}, std::bind_front(&PublicApi::get_block_json, this));
  add_height_route("/v1/raw/results", {"from", "count", "outputs"}, serve_results);
  add_route("GET", "/v1/raw/witnesses", {"batches"}, std::bind_front(serve_witnesses, std::cref(sources_)));
  add_height_route("/v1/raw/blocks", {"from", "count"}, serve_full_blocks);
  add_height_route("/v1/raw/buckets", {"from", "count", "bit_count", "prefix"}, serve_complete_buckets);
}

void PublicApi::add_height_route(std::string path, std::vector<std::string> parameter_names,
                                 HttpResult (*serve)(const PublicApiSources&, const net::HttpRequest&)) {
  add_route("GET", std::move(path), std::move(parameter_names), [this, serve](const auto& request) -> HttpResult {
    HttpResult response = serve(sources_, request);
    if (!response && response.error().status != 400)
      TUVALO_TRY(check_not_pruned(Height(TUVALO_TRY(get_integer_parameter(request, "from")))));
    return response;
  });
}

Result<void, HttpError> PublicApi::check_not_pruned(Height height) const {
  const Height first_height = sources_.results.get_first_result_height();
  if (height == Height(0) || height >= first_height) return {};
  std::string cause = fmt::format("heights below {} are pruned here; ask an observer", first_height);
  if (!sources_.archive_urls.empty())
    cause += fmt::format(", or start one from the archive at {}", fmt::join(sources_.archive_urls, " or "));
  return tl::unexpected(HttpError(pruned_status, std::move(cause)));
}

void PublicApi::add_route(std::string method, std::string path, std::vector<std::string> parameter_names,
                          Handler handler) {
  routes_[std::move(path)] = {std::move(method), std::move(parameter_names), std::move(handler)};
}

void PublicApi::handle_request(net::HttpRequest request, std::shared_ptr<net::HttpResponder> responder) {
  if (!pending_requests_.try_acquire_slot(request.remote_address.host)) {
    return responder->reply(make_error_response(503, "too many requests are waiting; retry later"));
  }
  post_request(std::move(request), std::move(responder), sources_.store_runner != nullptr);
}

void PublicApi::post_request(net::HttpRequest request, std::shared_ptr<net::HttpResponder> responder,
                             bool may_wait_for_store) {
  sources_.pool.post([this, may_wait_for_store, request = std::move(request), responder = std::move(responder)] {
    const Height stored_height(sources_.results.get_heights(storage::ResultPart::certificate).get_last().value_or(0));
    net::HttpResponse response = answer_request(request);
    if (may_wait_for_store && response.status == 404 && stored_height < sources_.get_tip().finalized_height)
      return sources_.store_runner->post([this, request, responder] { post_request(request, responder, false); });
    responder->reply(std::move(response));
    pending_requests_.release_slot(request.remote_address.host);
  });
}

net::HttpResponse PublicApi::answer_request(const net::HttpRequest& request) const {
  HttpResult response = route_request(request);
  if (!response) return make_error_response(response.error().status, response.error().cause);
  return add_tip_headers(std::move(*response));
}

HttpResult PublicApi::route_request(const net::HttpRequest& request) const {
  auto route = routes_.find(request.path);
  if (route == routes_.end()) {
    route = std::ranges::find_if(routes_, [&](const auto& entry) {
      return entry.first.ends_with('/') && request.path.starts_with(entry.first);
    });
  }
  if (route == routes_.end()) return tl::unexpected(HttpError(404, "this node has no such endpoint"));
  const std::string& method = route->second.method;
  if (request.method != method) return tl::unexpected(HttpError(405, "this endpoint takes " + method));
  const Result<> checked = net::check_parameter_names(request.query, route->second.parameter_names);
  if (!checked) return tl::unexpected(HttpError(400, checked.error().message));
  return route->second.handler(request);
}

bool PublicApi::refuse_parameters(const net::HttpRequest& request, net::HttpResponder& responder) const {
  const Result<> checked = net::check_parameter_names(request.query, {});
  if (!checked) responder.reply(make_error_response(400, checked.error().message));
  return !checked;
}

HttpResult PublicApi::get_block_json(const net::HttpRequest& request) const {
  std::string_view path_suffix = std::string_view(request.path).substr(block_path_prefix.size());
  constexpr std::string_view outputs_suffix = "/outputs";
  const bool is_outputs = path_suffix.ends_with(outputs_suffix);
  if (is_outputs) path_suffix.remove_suffix(outputs_suffix.size());
  const Height height(TUVALO_TRY(parse_integer("the height", path_suffix)));
  const Height tip_height = sources_.get_tip().finalized_height;
  const auto result =
      height == Height(0) ? make_genesis_result(chain_id_) : read_published_result(sources_.results, height);
  if (!result) TUVALO_TRY(check_not_pruned(height));
  if (height > tip_height) return tl::unexpected(HttpError(404, fmt::format("block {} is not final here", height)));
  if (has_error(result, storage::ErrorKind::missing))
    return tl::unexpected(
        HttpError(404, fmt::format("block {} is final, but this node lacks it; ask another node", height)));
  if (!result) return tl::unexpected(result.error());
  return make_json_response(is_outputs ? describe_outputs(*result) : describe_block(*result));
}

net::HttpResponse PublicApi::make_json_response(json::object body, unsigned status) const {
  const ChainTip tip = sources_.get_tip();
  body["finalized_height"] = tip.finalized_height.value;
  body["age_ms"] = tip.age_ms;
  if (tip.is_age_estimated) body["is_age_estimated"] = true;
  return add_headers({status, "application/json", json::serialize(body) + "\n"}, tip);
}

net::HttpResponse PublicApi::make_error_response(unsigned status, const std::string& cause) const {
  return make_json_response({{"error", cause}}, status);
}

net::HttpResponse PublicApi::add_tip_headers(net::HttpResponse response) const {
  if (net::find_header(response.headers, "X-Age-Ms")) return response;
  return add_headers(std::move(response), sources_.get_tip());
}

}  // namespace tuvalo::api
