// Checks proofs and signatures on a thread pool, for the validator in the same process or for validators that connect.
#pragma once

#include <map>

#include "launch/log_level.hpp"
#include "net/runtime.hpp"
#include "node/verifier_protocol.hpp"

namespace tuvalo::node {

// About a millisecond of work, against some microseconds to wake a thread. Signatures are cheaper in larger groups.
size_t get_task_item_count(uint32_t proof_iteration_count);

// Spreads the request over the pool, and calls `on_done` on one of the pool's threads.
void verify_on_pool(WorkerPool& pool, const Clock& clock, VerifyRequest request,
                    std::function<void(VerifyReply)> on_done);

// A validator that may connect, by one of the two keys.
struct AllowedValidator {
  std::optional<crypto::PublicKey> consensus_key;
  std::optional<net::TlsPublicKey> tls_key{};  // as configuration files of release 0.5.0 name it
};

struct VerifierConfig {
  net::Address listen_address;
  net::TlsIdentity tls_identity;
  std::vector<AllowedValidator> validators;
  size_t thread_count = 1;
  launch::LogLevel log_level{};
};

class Verifier {
 public:
  // The runtime must be stopped before the result is destroyed.
  [[nodiscard]] static Result<std::unique_ptr<Verifier>> start(const VerifierConfig& config, net::Runtime& runtime);

  const net::Address& get_address() const { return listener_->get_address(); }

 private:
  struct Client {
    net::ConnectionPtr connection;
    size_t pending_item_count = 0;
  };

  Verifier(net::Runtime& runtime, size_t thread_count);
  void on_accept(const net::ConnectionPtr& connection);
  void on_request(uint64_t client_id, ByteView frame);
  void send_reply(uint64_t client_id, const VerifyReply& reply);

  const Clock& clock_;
  net::Loop& loop_;
  WorkerPool& pool_;
  std::unique_ptr<net::Listener> listener_;
  std::map<uint64_t, Client> clients_;
  uint64_t next_client_id_ = 0;
};

}  // namespace tuvalo::node
