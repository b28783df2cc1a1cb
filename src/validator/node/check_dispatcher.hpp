// Spreads proof and signature checks over the local pool and the operator's verifier processes, each to the one that
// will finish first. A verifier that dies or stalls costs only time: its items go to the others.
#pragma once

#include <atomic>
#include <deque>

#include "node/verifier.hpp"

namespace tuvalo::node {

struct VerifierEndpoint {
  net::Address address;
  net::TlsPublicKey tls_key{};
};

// Apart from the constructor and the getters, it must be used on its loop.
class CheckDispatcher {
 public:
  // Receives one flag per item, on the loop.
  using Completion = std::function<void(const Bytes& valid_flags)>;

  CheckDispatcher(net::Loop& loop, WorkerPool& pool, const Clock& clock, const net::TlsIdentity& identity,
                  const std::vector<VerifierEndpoint>& verifiers, uint32_t proof_iteration_count);

  void check_items(std::vector<crypto::VerificationItem> items, Completion on_done);

  // An estimate from the measured time per item and the threads of the responsive workers.
  double get_items_per_second() const { return items_per_second_; }
  size_t get_connected_verifier_count() const { return connected_verifier_count_; }

 private:
  struct Job {
    std::vector<crypto::VerificationItem> items;
    Completion on_done;
    Bytes valid_flags;
    size_t remaining_item_count = 0;
  };
  struct Slice {
    std::shared_ptr<Job> job;
    size_t begin = 0;
    size_t end = 0;
  };
  struct Request {
    Instant send_time;
    std::vector<Slice> slices;
    size_t item_count = 0;
  };
  // The local pool, or one verifier.
  struct Worker {
    std::optional<VerifierEndpoint> endpoint;
    net::ConnectionPtr connection;
    bool is_connecting = false;
    bool is_failure_logged = false;  // since it last joined
    size_t thread_count = 0;         // zero while disconnected
    double item_time_us = 0;
    std::map<uint64_t, Request> requests;
    size_t pending_item_count = 0;

    double get_items_per_second() const { return static_cast<double>(thread_count) * 1e6 / item_time_us; }
    size_t get_free_item_count() const;
  };

  std::span<Worker> get_verifiers() { return std::span(workers_).first(workers_.size() - 1); }
  void schedule_dispatch();
  void dispatch();
  void dispatch_remotely(size_t item_count);
  void dispatch_locally(size_t item_count);
  void send_request(Worker& worker, size_t item_count);
  void on_reply(Worker& worker, const VerifyReply& reply);
  void log_connect_failure(Worker& worker, std::string_view cause) const;
  void connect(Worker& worker);
  void on_frame(Worker& worker, ByteView frame);
  void disconnect(Worker& worker, std::string_view cause);
  void on_tick();

  net::Loop& loop_;
  WorkerPool& pool_;
  const Clock& clock_;
  net::TlsIdentity identity_;
  uint32_t proof_iteration_count_;
  std::vector<Worker> workers_;  // the local pool is the last
  std::deque<Slice> queue_;
  uint64_t next_request_id_ = 0;
  bool is_dispatch_scheduled_ = false;
  std::atomic<double> items_per_second_ = 0;
  std::atomic<size_t> connected_verifier_count_ = 0;
};

}  // namespace tuvalo::node
