#include "load/order_tracker.hpp"

#include "crypto/random.hpp"

namespace tuvalo::load {

// One update can hold thousands of outcomes. Recording them all at once would delay the thread's pre-confirmations.
constexpr size_t max_task_order_count = 64;

namespace {

bool is_cancel(const OrderRecord& order) {
  const auto* action = std::get_if<protocol::TradingAction>(&order.action);
  return action != nullptr && (std::holds_alternative<protocol::CancelOrder>(*action) ||
                               std::holds_alternative<protocol::CancelAll>(*action));
}

}  // namespace

uint64_t OrderTracker::add_order(const OrderRecord& order, OrderOrigin origin) {
  const Duration send_time = get_elapsed();
  ++statistics_.groups[origin.is_light].orders.sent_count;
  statistics_.sent_cancel_count += is_cancel(order);
  ++statistics_.get_interval(order.intended_time).sent_count;
  statistics_.send_lag.record(send_time - order.intended_time);
  ++progress_.sent_count;
  const uint64_t tag = find_free_tag();
  ++used_slot_count_;
  slots_[tag] = Order{order, origin, send_time};
  return tag;
}

// Slots are taken in the order of their memory, which the processor prefetches. At most half are in use at a wrap.
uint64_t OrderTracker::find_free_tag() {
  for (;; ++next_tag_) {
    if (next_tag_ == slots_.size()) {
      if (2 * used_slot_count_ >= slots_.size()) {
        slots_.emplace_back();
      } else {
        next_tag_ = 0;
      }
    }
    if (!slots_[next_tag_]) return next_tag_++;
  }
}

void OrderTracker::reserve_consecutive_tags(size_t count) {
  next_tag_ = find_free_tag();
  for (size_t free_count = 0; free_count < count; ++next_tag_) {
    if (next_tag_ == slots_.size()) slots_.emplace_back();
    free_count = slots_[next_tag_] ? 0 : free_count + 1;
  }
  next_tag_ -= count;
}

void OrderTracker::reject_order(uint64_t tag, std::string_view reason) {
  ++statistics_.refusal_counts["client_" + std::string(reason)];
  resolve_order(tag, Resolution::not_sent, get_elapsed());
}

Statistics OrderTracker::finish() {
  resolve_saved_orders(saved_orders_.size());
  for (uint64_t tag = 0; tag < slots_.size(); ++tag) {
    if (slots_[tag]) resolve_order(tag, Resolution::unresolved, get_elapsed());
  }
  history_.flush();
  return std::move(statistics_);
}

bool OrderTracker::names_earlier_order(const Order& order, const protocol::AccountUpdate& update) {
  const auto* cancel = std::get_if<protocol::CancelOrder>(std::get_if<protocol::TradingAction>(&order.action));
  if (cancel == nullptr) return false;
  if (const std::pair key(update.account, update.height); std::exchange(indexed_update_, key) != key) {
    accepted_ids_.clear();
    for (const protocol::TradingEvent& event : update.events) {
      if (const auto* accepted = std::get_if<protocol::OrderAcceptedEvent>(&event))
        accepted_ids_.push_back(accepted->order.client_order_id);
    }
    std::ranges::sort(accepted_ids_);
  }
  return !std::ranges::binary_search(accepted_ids_, cancel->client_order_id);
}

void OrderTracker::resolve_saved_orders(size_t max_count) {
  std::vector<ExecutionSample> samples;
  samples.reserve(std::min(max_count, saved_orders_.size()));
  for (size_t count = 0; count < max_count && !saved_orders_.empty(); ++count, saved_orders_.pop_front()) {
    const auto& [tag, height, position, time, is_earlier] = saved_orders_.front();
    Order& order = get_order(tag);
    order.saved_height = height;
    samples.push_back({order.send_time, height, position, order.origin.client_id,
                       order.sequencing && protocol::is_named_cancel(order.action), is_earlier});
    resolve_order(tag, Resolution::finalized, time);
  }
  priority_.add_samples(std::move(samples));
}

void OrderTracker::post_saved_orders() {
  runner_.post([this] {
    resolve_saved_orders(max_task_order_count);
    if (!saved_orders_.empty()) post_saved_orders();
  });
}

void OrderTracker::resolve_order(uint64_t tag, Resolution resolution, Duration time) {
  Order& order = get_order(tag);
  order.resolution = resolution;
  order.resolution_time = time;
  if (resolution == Resolution::finalized) {
    count_finalized(order);
  } else {
    ++progress_.failed_count;
    Interval& interval = statistics_.get_interval(order.intended_time);
    if (order.refusal) ++statistics_.refusal_counts[std::string(get_name(*order.refusal))];
    if (order.refusal || resolution == Resolution::not_sent) {
      ++interval.refused_count;
      statistics_.refused_cancel_count += is_cancel(order);
    } else if (resolution == Resolution::dropped) {
      ++interval.dropped_count;
    }
  }
  // The chain cannot hold an order that never left. Its record still needs a unique id, and a height.
  if (!order.has_left) {
    order.id = crypto::get_system_random().generate_bytes<sizeof order.id>();
    order.resolution = Resolution::not_sent;
    order.expiry.height = last_result_.height;
  }
  history_.add_record(static_cast<const OrderRecord&>(order));
  slots_[tag].reset();
  --used_slot_count_;
}

void OrderTracker::count_finalized(const Order& order) {
  ++progress_.finalized_count;
  if (order.preconfirmation) ++statistics_.preconfirmed_finalized_count;
  // An outcome that arrives without a pre-confirmation is the first confirmation that the trader gets.
  const Duration confirmation_time = order.preconfirmation ? order.preconfirmation->time : order.resolution_time;
  const Duration sequencing_time = order.sequencing ? order.sequencing->time : order.resolution_time;
  for (Interval* interval :
       {&statistics_.get_interval(order.intended_time), &statistics_.groups[order.origin.is_light].orders}) {
    interval->preconfirmation.record(confirmation_time - order.intended_time);
    interval->sequencing.record(sequencing_time - order.intended_time);
    interval->finality.record(order.resolution_time - order.intended_time);
  }
  statistics_.first_outcome_time = std::min(statistics_.first_outcome_time, order.resolution_time);
  statistics_.last_outcome_time = order.resolution_time;
}

void OrderTracker::on_signed(const client::OrderRef& order, const client::SignedAction& action) {
  const protocol::BundleHeader header = protocol::decode_bundle_header(action.bundle->header);
  Order& record = get_order(order.tag);
  record.id = order.id;
  record.expiry = header.expiry;
  record.stream = header.get_stream_position(action.index);
  record.has_left = true;
  if (header.is_atomic) record.atomic_bundle_id = get_order(order.tag - action.index).id;
  ++statistics_.bundled_order_count;
  statistics_.bundle_count += action.index == 0;
}

void OrderTracker::on_preconfirmed(const client::OrderRef& order, const client::PreconfirmedPtr& preconfirmed) {
  const protocol::Promise& promise = preconfirmed->message.promise.promise;
  get_order(order.tag).preconfirmation = {get_elapsed(), promise.epoch, promise.round};
  ++statistics_.preconfirmed_count;
}

void OrderTracker::on_sequenced(const client::OrderRef& order, const client::PreconfirmedPtr& promise) {
  const protocol::Promise& terms = promise->message.promise.promise;
  get_order(order.tag).sequencing = {get_elapsed(), terms.epoch, terms.round};
}

void OrderTracker::on_connection_error(const Error& error) {
  // Without its numbers, the message names one of a few causes.
  std::string cause = error.message;
  std::erase_if(cause, [](unsigned char character) { return std::isdigit(character) != 0; });
  ++statistics_.failover_counts[cause];
}

void OrderTracker::on_refused(const client::OrderRef& order, protocol::AdmissionRefusal reason) {
  get_order(order.tag).refusal = reason;
}

void OrderTracker::on_saved(const client::OrderRef& order, const client::Saved& saved) {
  if (saved_orders_.empty()) post_saved_orders();
  saved_orders_.push_back({order.tag, saved.header.height, saved.outcome.position, get_elapsed(),
                           names_earlier_order(get_order(order.tag), saved.update)});
}

void OrderTracker::on_dropped(const client::OrderRef& order) {
  resolve_order(order.tag, Resolution::dropped, get_elapsed());
}

void OrderTracker::on_unknown(const client::OrderRef& order, client::UnknownCause /*cause*/) {
  resolve_order(order.tag, Resolution::unknown, get_elapsed());
}

void OrderTracker::on_update(const protocol::ResultHeader& /*header*/, const protocol::AccountUpdate& update) {
  const Trader& trader = traders_.at(update.account);
  uint64_t last_height = trader.progress->update_height;
  do {
    if (trader.progress->has_several_clients && update.height.value <= last_height) return;
  } while (!trader.progress->update_height.compare_exchange_weak(last_height, update.height.value));
  // A client on a lagging validator can start below its trader's registration, which is no part of the run.
  if (last_height == 0 && update.is_registered && update.previous_height.value == 0) return;
  for (const protocol::TradingEvent& event : update.events) {
    statistics_.fill_count += is_counted_fill(event);
    statistics_.liquidation_count += std::holds_alternative<protocol::LiquidationEvent>(event);
    if (std::holds_alternative<protocol::DepositEvent>(event)) ++progress_.deposit_count;
  }
  if (history_.is_enabled()) history_.add_record(UpdateRecord{trader.index, update});
}

void OrderTracker::on_login(const protocol::AccountId& account, bool is_authorized) {
  if (is_authorized && !traders_.at(account).progress->has_logged_in.exchange(true)) ++progress_.login_count;
}

void OrderTracker::on_result(const protocol::Hashed<protocol::ResultHeader>& header) {
  const ResultRecord result{header.height, header.block_hash, header.hash};
  if (result == last_result_) return;
  last_result_ = result;
  history_.add_record(result);
  monitor_.record_height(header.height, clock_.get_now());
}

void OrderTracker::on_status(const client::ClientStatus& status) {
  if (status.state == client::ClientState::stalled) monitor_.record_stall_report();
}

}  // namespace tuvalo::load
