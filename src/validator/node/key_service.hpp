// Runs the key dealer: stores epoch secrets, exchanges them with peers, and publishes the key ring.
#pragma once

#include "node/validator_context.hpp"
#include "storage/secret_store.hpp"

namespace tuvalo::node {

class KeyService {
 public:
  struct Handlers {
    std::function<void(Bytes record)> submit_record;
    std::function<void(const execution::KeyRing& keys)> on_keys;
  };

  KeyService(ValidatorContext& context, TaskRunner& disk, Handlers handlers);

  // Reads the stored secrets on the calling thread. A damaged one is fetched from peers again.
  [[nodiscard]] Result<> load_secrets();
  // Committees must ascend, and the first must precede every other call.
  void on_committee(const protocol::CommitteePtr& committee);
  void on_pending_epoch(const std::optional<protocol::PendingEpoch>& pending);
  void on_message(protocol::ValidatorIndex sender, const epochs::Message& message);
  void on_tick(Instant now);

 private:
  void run_commands();
  void store_secrets(const epochs::StoreSecrets& command);

  ValidatorContext& context_;
  TaskRunner& disk_;
  Handlers handlers_;
  storage::SecretStore store_;
  std::vector<epochs::StoredSecret> stored_secrets_;
  std::deque<protocol::CommitteePtr> recent_committees_;
  std::optional<Identity> identity_;
  std::unique_ptr<epochs::KeyDealer> dealer_;
  uint64_t dealer_generation_ = 0;
  net::CoalescedTask drain_{context_.core, [this] { run_commands(); }};
};

}  // namespace tuvalo::node
