#include "crypto/random.hpp"
#include "gateway/order_request.hpp"
#include "gateway/routes.hpp"

namespace tuvalo::gateway {
namespace {

using Describe = json::object (*)(const Order&, const Market&);

constexpr size_t max_batch_size = 200;

tl::unexpected<ApiError> make_drop_error() {
  return make_api_error(ErrorCode::unavailable, "The action was dropped: it had no effect and never will.");
}

tl::unexpected<ApiError> make_missing_fills_error() {
  return make_api_error(ErrorCode::outcome_unknown,
                        "Execution status unknown: the order's updates are no longer available. The statement has its "
                        "fills, and the gateway reads it if it has observer_url and the viewer key.");
}

// Sends `body`, which shows the order `id`, once that id survives a power loss.
void reply_when_durable(AccountService& account, LocalOrderId id, ApiResult<ReplyBody> body, const Reply& reply) {
  account.wait_until_durable(id, [body = std::move(body), reply](const ApiResult<>& synced) mutable {
    reply(synced ? std::move(body) : tl::unexpected(synced.error()));
  });
}

void reply_with_order(AccountService& account, LocalOrderId id, Describe describe, const Reply& reply) {
  const Order* order = account.find_order(id).value_or(nullptr);
  if (order == nullptr) return reply(make_missing_fills_error());
  if (!order->is_filled_size_known()) return reply(make_missing_fills_error());
  const auto build = [describe, copy = *order, markets = account.get_markets()] {
    return describe(copy, markets->get_market(copy.terms.market));
  };
  if (order->status != OrderStatus::unknown || order->is_outage_acknowledged)
    return reply_when_durable(account, id, ReplyBody::defer(build), reply);
  ApiError error{ErrorCode::outcome_unknown,
                 "Execution status unknown: the order has ended, and its fills do not show how. 'data' has the order "
                 "with all its fills. After POST /tuvalo/v1/acknowledgeOutage, that is the reply."};
  error.data = build();
  reply_when_durable(account, id, tl::unexpected(std::move(error)), reply);
}

// Clients send names of their own for an order whose name the gateway does not know. Only the name of another order is
// then a conflict.
bool has_other_name(AccountService& account, const Order& order, const std::string& name) {
  const protocol::ClientOrderId chain_id = order.terms.client_order_id;
  if (name == order.name || derive_chain_order_id(name) == chain_id) return false;
  return derive_chain_order_id(order.name) == chain_id || account.resolve_order_name(name).value_or(nullptr) != nullptr;
}

// `missing_code` is the error for an order that the gateway does not know.
ApiResult<const Order*> find_order(AccountService& account, const Parameters& parameters, ErrorCode missing_code) {
  const Market* market = TUVALO_TRY(account.get_markets()->find_symbol(parameters));
  const char* id_name = parameters.find("algoId") ? "algoId" : "orderId";
  const Order* order = nullptr;
  if (const auto name = parameters.find_any({"origClientOrderId", "clientAlgoId"}); name && !parameters.find(id_name)) {
    order = TUVALO_TRY(account.resolve_order_name(std::string(*name)));
    if (order == nullptr) order = TUVALO_TRY(account.find_ineffective_order(derive_chain_order_id(*name)));
    if (order == nullptr || order->had_no_effect()) TUVALO_TRY(account.check_unused_names());
  } else {
    const uint64_t id = TUVALO_TRY(parameters.get_integer(id_name));
    order = TUVALO_TRY(account.resolve_order_id(id));
    if (order != nullptr && name && has_other_name(account, *order, std::string(*name))) {
      return make_api_error(ErrorCode::invalid_parameter, "'{}' and the client order id name different orders.",
                            id_name);
    }
  }
  if (order != nullptr && (market == nullptr || market->id == order->terms.market)) return order;
  return make_api_error(missing_code, "Order does not exist.");
}

// Whether the order that `parameters` name could be one whose record was lost, and which the store has yet to learn of.
bool may_name_lost_order(AccountService& account, const Parameters& parameters) {
  const ApiResult<const Order*> order = find_order(account, parameters, ErrorCode::no_such_order);
  if (!order) return order.error().code == ErrorCode::no_such_order;
  return (*order)->had_no_effect() && !parameters.find_any({"orderId", "algoId"});
}

// Runs `next` as soon as find_order() gives a final answer. With `later_order_code`, an order that was requested
// meanwhile gives that error instead.
ApiResult<> wait_for_lookup(AccountService& account, const Parameters& parameters,
                            std::optional<ErrorCode> later_order_code, const Reply& reply,
                            const std::function<ApiResult<>()>& next) {
  if (!may_name_lost_order(account, parameters)) return next();
  account.wait_for_lost_orders(
      make_continuation(reply, [=, &account, next_id = account.get_store().get_next_order_id()]() -> ApiResult<> {
        const Order* order = find_order(account, parameters, ErrorCode::no_such_order).value_or(nullptr);
        const bool is_later_request =
            order != nullptr && order->id >= next_id && (order->is_queued || order->timeline.submit_time_us != 0);
        if (is_later_request && later_order_code) return make_api_error(*later_order_code, "Order does not exist.");
        return next();
      }));
  return {};
}

// Refusing every name that has had an effect makes a retry safe after a timeout or a restart. A bot takes that refusal
// as proof that the earlier order exists, so it waits for that order's outcome.
void refuse_duplicate(AccountService& account, LocalOrderId earlier_id, const Reply& reply) {
  account.wait_for_outcome(earlier_id, [=, &account](const ApiResult<>& settled) {
    if (!settled) return reply(tl::unexpected(settled.error()));
    const Order* earlier = account.find_order(earlier_id).value_or(nullptr);
    if (earlier == nullptr) return reply(make_unknown_acceptance_error());
    if (earlier->had_no_effect()) {
      return reply(make_api_error(
          ErrorCode::unavailable,
          "The earlier order with this client order id had no effect: {}. Nothing was sent; send it again.",
          earlier->reason));
    }
    if (earlier->is_acceptance_unknown) {
      return reply(make_unknown_acceptance_error());
    }
    reply_when_durable(account, earlier_id,
                       make_api_error(ErrorCode::duplicate_client_order_id,
                                      "ClientOrderId is duplicated: order {} has it.", earlier_id),
                       reply);
  });
}

// An acknowledgement of such an order would hide a refusal that the gateway can foresee.
bool is_refusal_likely(const protocol::PlaceOrder& order, const protocol::MarketStatus& status) {
  if (status.state != protocol::MarketState::trading || status.is_mark_stale) return true;
  if (order.has_attachments()) return true;
  if (order.peg_offset) {
    const protocol::Price price = status.oracle_price + *order.peg_offset;
    return order.side == protocol::Side::buy ? price > order.price : price < order.price;
  }
  if (order.trigger_price.value == 0) return false;
  const bool fires_on_rise = (order.side == protocol::Side::buy) == (order.trigger == protocol::TriggerType::stop);
  return fires_on_rise ? status.oracle_price >= order.trigger_price : status.oracle_price <= order.trigger_price;
}

ProgressHandler make_order_handler(AccountService& account, LocalOrderId id, Describe describe, const Reply& reply) {
  return [&account, id, describe, reply](const ApiResult<Progress>& progress) {
    if (!progress) return reply(tl::unexpected(progress.error()));
    reply_with_order(account, id, describe, reply);
  };
}

ApiResult<> submit_order(AccountService& account, OrderRequest request, std::optional<LocalOrderId> queued_id,
                         Describe describe, const Reply& reply) {
  const protocol::PlaceOrder& order = request.order;
  const ApiResult<const Order*> named = account.resolve_order_name(request.name, ErrorCode::duplicate_client_order_id);
  if (!named) return tl::unexpected(named.error());
  const bool is_listed = *named != nullptr && (*named)->id == queued_id && (*named)->is_queued;
  if (*named != nullptr && !is_listed && !(*named)->had_no_effect()) {
    refuse_duplicate(account, (*named)->id, reply);
    return {};
  }
  if (!request.is_name_generated) TUVALO_TRY(account.check_unused_names());
  const LocalOrderId id = is_listed ? *queued_id : account.get_store().get_next_order_id();
  const bool is_doubtful = is_refusal_likely(order, account.get_markets()->get_market(order.market).status);
  const ReplyStage reply_stage = is_doubtful ? ReplyStage::saved : request.reply_stage;
  return account.submit({order, order.market, reply_stage, std::move(request.name)},
                        make_order_handler(account, id, describe, reply));
}

void enqueue_order(AccountService& account, const OrderRequest& request, Describe describe, const Reply& reply) {
  // In the queue a retry would be unlisted, and could execute after a cancel of its name had failed.
  if (const Order* first = account.resolve_order_name(request.name).value_or(nullptr);
      first != nullptr && !first->had_no_effect()) {
    return refuse_duplicate(account, first->id, reply);
  }
  struct QueueEntry {
    bool is_waiting = true;
    std::optional<LocalOrderId> order_id;
  };
  const auto entry = std::make_shared<QueueEntry>();
  const uint64_t failure_count = account.get_pending_settings().get_failure_count(request.order);
  const auto start = [=, &account]() -> ApiResult<> {
    entry->is_waiting = false;
    if (account.get_pending_settings().get_failure_count(request.order) == failure_count) {
      return submit_order(account, request, entry->order_id, describe, reply);
    }
    return make_api_error(ErrorCode::order_rejected,
                          "The change of leverage or margin type before the order failed. Nothing was sent.");
  };
  const Reply on_failure = [=, &account](ApiResult<ReplyBody> error) {
    if (entry->order_id) account.fail_queued_order(*entry->order_id);
    reply(std::move(error));
  };
  const auto is_ready = [&account, order = request.order, is_name_generated = request.is_name_generated] {
    return account.is_ready_for(order, is_name_generated);
  };
  account.enqueue({start, on_failure, is_ready});
  if (!entry->is_waiting) return;
  // A bot takes an order's absence from the lists as proof that it will not execute.
  const ApiResult<const Order*> earlier = account.resolve_order_name(request.name);
  if (earlier && (*earlier == nullptr || (*earlier)->had_no_effect())) {
    entry->order_id = account.add_queued_order(request.order, request.name);
  }
}

ApiResult<OrderRequest> parse_named_order(const AccountService& account, const Parameters& parameters) {
  OrderRequest request = TUVALO_TRY(parse_order_request(parameters, *account.get_markets()));
  request.is_name_generated = request.name.empty();
  if (request.is_name_generated) request.name = "order_" + to_hex(account.get_random().generate_bytes<12>());
  request.order.client_order_id = derive_chain_order_id(request.name);
  return request;
}

ApiResult<> place_order(AccountService& account, const Parameters& parameters, Describe describe, const Reply& reply) {
  const OrderRequest request = TUVALO_TRY(parse_named_order(account, parameters));
  if (describe == describe_algo_order && request.order.trigger == protocol::TriggerType::none) {
    return make_api_error(ErrorCode::invalid_order_type, "An algo order needs a stop or take-profit type.");
  }
  if (!account.has_queued_requests() && account.is_ready_for(request.order, request.is_name_generated))
    return submit_order(account, request, std::nullopt, describe, reply);
  enqueue_order(account, request, describe, reply);
  return {};
}

// A cancel or a modify.
struct OrderChangeRequest {
  Submission submission;
  Describe describe = nullptr;

  LocalOrderId get_order_id() const { return *submission.changed_order_id; }
};

// The order as it will be if nothing precedes the change.
ReplyBody describe_preconfirmed_change(const AccountService& account, const OrderChangeRequest& request) {
  Order order = *account.get_store().find_order(request.get_order_id());
  const auto* amend = std::get_if<protocol::AmendOrder>(&request.submission.action);
  const bool is_cancel = amend == nullptr || *amend->total_size <= order.filled_size;
  if (!is_cancel) {
    order.terms.price = *amend->price;
    order.terms.size = *amend->total_size;
  }
  return ReplyBody::defer([describe = request.describe, order, is_cancel, markets = account.get_markets()] {
    json::object object = describe(order, markets->get_market(order.terms.market));
    object["stage"] = "preconfirmed";
    if (is_cancel) object[object.contains("status") ? "status" : "algoStatus"] = "PENDING_CANCEL";
    return object;
  });
}

// A cancel that overtakes its order is refused, and yet it ends that order.
void answer_refused_cancel(AccountService& account, const OrderChangeRequest& request, const ApiError& error,
                           const Reply& reply) {
  account.wait_for_outcome(request.get_order_id(), [=, &account](const ApiResult<>& settled) {
    if (!settled) return reply(tl::unexpected(settled.error()));
    const Order* order = account.find_order(request.get_order_id()).value_or(nullptr);
    if (order != nullptr && order->is_cancelled_before_arrival()) {
      return reply_with_order(account, request.get_order_id(), request.describe, reply);
    }
    if (order != nullptr && !order->has_ended()) return reply(make_drop_error());
    reply(tl::unexpected(ApiError{ErrorCode::cancel_rejected, error.message}));
  });
}

ProgressHandler make_change_handler(AccountService& account, const OrderChangeRequest& request, const Reply& reply) {
  return [=, &account](const ApiResult<Progress>& progress) {
    const LocalOrderId id = request.get_order_id();
    if (progress == Progress::executed) {
      return account.wait_for_outcome(id, [=, &account](const ApiResult<>& /*settled*/) {
        reply_with_order(account, id, request.describe, reply);
      });
    }
    if (progress == Progress::preconfirmed) {
      return reply_when_durable(account, id, describe_preconfirmed_change(account, request), reply);
    }
    if (progress) return reply(make_drop_error());
    if (progress.error().code == ErrorCode::no_such_order &&
        std::holds_alternative<protocol::CancelOrder>(request.submission.action)) {
      return answer_refused_cancel(account, request, progress.error(), reply);
    }
    reply(tl::unexpected(progress.error()));
  };
}

ApiResult<> change_order(AccountService& account, const OrderChangeRequest& request, const Reply& reply) {
  return account.submit(request.submission, make_change_handler(account, request, reply));
}

// Fails for an order that is known to have ended.
ApiResult<const Order*> find_open_order(AccountService& account, const Parameters& parameters, ErrorCode missing_code) {
  const Order* order = TUVALO_TRY(find_order(account, parameters, missing_code));
  const bool may_be_open = order->status == OrderStatus::unknown && !order->has_recovered_fills;
  if (!order->has_ended() || (may_be_open && account.get_store().is_owner_of_chain_id(*order))) return order;
  return make_api_error(missing_code, "The order has ended: {}.", get_name(order->status));
}

ApiResult<> submit_cancel(AccountService& account, const Parameters& parameters, Describe describe,
                          const Reply& reply) {
  const Order& order = *TUVALO_TRY(find_open_order(account, parameters, ErrorCode::cancel_rejected));
  const protocol::CancelOrder cancel{order.terms.client_order_id, order.terms.market};
  const ReplyStage reply_stage = TUVALO_TRY(parse_reply_stage(parameters, ReplyStage::saved));
  return change_order(account, {{cancel, cancel.market, reply_stage, {}, order.id}, describe}, reply);
}

// Only a cancel whose order may still be in the queue waits there.
ApiResult<> cancel_order(AccountService& account, const Parameters& parameters, Describe describe, const Reply& reply) {
  return wait_for_lookup(account, parameters, ErrorCode::cancel_rejected, reply, [=, &account]() -> ApiResult<> {
    const ApiResult<const Order*> order = find_open_order(account, parameters, ErrorCode::cancel_rejected);
    if (order && !(*order)->is_queued) return submit_cancel(account, parameters, describe, reply);
    account.enqueue({[=, &account] { return submit_cancel(account, parameters, describe, reply); }, reply});
    return {};
  });
}

ApiResult<> submit_modify(AccountService& account, const Parameters& parameters, Describe describe,
                          const Reply& reply) {
  const Order& order = *TUVALO_TRY(find_open_order(account, parameters, ErrorCode::no_such_order));
  if (order.awaits_trigger())
    return make_api_error(ErrorCode::unsupported, "A trigger order cannot be modified before it fires.");
  TUVALO_TRY(check_modify_parameters(parameters, order.terms));
  if (parameters.find("newClientOrderId").value_or(order.name) != order.name)
    return make_api_error(ErrorCode::invalid_parameter, "A modify cannot change 'newClientOrderId'.");
  const Market& market = account.get_markets()->get_market(order.terms.market);
  protocol::AmendOrder amend{order.terms.client_order_id, order.terms.market};
  amend.price = TUVALO_TRY(parse_price(parameters, "price", market));
  amend.total_size = TUVALO_TRY(parse_quantity(parameters, market));
  const ReplyStage reply_stage = TUVALO_TRY(parse_reply_stage(parameters, ReplyStage::saved));
  return change_order(account, {{amend, amend.market, reply_stage, {}, order.id}, describe}, reply);
}

ApiResult<> modify_order(AccountService& account, const Parameters& parameters, Describe describe, const Reply& reply) {
  return wait_for_lookup(account, parameters, ErrorCode::no_such_order, reply, [=, &account] {
    account.enqueue({[=, &account] { return submit_modify(account, parameters, describe, reply); }, reply});
    return ApiResult<>();
  });
}

void answer_query(AccountService& account, LocalOrderId id, Describe describe, const Reply& reply) {
  const Order* order = account.find_order(id).value_or(nullptr);
  if (order != nullptr && !order->is_filled_notional_known()) return reply(make_missing_fills_error());
  reply_with_order(account, id, describe, reply);
}

ApiResult<> get_order(AccountService& account, const Parameters& parameters, Describe describe, const Reply& reply) {
  const auto start = [=, &account]() -> ApiResult<> {
    const LocalOrderId id = TUVALO_TRY(find_order(account, parameters, ErrorCode::no_such_order))->id;
    account.wait_for_outcome(id, [=, &account](const ApiResult<>& settled) {
      if (!settled) return reply(tl::unexpected(settled.error()));
      answer_query(account, id, describe, reply);
    });
    return {};
  };
  return wait_for_lookup(account, parameters, std::nullopt, reply, [=, &account] {
    // Another attempt with the same name may still be in the queue.
    account.enqueue({start, reply});
    return ApiResult<>();
  });
}

ApiResult<> get_open_order(AccountService& account, const Parameters& parameters, Describe describe,
                           const Reply& reply) {
  return wait_for_lookup(account, parameters, std::nullopt, reply, [=, &account]() -> ApiResult<> {
    const Order* order = TUVALO_TRY(find_open_order(account, parameters, ErrorCode::no_such_order));
    answer_query(account, order->id, describe, reply);
    return {};
  });
}

ApiResult<json::value> test_order(Services& services, const Parameters& parameters) {
  TUVALO_TRY(parse_order_request(parameters, *services.account.get_markets()));
  return json::object();
}

json::object describe_algo_cancel(const Order& order, const Market& market) {
  json::object object = describe_algo_order(order, market);
  object.insert({{"code", "200"}, {"msg", "success"}});
  return object;
}

using OrderHandler = ApiResult<> (*)(AccountService&, const Parameters&, Describe, const Reply&);

Route make_order_route(OrderHandler handler, Describe describe) {
  return {Access::signature, [=](Services& services, const Parameters& parameters, const Reply& reply) {
            return handler(services.account, parameters, describe, reply);
          }};
}

// Clients read every error inside a batch as a rejection, so one unknown outcome makes the whole reply an error.
ApiResult<ReplyBody> make_batch_result(std::vector<ReplyBody> results, size_t unknown_count) {
  const size_t element_count = results.size();
  ReplyBody body = ReplyBody::defer([results = std::move(results)]() mutable {
    json::array values;
    values.reserve(results.size());
    for (ReplyBody& result : results) values.push_back(std::move(result).build());
    return values;
  });
  if (unknown_count == 0) return body;
  ApiError error{ErrorCode::outcome_unknown,
                 fmt::format("Execution status unknown for {} of the batch's {} elements; 'data' has each result.",
                             unknown_count, element_count)};
  error.data = std::move(body).build();
  return tl::unexpected(std::move(error));
}

// One Reply for each element. Once all have been called, `reply` gets their results in that order.
std::vector<Reply> split_reply(const Reply& reply, size_t element_count) {
  struct Batch {
    Reply reply;
    std::vector<ReplyBody> results;
    size_t missing_count = 0;
    size_t unknown_count = 0;
  };
  const auto batch = std::make_shared<Batch>(Batch{reply, std::vector<ReplyBody>(element_count), element_count});
  std::vector<Reply> replies;
  replies.reserve(element_count);
  for (size_t index = 0; index < element_count; ++index) {
    replies.emplace_back([batch, index](ApiResult<ReplyBody> result) {
      if (!result && result.error().code == ErrorCode::outcome_unknown) ++batch->unknown_count;
      batch->results[index] = result ? std::move(*result) : describe_error(result.error());
      if (--batch->missing_count == 0) batch->reply(make_batch_result(std::move(batch->results), batch->unknown_count));
    });
  }
  return replies;
}

ApiResult<Parameters> parse_element(const json::value& element, ParameterNames names) {
  Parameters parameters = TUVALO_TRY(Parameters::parse_object(element));
  TUVALO_TRY(check_known_parameters(parameters, names));
  return parameters;
}

// Replies with one order or error per element, in their order. The request's newOrderRespType overrides the elements'.
void run_batch(AccountService& account, const Parameters& request, json::array elements, OrderHandler handler,
               ParameterNames element_names, const Reply& reply) {
  const std::vector<Reply> replies = split_reply(reply, elements.size());
  const std::optional<std::string_view> response_type = request.find("newOrderRespType");
  for (size_t index = 0; index < elements.size(); ++index) {
    if (response_type && elements[index].is_object()) elements[index].get_object()["newOrderRespType"] = *response_type;
    const ApiResult<> started =
        parse_element(elements[index], element_names).and_then([&](const Parameters& parameters) {
          return handler(account, parameters, describe_order, replies[index]);
        });
    if (!started) replies[index](tl::unexpected(started.error()));
  }
}

// Calls `parse` with each element of the array `name`. An error names the element.
template <class Element, class Parse>
ApiResult<std::vector<Element>> parse_atomic_elements(const Parameters& request, std::string_view name,
                                                      std::string_view element_route_name, const Parse& parse) {
  std::vector<Element> elements;
  for (const json::value& value : TUVALO_TRY(request.get_array(name, crypto::max_bundle_slot_count))) {
    ApiResult<Element> element = parse_element(value, find_parameter_names(element_route_name)).and_then(parse);
    if (!element) {
      return make_api_error(element.error().code, "{}[{}]: {} Nothing was sent.", name, elements.size(),
                            element.error().message);
    }
    elements.push_back(std::move(*element));
  }
  return elements;
}

ApiResult<std::vector<OrderRequest>> parse_atomic_orders(const AccountService& account, const Parameters& request) {
  std::set<std::string> names;
  const auto parse = [&](const Parameters& parameters) -> ApiResult<OrderRequest> {
    OrderRequest order = TUVALO_TRY(parse_named_order(account, parameters));
    if (!protocol::is_passive(order.order))
      return make_api_error(ErrorCode::invalid_parameter, "An atomic batch takes only LIMIT orders with GTX.");
    if (!names.insert(order.name).second)
      return make_api_error(ErrorCode::invalid_parameter, "An earlier element has the same client order id.");
    return order;
  };
  return parse_atomic_elements<OrderRequest>(request, "batchOrders", "POST /fapi/v1/order", parse);
}

// An order that has ended is cancelled all the same, so the result does not depend on when the gateway learned that.
// The chain knows only chain ids, so that is refused if the cancel could end a retry with the same name.
ApiResult<std::vector<Order>> parse_atomic_cancels(AccountService& account, const Parameters& request) {
  if (!request.find("cancelOrders")) return std::vector<Order>();
  const auto parse = [&](const Parameters& parameters) -> ApiResult<Order> {
    // -2011 would also say that no such order can appear, which needs a wait.
    const Order& order = *TUVALO_TRY(find_order(account, parameters, ErrorCode::invalid_parameter));
    if (account.get_store().is_owner_of_chain_id(order)) return order;
    return make_api_error(ErrorCode::cancel_rejected, "The order has ended: {}.", get_name(order.status));
  };
  return parse_atomic_elements<Order>(request, "cancelOrders", "DELETE /fapi/v1/order", parse);
}

// Replies with the results of the cancels, and then those of the orders.
ApiResult<> run_atomic_batch(AccountService& account, const Parameters& request, const Reply& reply) {
  std::vector<OrderRequest> orders = TUVALO_TRY(parse_atomic_orders(account, request));
  ReplyStage stage = TUVALO_TRY(parse_reply_stage(request, ReplyStage::saved));
  for (const OrderRequest& order : orders) {
    const Order* earlier = TUVALO_TRY(account.resolve_order_name(order.name, ErrorCode::duplicate_client_order_id));
    if (earlier != nullptr && !earlier->had_no_effect()) {
      refuse_duplicate(account, earlier->id, reply);
      return {};
    }
    if (!order.is_name_generated) TUVALO_TRY(account.check_unused_names());
    if (is_refusal_likely(order.order, account.get_markets()->get_market(order.order.market).status))
      stage = ReplyStage::saved;
  }
  const std::vector<Order> cancelled_orders = TUVALO_TRY(parse_atomic_cancels(account, request));
  if (std::ranges::any_of(cancelled_orders, &Order::has_ended)) stage = ReplyStage::saved;

  const std::vector<Reply> replies = split_reply(reply, cancelled_orders.size() + orders.size());
  std::vector<std::pair<Submission, ProgressHandler>> submissions;
  for (const Order& order : cancelled_orders) {
    const protocol::PlaceOrder& terms = order.terms;
    const Submission cancel{
        protocol::CancelOrder{terms.client_order_id, terms.market}, terms.market, stage, {}, order.id};
    submissions.emplace_back(cancel,
                             make_change_handler(account, {cancel, describe_order}, replies[submissions.size()]));
  }
  LocalOrderId next_id = account.get_store().get_next_order_id();
  for (OrderRequest& order : orders) {
    submissions.emplace_back(Submission{order.order, order.order.market, stage, std::move(order.name)},
                             make_order_handler(account, next_id++, describe_order, replies[submissions.size()]));
  }
  return account.submit_atomic(std::move(submissions));
}

// Each element takes the parameters of the route `element_route_name`.
Route make_batch_route(OrderHandler handler, std::string_view element_route_name) {
  return {Access::signature, [=](Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
            run_batch(services.account, parameters, TUVALO_TRY(parameters.get_array("batchOrders", max_batch_size)),
                      handler, find_parameter_names(element_route_name), reply);
            return {};
          }};
}

ApiResult<> place_batch(Services& services, const Parameters& parameters, const Reply& reply) {
  if (TUVALO_TRY(parameters.get_flag("atomic"))) return run_atomic_batch(services.account, parameters, reply);
  if (parameters.find("cancelOrders"))
    return make_api_error(ErrorCode::invalid_parameter, "Parameter 'cancelOrders' needs atomic=true.");
  return make_batch_route(place_order, "POST /fapi/v1/order").handler(services, parameters, reply);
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
  run_batch(services.account, parameters, std::move(elements), cancel_order,
            find_parameter_names("DELETE /fapi/v1/order"), reply);
  return {};
}

Route make_cancel_all_route(protocol::CancelScope scope) {
  return {Access::signature, [=](Services& services, const Parameters& parameters, const Reply& reply) -> ApiResult<> {
            const Market& market = *TUVALO_TRY(services.account.get_markets()->require_symbol(parameters));
            return execute_action(services.account, market.id, protocol::CancelAll{market.id, scope},
                                  {{"code", 200}, {"msg", "The operation of cancel all open order is done."}}, reply);
          }};
}

}  // namespace

ApiResult<> execute_action(AccountService& account, protocol::MarketId market, const protocol::TradingAction& action,
                           json::value success, const Reply& reply) {
  const auto on_progress = [success = std::move(success), reply](const ApiResult<Progress>& progress) {
    if (!progress) return reply(tl::unexpected(progress.error()));
    reply(*progress == Progress::dropped ? make_drop_error() : ApiResult<json::value>(success));
  };
  const Reply on_failure = [=, &account](ApiResult<ReplyBody> error) {
    account.get_pending_settings().add_unsent_action(action);
    reply(std::move(error));
  };
  account.enqueue({[=, &account] { return account.submit({action, market}, on_progress); }, on_failure});
  return {};
}

void add_order_routes(Routes& routes) {
  routes.insert({
      {"POST /fapi/v1/order", make_order_route(place_order, describe_order)},
      {"PUT /fapi/v1/order", make_order_route(modify_order, describe_order)},
      {"GET /fapi/v1/order", require_synchronization(make_order_route(get_order, describe_order))},
      {"DELETE /fapi/v1/order", make_order_route(cancel_order, describe_order)},
      {"GET /fapi/v1/openOrder", require_synchronization(make_order_route(get_open_order, describe_order))},
      {"POST /fapi/v1/order/test", {Access::signature, make_query_handler(test_order)}},
      {"POST /fapi/v1/batchOrders", {Access::signature, place_batch}},
      {"PUT /fapi/v1/batchOrders", make_batch_route(modify_order, "PUT /fapi/v1/order")},
      {"DELETE /fapi/v1/batchOrders", {Access::signature, cancel_batch}},
      {"DELETE /fapi/v1/allOpenOrders", make_cancel_all_route(protocol::CancelScope::resting)},
      {"POST /fapi/v1/algoOrder", make_order_route(place_order, describe_algo_order)},
      {"GET /fapi/v1/algoOrder", require_synchronization(make_order_route(get_order, describe_algo_order))},
      {"DELETE /fapi/v1/algoOrder", make_order_route(cancel_order, describe_algo_cancel)},
      {"DELETE /fapi/v1/algoOpenOrders", make_cancel_all_route(protocol::CancelScope::triggers)},
  });
}

}  // namespace tuvalo::gateway
