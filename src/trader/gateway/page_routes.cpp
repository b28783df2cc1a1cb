#include "gateway/page_routes.hpp"

#include "gateway/statement_service.hpp"

namespace tuvalo::gateway {
namespace {

json::value describe_path(const std::optional<Path>& path) {
  std::error_code error;
  const Path absolute_path = path ? std::filesystem::canonical(*path, error) : Path();
  return absolute_path.empty() ? json::value() : json::value(absolute_path.string());
}

ApiResult<json::value> get_identity(Services& services, const Parameters& /*parameters*/) {
  const AccountIdentity& identity = services.identity;
  return json::object{{"accountId", crypto::format_account_id(identity.account)},
                      {"chainId", to_hex(identity.chain_id)},
                      {"accountKeyFile", describe_path(identity.account_key_file)},
                      {"genesisFile", describe_path(identity.genesis_file)}};
}

ApiResult<> get_statement_page(Services& services, const Parameters& parameters, const Reply& reply) {
  StatementQuery query{.max_entry_count = TUVALO_TRY(parameters.get_integer("limit", UINT64_MAX, UINT64_MAX)),
                       .proves_completeness = TUVALO_TRY(parameters.get_flag("proveComplete"))};
  if (parameters.find("fromIndex")) query.first_index = TUVALO_TRY(parameters.get_integer("fromIndex"));
  return services.statement.read_page(query, reply);
}

ApiResult<> get_statement_entries(Services& services, const Parameters& parameters, const Reply& reply) {
  return get_statement_page(services, parameters, [reply](ApiResult<ReplyBody> body) {
    reply(build_result(std::move(body)).map([](json::value page) { return std::move(page.at("entries")); }));
  });
}

}  // namespace

void add_page_routes(Routes& routes) {
  routes.insert({{"GET /tuvalo/v1/account", {Access::signature, make_query_handler(get_identity)}},
                 {"GET /tuvalo/v1/statement", {Access::signature, get_statement_entries}},
                 {"GET /tuvalo/v2/statement", {Access::signature, get_statement_page}}});
}

}  // namespace tuvalo::gateway
