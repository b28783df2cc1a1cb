#include "ledger/server.hpp"

#include "ledger/history.hpp"
#include "storage/padding.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;

namespace {

constexpr size_t max_queued_request_count = 48;
// Idle time that may be used for a burst. It also covers the wait for the next tick.
constexpr Duration burst_duration = 20ms;
// What a reply costs at least, for its reads and its packet.
constexpr Duration min_reply_duration = 122us;
constexpr size_t min_reply_bytes = 1 << 10;
constexpr Duration fork_check_interval = 30ms;

struct Answer {
  std::optional<Message> reply;
  size_t byte_count = 0;
  std::optional<Height> damaged_snapshot;
};

Answer answer_request(Context& context, const CertificateRequest& request) {
  auto certificate = context.check_read(context.results->get_certificate(request.height));
  if (!certificate) return {};
  return {CertificateReply{std::move(*certificate)}};
}

Answer answer_request(Context& context, const ForkCheckRequest& request) {
  return {ForkCheckReply{request.height, context.check_read(context.results->get_certificate(request.height))}};
}

Answer answer_request(Context& context, const EpochProofRequest& request) {
  EpochProofReply reply;
  size_t byte_count = 0;
  for (Epoch epoch = request.first_epoch; reply.proofs.size() < max_epoch_proof_count; ++epoch) {
    auto proof = context.check_read(context.results->get_epoch_proof(epoch));
    if (!proof) break;
    byte_count += encode(*proof).size();
    reply.proofs.push_back(std::move(*proof));
  }
  if (reply.proofs.empty()) return {};
  return {std::move(reply), byte_count};
}

Answer answer_request(Context& context, const AncestorRequest& request) {
  const auto stored = context.check_read(context.results->get_block(request.height));
  if (!stored || stored->block->hash != request.block_hash) return {};
  return {AncestorReply{stored->block}};
}

Answer answer_request(Context& context, const BlockRequest& request) {
  Answer unavailable{BlockReply{request}};
  auto stored = context.check_read(context.results->get_block(request.height));
  if (!stored || request.received_batch_count > stored->locations.size()) return unavailable;

  BlockReply reply{request};
  if (request.received_batch_count == 0) {
    auto certificate = context.check_read(context.results->get_certificate(request.height));
    if (!certificate) return unavailable;
    reply.head = BlockHead{std::move(*certificate), stored->block, std::move(stored->verdicts)};
    // A backfilled block has no verdicts and no bodies.
    if (!reply.head->has_certified_verdicts()) return unavailable;
  }
  size_t byte_count = reply.head ? encode(*reply.head).size() : 0;
  LaneTips tips = stored->block->payload.lane_tips;
  for (size_t end = stored->locations.size() - request.received_batch_count; end > 0 && byte_count < reply_bytes;
       --end) {
    auto batch = context.check_read(context.log->read_batch(stored->locations[end - 1]));
    if (!batch || (reply.head && !storage::try_rewind_lane(tips, (*batch)->header))) return unavailable;
    byte_count += stored->locations[end - 1].size;
    reply.batches.push_back(std::move(*batch));
  }
  return {std::move(reply), byte_count};
}

Answer answer_request(Context& context, const ManifestRequest& request) {
  const ManifestPtr manifest = read_manifest(context, request.height);
  if (manifest == nullptr) return {ManifestReply{request.height}};
  return {ManifestReply{request.height, manifest}, manifest->chunk_hashes.size() * sizeof(Hash)};
}

Answer answer_request(Context& context, const ChunkRequest& request) {
  context.snapshots->extend_retention(request.height);
  auto stored = context.snapshots->get_chunk(request.height, request.index);
  Answer answer;
  if (storage::has_error(stored, storage::ErrorKind::damaged)) answer.damaged_snapshot = request.height;
  Bytes chunk = context.check_read(std::move(stored)).value_or(Bytes());
  answer.byte_count = chunk.size();
  answer.reply = ChunkReply{request, std::move(chunk)};
  return answer;
}

Answer answer_request(Context& context, const HistoryRequest& request) {
  const Bytes encoding = read_history(context, request);
  const bool is_private = request.part == HistoryPart::updates && !encoding.empty();
  // The count of served bytes is a public metric.
  const size_t byte_count = is_private ? storage::get_padded_size(encoding.size(), reply_bytes) : encoding.size();
  if (encoding.empty()) return {HistoryReply{request, 0, encode(find_lower_height(*context.results, request))}};
  if (request.offset >= encoding.size() || encoding.size() > max_history_bytes) {
    return {HistoryReply{request}, byte_count};
  }
  const auto first = encoding.begin() + request.offset;
  Bytes slice(first, first + std::min<ptrdiff_t>(reply_bytes, encoding.end() - first));
  return {HistoryReply{request, static_cast<uint32_t>(encoding.size()), std::move(slice)}, byte_count};
}

}  // namespace

void Server::on_request(ValidatorIndex peer, const Request& request) {
  // A returning peer cannot vote before its fork check is answered, so that does not wait behind downloads.
  const Instant now = context_.clock.get_now();
  if (const auto* check = std::get_if<ForkCheckRequest>(&request); check != nullptr && now >= fork_check_times_[peer]) {
    fork_check_times_[peer] = Instant::max();
    return context_.run_task(
        context_.runners.archive, [this, check = *check] { return answer_request(context_, check); },
        [this, peer, now](Answer answer) {
          fork_check_times_[peer] = now + fork_check_interval;
          context_.host.send_message(peer, std::move(*answer.reply));
        });
  }
  if (std::holds_alternative<HistoryRequest>(request)) {
    history_queues_[peer] = {request};
  } else if (std::deque<Request>& queue = queues_[peer]; queue.size() < max_queued_request_count) {
    queue.push_back(request);
  }
  serve_next();
}

void Server::serve_next() {
  const Instant now = context_.clock.get_now();
  const bool is_due = !queues_.empty() && now >= serve_at_;
  const bool is_history_due = !history_queues_.empty() && now >= serve_history_at_;
  if (is_serving_ || (!is_due && !is_history_due)) return;
  was_history_served_ = is_history_due && (!is_due || !was_history_served_);
  auto& queues = was_history_served_ ? history_queues_ : queues_;
  ValidatorIndex& peer = was_history_served_ ? last_history_peer_ : last_peer_;
  auto position = queues.upper_bound(peer);
  if (position == queues.end()) position = queues.begin();
  peer = position->first;
  const Request request = position->second.front();
  position->second.pop_front();
  if (position->second.empty()) queues.erase(position);

  is_serving_ = true;
  const auto answer = [this, request] {
    return std::visit([&](const auto& alternative) { return answer_request(context_, alternative); }, request);
  };
  context_.run_task(context_.runners.archive, answer, [this, peer, now](Answer answer) {
    is_serving_ = false;
    context_.counters.served_bytes += answer.byte_count;
    const size_t charged_bytes = std::max(answer.byte_count, min_reply_bytes);
    const Duration cost = std::max(min_reply_duration,
                                   Duration(charged_bytes * 1'000'000 / context_.options.max_served_bytes_per_second));
    serve_history_at_ = std::max(serve_history_at_, now - burst_duration) + cost;
    if (!was_history_served_)
      serve_at_ = std::min(std::max(serve_at_, now - burst_duration) + 2 * cost, serve_history_at_);
    if (answer.damaged_snapshot) snapshotter_.withdraw_offer(*answer.damaged_snapshot);
    if (answer.reply) context_.host.send_message(peer, std::move(*answer.reply));
    serve_next();
  });
}

}  // namespace tuvalo::ledger
