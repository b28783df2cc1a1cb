#include "node/check_dispatcher.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::node {
namespace {

// How much work a worker may hold. A verifier's share must also cover the round trip.
constexpr double local_window_seconds = 0.003;
constexpr double remote_window_seconds = 0.025;
constexpr size_t min_window_item_count = 12;
constexpr Duration reply_timeout = 250ms;
constexpr Duration tick_interval = 50ms;

constexpr double initial_item_time_us = 200;
constexpr double min_item_time_us = 5;
// A check that spans a pause of the process would otherwise leave an estimate so low that no order is admitted to
// correct it.
constexpr double max_item_time_us = 50'000;
// The time per item is averaged over about this many items.
constexpr double smoothing_item_count = 2000;

Result<VerifierGreeting> read_greeting(ByteView frame) {
  Decoder decoder(frame);
  const auto greeting = decoder.read<VerifierGreeting>();
  if (!decoder.is_valid()) return make_error("malformed greeting: {}", decoder.get_failure());
  TUVALO_TRY(protocol::check_version_range(greeting.versions));
  return greeting;
}

}  // namespace

CheckDispatcher::CheckDispatcher(net::Loop& loop, WorkerPool& pool, const Clock& clock,
                                 const net::TlsIdentity& identity, const std::vector<VerifierEndpoint>& verifiers,
                                 uint32_t proof_iteration_count)
    : loop_(loop), pool_(pool), clock_(clock), identity_(identity), proof_iteration_count_(proof_iteration_count) {
  for (const VerifierEndpoint& endpoint : verifiers) {
    workers_.push_back({.endpoint = endpoint, .item_time_us = initial_item_time_us});
  }
  workers_.push_back({.thread_count = pool.get_thread_count(), .item_time_us = initial_item_time_us});
  items_per_second_ = workers_.back().get_items_per_second();
  loop_.post([this] { on_tick(); });
}

void CheckDispatcher::check_items(std::vector<crypto::VerificationItem> items, Completion on_done) {
  const size_t item_count = items.size();
  if (item_count == 0) return on_done({});
  queue_.push_back(
      {std::make_shared<Job>(std::move(items), std::move(on_done), Bytes(item_count), item_count), 0, item_count});
  schedule_dispatch();
}

// Jobs that arrive together share a request.
void CheckDispatcher::schedule_dispatch() {
  if (std::exchange(is_dispatch_scheduled_, true)) return;
  loop_.defer([this] {
    is_dispatch_scheduled_ = false;
    dispatch();
  });
}

size_t CheckDispatcher::Worker::get_free_item_count() const {
  const double window_seconds = endpoint ? remote_window_seconds : local_window_seconds;
  const size_t window =
      std::max(min_window_item_count * thread_count, static_cast<size_t>(get_items_per_second() * window_seconds));
  return std::min(window - std::min(window, pending_item_count), max_request_item_count);
}

// One request per job, or per task if jobs are smaller. If one request filled the window, every thread would wait for
// the slowest to finish it. While each thread has a request, the last items wait to fill a task, or for a reply.
void CheckDispatcher::dispatch_locally(size_t item_count) {
  Worker& pool = workers_.back();
  const size_t task_item_count = get_task_item_count(proof_iteration_count_);
  while (item_count >= (pool.requests.size() < pool.thread_count ? 1 : task_item_count)) {
    const size_t job_item_count = queue_.front().end - queue_.front().begin;
    const size_t request_item_count = std::min(item_count, std::max(job_item_count, task_item_count));
    send_request(pool, request_item_count);
    item_count -= request_item_count;
  }
}

// A verifier gets one task for each of its threads before the next gets any, so few items cost one packet and a burst
// uses every thread. One that has stalled still holds its items, and so is passed over.
void CheckDispatcher::dispatch_remotely(size_t item_count) {
  struct Share {
    Worker* verifier;
    size_t free_count = 0;
    size_t item_count = 0;
  };
  std::vector<Share> shares;
  for (Worker& verifier : get_verifiers()) {
    shares.push_back({&verifier, verifier.get_free_item_count()});
  }
  const auto get_wait_seconds = [](const Share& share) {
    if (share.item_count == share.free_count) return std::numeric_limits<double>::infinity();
    return static_cast<double>(share.verifier->pending_item_count + share.item_count) /
           share.verifier->get_items_per_second();
  };
  while (item_count > 0) {
    Share& share = *std::ranges::min_element(shares, {}, get_wait_seconds);
    const size_t added_count = std::min(
        {item_count, share.free_count - share.item_count, share.verifier->thread_count * crypto::signature_batch_size});
    share.item_count += added_count;
    item_count -= added_count;
  }
  for (const Share& share : shares) {
    if (share.item_count > 0) send_request(*share.verifier, share.item_count);
  }
}

// The local pool takes only what the verifiers have no room for, because it
// competes with the validator for its host. With no verifier it takes everything.
void CheckDispatcher::dispatch() {
  size_t queued_count = 0;
  for (const Slice& slice : queue_) queued_count += slice.end - slice.begin;
  size_t remote_free_count = 0;
  for (const Worker& verifier : get_verifiers()) remote_free_count += verifier.get_free_item_count();
  const size_t remote_count = std::min(queued_count, remote_free_count);

  const size_t local_free_count = connected_verifier_count_ > 0 ? workers_.back().get_free_item_count() : queued_count;
  dispatch_locally(std::min(queued_count - remote_count, local_free_count));
  dispatch_remotely(remote_count);
}

void CheckDispatcher::send_request(Worker& worker, size_t item_count) {
  VerifyRequest message{next_request_id_++, proof_iteration_count_};
  Request& request = worker.requests[message.request_id] = {clock_.get_now(), {}, item_count};
  message.items.reserve(item_count);
  while (message.items.size() < item_count) {
    Slice& queued = queue_.front();
    const size_t end = std::min(queued.end, queued.begin + item_count - message.items.size());
    message.items.insert(message.items.end(), queued.job->items.begin() + queued.begin,
                         queued.job->items.begin() + end);
    request.slices.push_back({queued.job, std::exchange(queued.begin, end), end});
    if (end == queued.end) queue_.pop_front();
  }
  worker.pending_item_count += item_count;
  if (worker.endpoint) {
    return worker.connection->send(std::make_shared<const Bytes>(encode(message)));
  }
  verify_on_pool(pool_, clock_, std::move(message), [this, &worker](VerifyReply reply) {
    loop_.post([this, &worker, reply = std::move(reply)] { on_reply(worker, reply); });
  });
}

void CheckDispatcher::on_reply(Worker& worker, const VerifyReply& reply) {
  const auto found = worker.requests.find(reply.request_id);
  if (found == worker.requests.end() || found->second.item_count != reply.valid_flags.size()) {
    return disconnect(worker, "its reply matches no request");
  }
  const Request request = std::move(worker.requests.extract(found).mapped());
  worker.pending_item_count -= request.item_count;
  const auto item_count = static_cast<double>(request.item_count);
  const double item_time_us =
      std::clamp(static_cast<double>(reply.busy_us) / item_count, min_item_time_us, max_item_time_us);
  worker.item_time_us += (item_time_us - worker.item_time_us) * item_count / (item_count + smoothing_item_count);

  auto flag = reply.valid_flags.begin();
  for (const auto& [job, begin, end] : request.slices) {
    for (size_t i = begin; i < end; ++i) job->valid_flags[i] = *flag++;
    job->remaining_item_count -= end - begin;
    if (job->remaining_item_count == 0) job->on_done(job->valid_flags);
  }
  dispatch();
}

void CheckDispatcher::log_connect_failure(Worker& worker, std::string_view cause) const {
  if (std::exchange(worker.is_failure_logged, true)) return;
  spdlog::warn("cannot use verifier {}: {}. It must run, and list this validator's consensus_key in [[validators]]",
               to_string(worker.endpoint->address), cause);
}

void CheckDispatcher::connect(Worker& worker) {
  worker.is_connecting = true;
  const net::ConnectOptions options{
      worker.endpoint->address, net::make_pinned_key_check(worker.endpoint->tls_key), identity_, {}, 1s};
  loop_.get_network().connect(options, [this, &worker](Result<net::ConnectionPtr> connection) {
    worker.is_connecting = false;
    if (!connection) return log_connect_failure(worker, connection.error().message);
    worker.connection = *connection;
    worker.connection->start({[this, &worker](ByteView frame) { on_frame(worker, frame); },
                              [this, &worker](const net::CloseCause& cause) { disconnect(worker, cause.message); }});
  });
}

void CheckDispatcher::on_frame(Worker& worker, ByteView frame) {
  if (worker.thread_count > 0) {
    const auto reply = decode<VerifyReply>(frame);
    return reply ? on_reply(worker, *reply) : disconnect(worker, reply.error().message);
  }
  const auto greeting = read_greeting(frame);
  if (!greeting) {
    // The connection stays open, so this is logged once and not at every attempt to connect.
    return spdlog::warn("ignoring verifier {}: {}", to_string(worker.endpoint->address), greeting.error().message);
  }
  worker.thread_count = greeting->thread_count;
  worker.is_failure_logged = false;
  spdlog::info("verifier {} joined with {} threads", to_string(worker.endpoint->address), worker.thread_count);
}

void CheckDispatcher::disconnect(Worker& worker, std::string_view cause) {
  if (worker.thread_count > 0) {
    spdlog::warn("dropped verifier {}: {}", to_string(worker.endpoint->address), cause);
  } else {
    log_connect_failure(worker, cause);
  }
  for (const auto& [request_id, request] : std::exchange(worker.requests, {})) {
    queue_.insert(queue_.begin(), request.slices.begin(), request.slices.end());
  }
  worker.connection = nullptr;
  worker.thread_count = 0;
  worker.pending_item_count = 0;
  dispatch();
}

void CheckDispatcher::on_tick() {
  double items_per_second = 0;
  size_t connected_count = 0;
  for (Worker& worker : workers_) {
    if (worker.endpoint) {
      if (!worker.requests.empty() && worker.requests.begin()->second.send_time + reply_timeout < clock_.get_now()) {
        disconnect(worker, "it did not reply in time");
      }
      if (!worker.connection && !worker.is_connecting) connect(worker);
      if (worker.thread_count > 0) ++connected_count;
    }
    items_per_second += worker.get_items_per_second();
  }
  items_per_second_ = items_per_second;
  connected_verifier_count_ = connected_count;
  loop_.post_after(tick_interval, [this] { on_tick(); });
}

}  // namespace tuvalo::node
