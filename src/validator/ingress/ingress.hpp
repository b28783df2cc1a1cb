// The validator's end of the trader's protocol: logins, admission, batches, pre-confirmations and results.
//
// A submitted order is refused by name, or it enters the lane in the order of its connection. While this validator is
// about to lead, it also promises the orders that clients and other ingresses send to it.
#pragma once

#include "block_io/key_ring.hpp"
#include "execution/settler.hpp"
#include "flow/grant.hpp"
#include "ingress/backend.hpp"
#include "ingress/chain_status.hpp"
#include "ingress/leader_view.hpp"
#include "ingress/options.hpp"
#include "net/endorsement.hpp"
#include "net/runtime.hpp"
#include "promises/promise_signer.hpp"
#include "promises/stream_gaps.hpp"

namespace tuvalo::ingress {

// The references must outlive the ingress.
struct Environment {
  net::Loop& loop;
  const Clock& clock;
  WorkerPool& login_pool;  // Checks large login requests. Failover waits for it, so not a background pool.
  Backend& backend;
  std::shared_ptr<const protocol::Genesis> genesis;
  // A drop statement is signed with the one that its epoch names.
  std::vector<crypto::SigningKey> consensus_keys;
  net::IdentityIssuer& issuer;
};

struct Statistics {
  size_t connection_count = 0;
  size_t login_count = 0;
  uint64_t admitted_count = 0;
  uint64_t preconfirmed_count = 0;  // Of light clients.
  uint64_t promised_count = 0;      // As a leader.
  uint64_t batch_count = 0;
  uint64_t drop_statement_count = 0;
  std::array<uint64_t, static_cast<size_t>(get_last_value(protocol::AdmissionRefusal{})) + 1> refusal_counts{};
  std::array<uint64_t, static_cast<size_t>(get_last_value(protocol::DisconnectReason{})) + 1> disconnect_counts{};
  std::array<uint64_t, static_cast<size_t>(get_last_value(protocol::DeclineReason{})) + 1> decline_counts{};
};

// Call it, and release it, only on its loop or after the runtime has stopped. An unknown token is ignored.
class Ingress {
 public:
  virtual ~Ingress() = default;

  virtual const net::Address& get_address() const = 0;
  virtual Statistics get_statistics() const = 0;

  // Call it once for each epoch from 1 on, in order, as soon as the lane's new batches name that epoch.
  virtual void enter_epoch(const protocol::EpochProof& proof) = 0;
  virtual void set_keys(const execution::KeyRing& keys) = 0;
  // While the state is catching_up, as it is at first, traders are sent to other validators. The age grows by itself.
  virtual void set_status(const ChainStatus& status) = 0;
  // Nothing is admitted before the first grant. `ordered_height` is the newest that consensus has finalized.
  virtual void set_grant(const flow::Grant& grant, protocol::Height ordered_height) = 0;
  // As in flow::CreditLedger.
  virtual void load_collateral(protocol::Height height, std::span<const execution::AccountActivity> accounts) = 0;
  virtual void charge_block(protocol::Height height, std::span<const execution::AccountActivity> activities) = 0;
  // As promises::StreamGaps::load_state(), add_executed_block() and set_unexecuted_block().
  virtual void load_stream_gaps(protocol::Height height, std::span<const execution::StreamGap> gaps) = 0;
  virtual void add_stream_gaps(protocol::Height height, std::span<const execution::StreamGap> gaps) = 0;
  virtual void set_possible_gaps(protocol::Height height, promises::GapTablePtr gaps) = 0;

  // See Batcher::set_cutoff_time().
  virtual void set_cutoff_time(Instant time) = 0;
  virtual void set_leader_view(const LeaderView& view) = 0;
  // See protocol::OpenRound. `slot` never decreases.
  virtual void set_open_slot(const promises::Slot& slot) = 0;
  // Before it returns, Backend::track_promises() has had every order promised under the previous reservation.
  virtual void set_reservation(std::optional<promises::Reservation> reservation) = 0;
  // Changes Reservation::max_height.
  virtual void limit_slot_height(const promises::Slot& slot, protocol::Height max_height) = 0;
  virtual void return_credits(std::span<const promises::CreditReturn> credits) = 0;

  // Closes the connections that sent an invalid envelope.
  virtual void on_verdict(BatchToken token, const protocol::Verdict& verdict) = 0;
  // Each token needs exactly one of these two.
  virtual void on_finalized(BatchToken token) = 0;
  // Closes the batch's connections, so that their traders send every unresolved order again.
  virtual void on_abandoned(BatchToken token) = 0;

  // Call it in ascending height. `signatures` reach Threshold::one_honest; every trader checks each, so pass few.
  // Skipping a height closes the subscribed connections, and their traders fetch what they missed.
  // `state_proofs` is null before protocol version 4.
  virtual void on_result(const execution::BlockResultPtr& result, const execution::StateProofsPtr& state_proofs,
                         const protocol::SignatureSet& signatures) = 0;
};

// May be called from any thread. Fails if the address cannot be bound.
[[nodiscard]] Result<std::shared_ptr<Ingress>> start_ingress(const Options& options, Environment environment);

}  // namespace tuvalo::ingress
