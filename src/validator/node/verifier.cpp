#include "node/verifier.hpp"

#include <spdlog/spdlog.h>

#include <atomic>

namespace tuvalo::node {
namespace {

constexpr size_t max_pending_item_count = 65'536;

struct PoolJob {
  VerifyRequest request;
  std::function<void(VerifyReply)> on_done;
  Bytes valid_flags;
  std::atomic<size_t> remaining_item_count = 0;
  std::atomic<uint64_t> busy_us = 0;
};

Result<> check_validator(const std::vector<AllowedValidator>& validators, const net::TlsCertificate& certificate) {
  const auto is_listed = [&](const crypto::PublicKey& key) {
    return std::ranges::count(validators, std::optional(key), &AllowedValidator::consensus_key) > 0;
  };
  if (std::ranges::count(validators, std::optional(certificate.public_key), &AllowedValidator::tls_key) == 0)
    TUVALO_TRY(net::authenticate_signer(certificate, verifier_scope, 0, is_listed));
  if (const auto endorsement = net::read_endorsement(certificate);
      endorsement && !is_listed(endorsement->signers.front().key)) {
    spdlog::warn("admitted a validator by an earlier key; list it with consensus_key = \"{}\" in [[validators]]",
                 to_hex(endorsement->signers.front().key));
  }
  return {};
}

}  // namespace

size_t get_task_item_count(uint32_t proof_iteration_count) {
  return crypto::signature_batch_size * (proof_iteration_count > 0 ? 1 : 32);
}

void verify_on_pool(WorkerPool& pool, const Clock& clock, VerifyRequest request,
                    std::function<void(VerifyReply)> on_done) {
  const size_t item_count = request.items.size();
  if (item_count == 0) return on_done({request.request_id});
  const size_t task_item_count = get_task_item_count(request.proof_iteration_count);
  const auto job = std::make_shared<PoolJob>(std::move(request), std::move(on_done), Bytes(item_count), item_count);
  for (size_t begin = 0; begin < item_count; begin += task_item_count) {
    pool.post([job, &clock, begin, end = std::min(begin + task_item_count, item_count)] {
      const Instant start_time = clock.get_now();
      const auto items = std::span(job->request.items).subspan(begin, end - begin);
      std::ranges::copy(crypto::verify_items(items, job->request.proof_iteration_count), &job->valid_flags[begin]);
      job->busy_us += (clock.get_now() - start_time).count();
      if (job->remaining_item_count.fetch_sub(end - begin) > end - begin) return;
      job->on_done({job->request.request_id, std::move(job->valid_flags), job->busy_us});
    });
  }
}

Verifier::Verifier(net::Runtime& runtime, size_t thread_count)
    : clock_(runtime.get_clock()),
      loop_(runtime.create_loop("verifier", net::Priority::latency_critical)),
      pool_(runtime.create_pool("verification", thread_count, net::Priority::background)) {}

Result<std::unique_ptr<Verifier>> Verifier::start(const VerifierConfig& config, net::Runtime& runtime) {
  std::unique_ptr<Verifier> verifier(new Verifier(runtime, config.thread_count));
  net::ListenOptions options{config.listen_address,
                             net::make_constant_source(config.tls_identity),
                             std::bind_front(check_validator, config.validators),
                             {max_verifier_frame_bytes}};
  verifier->listener_ = TUVALO_TRY(verifier->loop_.get_network().listen(
      std::move(options),
      [self = verifier.get()](const net::ConnectionPtr& connection) { self->on_accept(connection); }));
  return verifier;
}

void Verifier::on_accept(const net::ConnectionPtr& connection) {
  const uint64_t client_id = next_client_id_++;
  clients_[client_id].connection = connection;
  connection->start({[this, client_id](ByteView frame) { on_request(client_id, frame); },
                     [this, client_id](const net::CloseCause& /*cause*/) { clients_.erase(client_id); }});
  connection->send(encode(VerifierGreeting{static_cast<uint32_t>(pool_.get_thread_count())}));
}

void Verifier::on_request(uint64_t client_id, ByteView frame) {
  auto request = decode<VerifyRequest>(frame);
  if (!request) {
    spdlog::warn("closing a validator's connection: {}", request.error().message);
    clients_.erase(client_id);
    return;
  }
  Client& client = clients_.at(client_id);
  client.pending_item_count += request->items.size();
  if (client.pending_item_count > max_pending_item_count) client.connection->pause_reading();
  verify_on_pool(pool_, clock_, std::move(*request), [this, client_id](VerifyReply reply) {
    loop_.post([this, client_id, reply = std::move(reply)] { send_reply(client_id, reply); });
  });
}

void Verifier::send_reply(uint64_t client_id, const VerifyReply& reply) {
  const auto found = clients_.find(client_id);
  if (found == clients_.end()) return;
  Client& client = found->second;
  const bool was_paused = client.pending_item_count > max_pending_item_count;
  client.pending_item_count -= reply.valid_flags.size();
  if (was_paused && client.pending_item_count <= max_pending_item_count) client.connection->resume_reading();
  client.connection->send(encode(reply));
}

}  // namespace tuvalo::node
