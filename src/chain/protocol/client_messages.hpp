// The messages between a trader and a validator, one per TLS frame. docs/protocol.md gives their bytes and rules.
#pragma once

#include "protocol/account_update.hpp"
#include "protocol/batch.hpp"
#include "protocol/bundle.hpp"
#include "protocol/genesis.hpp"
#include "protocol/heartbeat.hpp"
#include "protocol/promise.hpp"
#include "protocol/result.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::protocol {

inline constexpr size_t max_client_frame_bytes = 256 << 10;
inline constexpr size_t max_validator_frame_bytes = 64 << 20;
// The slots of all bundles in one Submit or PromiseRequest.
inline constexpr size_t max_message_slot_count = 512;
// For one LoginRequest or DropRequest.
inline constexpr size_t max_request_account_count = 256;
inline constexpr size_t max_message_certificate_count = 16;
// In one ProvenAccount. A heartbeat period has this many blocks only if block time stands still.
inline constexpr size_t max_proven_page_count = 1024;

// From the trader.

// The first message of a connection.
struct Hello {
  VersionRange versions;
  ChainId chain_id{};
  std::optional<Epoch> known_epoch;  // Empty asks for the genesis.
  bool is_subscribed = true;         // Whether each block's updates of the logged-in accounts are pushed.
  TUVALO_FIELDS(versions, chain_id, known_epoch, is_subscribed)
};

// Delegates to a key that the client draws when it starts, so that one signature serves every validator.
struct LoginStatement {
  static constexpr std::string_view tag = "tuvalo/login-delegation";
  PublicKey connection_key{};
  AccountId account{};
  TUVALO_FIELDS(connection_key, account)
};

// Signed by the connection key.
struct ConnectionStatement {
  static constexpr std::string_view tag = "tuvalo/connection";
  FixedBytes<32> channel_binding{};
  TUVALO_FIELDS(channel_binding)
};

struct Login {
  AccountId account{};
  PublicKey key{};  // The account key or a trade-only key.
  Signature signature{};
  TUVALO_FIELDS(account, key, signature)
};

// It takes effect before the next message is read, so orders may follow it without waiting for the reply.
struct LoginRequest {
  std::vector<Login> logins;
  PublicKey connection_key{};
  Signature connection_signature{};
  TUVALO_FIELDS(logins, connection_key, connection_signature)
};

// To the client's ingress, which puts the bundles in its lane.
struct Submit {
  std::vector<crypto::Envelope> envelopes;
  bool needs_promises = true;  // False if the client asks the leaders itself.
  TUVALO_FIELDS(envelopes, needs_promises)
};

// To an upcoming leader, from a client or from an ingress that has logged in with its consensus key. TLS alone protects
// the bundles, because the leader could open their envelopes anyway.
struct PromiseRequest {
  std::vector<crypto::ProvenBundle> bundles;
  TUVALO_FIELDS(bundles)
};

// Replaces what the validator pushes to this connection.
struct Subscribe {
  bool has_updates = true;
  bool has_leader_schedule = false;
  TUVALO_FIELDS(has_updates, has_leader_schedule)
};

struct StatusRequest {
  Height known_height;
  TUVALO_FIELDS(known_height)
};

struct UpdatesRequest {
  AccountId account{};
  Height after;
  TUVALO_FIELDS(account, after)
};

struct DropRequest {
  uint64_t request_id = 0;
  Epoch epoch;
  Height height;
  std::vector<AccountId> accounts;
  TUVALO_FIELDS(request_id, epoch, height, accounts)
};

// For the account's newest heartbeat, if that is at or above `min_height`.
struct AccountRequest {
  uint64_t request_id = 0;
  AccountId account{};
  Height min_height{};
  bool needs_lists = true;  // The open orders and the used ids.
  TUVALO_FIELDS(request_id, account, min_height, needs_lists)
};

// Each includes the ones before it.
enum class AccountDetail : uint8_t { summary, with_open_orders, with_used_ids };

struct MarketsRequest {
  uint64_t request_id = 0;
  TUVALO_FIELDS(request_id)
};

// The validator pushes ProvenMarkets at once, and after each change.
struct MarketsSubscription {
  TUVALO_FIELDS()
};

// For the validator's newest certificates.
struct CertificatesRequest {
  Height after;
  TUVALO_FIELDS(after)
};

// Answers CertificatesRequest. A trader passes them on to validators that a halt has left without them.
struct Certificates {
  std::vector<ResultCertificate> certificates;  // Ascending.
  TUVALO_FIELDS(certificates)
};

using TraderMessage =
    std::variant<Hello, LoginRequest, Submit, StatusRequest, UpdatesRequest, DropRequest, AccountRequest,
                 MarketsRequest, PromiseRequest, Subscribe, CertificatesRequest, Certificates, MarketsSubscription>;

// From the validator.

TUVALO_NAMED_ENUM(DisconnectReason, malformed_message, unsupported_version, wrong_chain, catching_up, invalid_login,
                  limit_exceeded, invalid_envelope, unknown_epoch_key, invalid_proof_or_signature, batch_abandoned,
                  idle_timeout)

// The last message of a connection. It is the first alternative, so that every version can decode it.
struct Disconnect {
  DisconnectReason reason = DisconnectReason::malformed_message;
  std::string detail;
  TUVALO_FIELDS(reason, detail)
};

struct GenesisReply {
  std::shared_ptr<const Genesis> genesis;
  TUVALO_FIELDS(genesis)
};

// The proofs that follow the last epoch that this connection knows. They precede every message that needs them.
struct EpochProofs {
  std::vector<EpochProof> proofs;
  TUVALO_FIELDS(proofs)
};

TUVALO_NAMED_ENUM(ChainState, live, stalled, catching_up)

// Answers Hello and StatusRequest.
struct Status {
  ChainState state = ChainState::catching_up;
  Epoch epoch;  // Envelopes are sealed to this epoch's key.
  Height height;
  uint64_t age_ms = 0;
  std::optional<ResultCertificate> certificate;  // The newest, unless the trader knows its height already.
  // The validator hears more than a third of stake but no quorum, so no other validator can be making blocks.
  bool is_quorum_lost = false;
  TUVALO_FIELDS(state, epoch, height, age_ms, certificate, is_quorum_lost)
};

struct LoginResult {
  AccountId account{};
  bool is_authorized = false;
  // No update that precedes the subscription is above this height. A trader who is behind it sends UpdatesRequest.
  Height update_height_bound;
  TUVALO_FIELDS(account, is_authorized, update_height_bound)
};

// Also sent unasked when a key is revoked or expires.
struct LoginReply {
  std::vector<LoginResult> results;
  TUVALO_FIELDS(results)
};

TUVALO_NAMED_ENUM(DeclineReason, not_leading, no_credit)

// A leader has not promised some orders of a request. They may still execute.
struct PromiseDeclined {
  DeclineReason reason = DeclineReason::not_leading;
  TUVALO_FIELDS(reason)
};

// The first round whose leader may still take orders. A promise of a later round gives its orders no priority yet, so a
// client reports it only once the validator that sent it has named that round or a later one.
struct OpenRound {
  Epoch epoch;
  Round round;
  TUVALO_FIELDS(epoch, round)

  bool has_reached(const Promise& promise) const {
    return std::pair(epoch, round) >= std::pair(promise.epoch, promise.round);
  }
};

// Why a validator did not admit an order. A faulty one can still submit it, so a refusal is provisional until expiry.
TUVALO_NAMED_ENUM(AdmissionRefusal, overloaded, stalled, connection_quota, account_quota, not_logged_in,
                  malformed_action, expired, expiry_too_far, read_only_key)

struct RefusedOrder {
  OrderId order_id{};  // The first of a bundle, which is refused whole.
  AdmissionRefusal reason = AdmissionRefusal::overloaded;
  TUVALO_FIELDS(order_id, reason)
};

struct Refusals {
  std::vector<RefusedOrder> orders;
  TUVALO_FIELDS(orders)
};

// Account updates of one block, with their proof.
struct ProvenUpdates {
  ResultCertificate certificate;  // Threshold::one_honest or more.
  std::vector<uint32_t> indexes;  // Ascending.
  std::vector<AccountUpdate> updates;
  crypto::MerkleMultiProof proof;  // To certificate.header.update_root.
  TUVALO_FIELDS(certificate, indexes, updates, proof)
};

// Heartbeats of one block, with their proof. A validator pushes the scheduled ones after the block's updates.
struct ProvenHeartbeats {
  ResultCertificate certificate;  // Threshold::one_honest or more.
  std::vector<uint32_t> indexes;  // Ascending.
  std::vector<Heartbeat> heartbeats;
  crypto::MerkleMultiProof proof;  // To StateRoots::heartbeat_root.
  TUVALO_FIELDS(certificate, indexes, heartbeats, proof)
};

TUVALO_NAMED_ENUM(ReadFailure, not_authorized, unavailable, unknown_account, over_quota)

// The account's first updates above the requested height, ascending, one per block. A trader asks again for more.
struct UpdatesReply {
  AccountId account{};
  std::optional<ReadFailure> failure;
  std::vector<ProvenUpdates> blocks;
  TUVALO_FIELDS(account, failure, blocks)
};

// "Among the blocks up to `height`, the latest update of accounts[i] is at update_heights[i]", or there is none if that
// is 0. So an order that expires by `height` and is in none of those updates is dropped for good.
struct DropStatement {
  static constexpr std::string_view tag = "tuvalo/drop";
  Epoch epoch;  // Names the validator set whose stake counts.
  Height height;
  std::vector<AccountId> accounts;
  std::vector<Height> update_heights;
  TUVALO_FIELDS(epoch, height, accounts, update_heights)
};

// The statement covers the requested accounts that the validator can answer for, in the order requested.
// A statement without accounts is not signed.
struct DropReply {
  uint64_t request_id = 0;
  DropStatement statement;
  Signature signature{};
  TUVALO_FIELDS(request_id, statement, signature)
};

struct AccountSnapshot {
  Height height;
  AccountView view;
  // The first and last id of each run of client order ids that the chain remembers, ascending. A read returns them
  // only with AccountDetail::with_used_ids.
  std::vector<ClientOrderIdRun> used_id_runs{};
  TUVALO_FIELDS(height, view, used_id_runs)
};

struct ProvenAccount {
  // Of one heartbeat each, ascending. The last is the account's newest. With `pages`, the first has a complete page,
  // and the account's later updates follow.
  std::vector<ProvenHeartbeats> proofs;
  AccountView view;          // Of the last heartbeat, without the open orders.
  std::vector<Bytes> pages;  // The encoded ListPage of each heartbeat, or none.
  TUVALO_FIELDS(proofs, view, pages)
};

// A failure is one validator's word.
struct AccountReply {
  uint64_t request_id = 0;
  std::variant<ProvenAccount, ReadFailure> result;
  TUVALO_FIELDS(request_id, result)
};

struct MarketsSnapshot {
  Height height;
  std::vector<MarketView> markets;  // By MarketId.
  TUVALO_FIELDS(height, markets)
};

// The markets under StateRoots::markets_hash, by MarketId.
struct ProvenMarkets {
  ResultCertificate certificate;             // Threshold::one_honest or more.
  std::vector<MarketParameters> parameters;  // In a push, empty if they are those of the connection's previous push.
  std::vector<MarketStatus> statuses;
  TUVALO_FIELDS(certificate, parameters, statuses)
};

struct MarketsReply {
  uint64_t request_id = 0;
  std::optional<ProvenMarkets> markets;  // Absent until the validator has certified a block of protocol version 4.
  TUVALO_FIELDS(request_id, markets)
};

using ValidatorMessage =
    std::variant<Disconnect, GenesisReply, EpochProofs, Status, LoginReply, Preconfirmation, Refusals, ProvenUpdates,
                 UpdatesReply, DropReply, AccountReply, MarketsReply, LeaderSchedule, PromiseDeclined, OpenRound,
                 Certificates, ProvenHeartbeats, ProvenMarkets>;

}  // namespace tuvalo::protocol
