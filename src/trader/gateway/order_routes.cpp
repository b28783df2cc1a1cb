#include "gateway/order_request.hpp"
#include "gateway/routes.hpp"

namespace tuvalo::gateway {
namespace {

using protocol::ClientOrderId;
using Describe = json::object (*)(const Order&, const Market&);

constexpr size_t max_batch_size = 200;

tl::unexpected<ApiError> make_drop_error() {
  return make_api_error(ErrorCode::unavailable, "The action was dropped: it had no effect and never will.");
}

ApiResult<json::value> describe_by_id(const AccountService& account, ClientOrderId id, Describe describe) {
  const Order* order = account.get_store().find_order(id);
  if (order == nullptr) return make_api_error(ErrorCode::no_such_order, "Order does not exist.");
  if (order->status == OrderStatus::unknown) {
    return make_api_error(ErrorCode::outcome_unknown, "The order has ended, but its updates are no longer available.");
  }
  return describe(*order, account.get_markets()->get_market(order->terms.market));
}

// `missing_code` is the error for an order that the gateway does not know.
ApiResult<const Order*> find_order(const AccountService& account, const Parameters& parameters,
                                   ErrorCode missing_code) {
  const Market* market = TUVALO_TRY(account.get_markets()->find_symbol(parameters));
  const char* id_name = parameters.find("algoId") ? "algoId" : "orderId";
  const std::optional<std::string_view> name = parameters.find_any({"origClientOrderId", "clientAlgoId"});
  const OrderStore& store = account.get_store();
  const Order* order = name && !parameters.find(id_name)
                           ? store.find_order_by_name(std::string(*name))
                           : store.find_order(TUVALO_TRY(parameters.get_integer(id_name)));
  if (order != nullptr && (market == nullptr || market->id == order->terms.market)) return order;
  return make_api_error(missing_code, "Order does not exist.");
}

ApiResult<> place_order(AccountService& account, const Parameters& parameters, Describe describe, const Reply& reply) {
  OrderRequest request = TUVALO_TRY(parse_order_request(parameters, *account.get_markets()));
  const ClientOrderId id = request.order.client_order_id = account.get_store().get_next_order_id();
  if (request.name.empty()) request.name = fmt::format("order_{}", id);
  // Refusing every name that may have had an effect makes a retry safe after a timeout or a restart.
  const Order* earlier = account.get_store().find_order_by_name(request.name);
  if (earlier != nullptr && earlier->status != OrderStatus::rejected && earlier->status != OrderStatus::dropped) {
    return make_api_error(ErrorCode::duplicate_client_order_id, "ClientOrderId is duplicated: order {} has it.",
                          earlier->get_id());
  }
  return account.submit(request.order, std::move(request.name), request.awaits_outcome,
                        [&account, id, describe, reply](const ApiResult<Progress>& progress) {
                          reply(progress ? describe_by_id(account, id, describe) : tl::unexpected(progress.error()));
                        });
}

// Submits `action`, which changes order `id`, and replies with that order.
ApiResult<> change_order(AccountService& account, const protocol::TradingAction& action, ClientOrderId id,
                         Describe describe, ErrorCode missing_code, const Reply& reply) {
  return account.submit(action, "", true, [=, &account](ApiResult<Progress> progress) {
    if (!progress && progress.error().code == ErrorCode::no_such_order) progress.error().code = missing_code;
    if (!progress) return reply(tl::unexpected(progress.error()));
    reply(*progress == Progress::dropped ? make_drop_error() : describe_by_id(account, id, describe));
  });
}

ApiResult<> cancel_order(AccountService& account, const Parameters& parameters, Describe describe, const Reply& reply) {
  const Order& order = *TUVALO_TRY(find_order(account, parameters, ErrorCode::cancel_rejected));
  if (order.has_ended())
    return make_api_error(ErrorCode::cancel_rejected, "The order has ended: {}.", get_name(order.status));
  return change_order(account, protocol::CancelOrder{order.get_id(), order.terms.market}, order.get_id(), describe,
                      ErrorCode::cancel_rejected, reply);
}

ApiResult<> modify_order(AccountService& account, const Parameters& parameters, Describe describe, const Reply& reply) {
  const Order& order = *TUVALO_TRY(find_order(account, parameters, ErrorCode::no_such_order));
  if (order.has_ended())
    return make_api_error(ErrorCode::no_such_order, "The order has ended: {}.", get_name(order.status));
  if (parameters.find("side") && TUVALO_TRY(parse_side(parameters)) != order.terms.side) {
    return make_api_error(ErrorCode::invalid_parameter, "An order's side cannot change.");
  }
  const Market& market = account.get_markets()->get_market(order.terms.market);
  const protocol::Price price = TUVALO_TRY(parse_price(parameters, "price", market));
  const protocol::Size remaining_size = TUVALO_TRY(parse_quantity(parameters, market)) - order.filled_size;
  if (remaining_size.value <= 0) return make_api_error(ErrorCode::invalid_quantity, "The quantity has filled already.");
  return change_order(account, protocol::ModifyOrder{order.get_id(), market.id, price, remaining_size}, order.get_id(),
                      describe, ErrorCode::no_such_order, reply);
}

ApiResult<> get_order(AccountService& account, const Parameters& parameters, Describe describe, const Reply& reply) {
  const ClientOrderId id = TUVALO_TRY(find_order(account, parameters, ErrorCode::no_such_order))->get_id();
  account.wait_for_outcome(id, [=, &account](const ApiResult<>& settled) {
    reply(settled ? describe_by_id(account, id, describe) : tl::unexpected(settled.error()));
  });
  return {};
}

using OrderHandler = ApiResult<> (*)(AccountService&, const Parameters&, Describe, const Reply&);

Route make_order_route(OrderHandler handler, Describe describe) {
  return {Access::signature, [=](Services& services, const Parameters& parameters, const Reply& reply) {
            return handler(services.account, parameters, describe, reply);
          }};
}

// Replies with one order or error per element, in their order.
void run_batch(AccountService& account, const json::array& elements, OrderHandler handler, const Reply& reply) {
  struct Batch {
    json::array results;
    size_t missing_count;
  };
  const auto batch = std::make_shared<Batch>(Batch{json::array(elements.size()), elements.size()});
  for (size_t index = 0; index < elements.size(); ++index) {
    const Reply store_result = [batch, index, reply](ApiResult<json::value> result) {
      batch->results[index] = result ? std::move(*result) : describe_error(result.error());
      if (--batch->missing_count == 0) reply(std::move(batch->results));
    };
    const ApiResult<> started = Parameters::parse_object(elements[index]).and_then([&](const Parameters& parameters) {
      return handler(account, parameters, describe_order, store_result);
    });
    if (!started) store_result(tl::unexpected(started.error()));
  }
}

Route make_batch_route(OrderHandler handler) {
  return {Access::signature, [=](Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
            run_batch(services.account, TUVALO_TRY(parameters.get_array("batchOrders", max_batch_size)), handler,
                      reply);
            return {};
          }};
}

ApiResult<> cancel_batch(Services& services, const Parameters& parameters, const Reply& reply) {
  const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
  const bool has_names = parameters.find("origClientOrderIdList").has_value();
  json::array elements;
  for (const json::value& id :
       TUVALO_TRY(parameters.get_array(has_names ? "origClientOrderIdList" : "orderIdList", max_batch_size))) {
    elements.push_back(
        json::object{{"symbol", market.parameters.name}, {has_names ? "origClientOrderId" : "orderId", id}});
  }
  run_batch(services.account, elements, cancel_order, reply);
  return {};
}

Route make_cancel_all_route(protocol::CancelScope scope) {
  return {Access::signature, [=](Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
            const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
            return execute_action(services.account, protocol::CancelAll{market.id, scope},
                                  {{"code", 200}, {"msg", "The operation of cancel all open order is done."}}, reply);
          }};
}

}  // namespace

ApiResult<> execute_action(AccountService& account, const protocol::TradingAction& action, json::value success,
                           const Reply& reply) {
  return account.submit(action, "", true, [success = std::move(success), reply](const ApiResult<Progress>& progress) {
    if (!progress) return reply(tl::unexpected(progress.error()));
    reply(*progress == Progress::dropped ? make_drop_error() : ApiResult<json::value>(success));
  });
}

void add_order_routes(Routes& routes) {
  routes.insert({
      {"POST /fapi/v1/order", make_order_route(place_order, describe_order)},
      {"PUT /fapi/v1/order", make_order_route(modify_order, describe_order)},
      {"GET /fapi/v1/order", make_order_route(get_order, describe_order)},
      {"DELETE /fapi/v1/order", make_order_route(cancel_order, describe_order)},
      {"POST /fapi/v1/batchOrders", make_batch_route(place_order)},
      {"PUT /fapi/v1/batchOrders", make_batch_route(modify_order)},
      {"DELETE /fapi/v1/batchOrders", {Access::signature, cancel_batch}},
      {"DELETE /fapi/v1/allOpenOrders", make_cancel_all_route(protocol::CancelScope::resting)},
      {"POST /fapi/v1/algoOrder", make_order_route(place_order, describe_algo_order)},
      {"GET /fapi/v1/algoOrder", make_order_route(get_order, describe_algo_order)},
      {"DELETE /fapi/v1/algoOrder", make_order_route(cancel_order, describe_algo_order)},
      {"DELETE /fapi/v1/algoOpenOrders", make_cancel_all_route(protocol::CancelScope::triggers)},
  });
}

}  // namespace tuvalo::gateway
