// What the ingress needs of the rest of the validator.
#pragma once

#include <functional>

#include "lanes/batch_token.hpp"
#include "promises/promised_orders.hpp"
#include "protocol/client_messages.hpp"

namespace tuvalo::ingress {

using lanes::BatchToken;

template <class T>
using ReadHandler = std::function<void(T)>;
template <class T>
using ReadResult = Result<T, protocol::ReadFailure>;

struct TradeKeyQuery {
  protocol::AccountId account{};
  protocol::PublicKey key{};
};

struct TradeKeyExpiries {
  protocol::Height height;  // Of the state that was read.
  // For each query: execution::State::find_authorized_key().
  std::vector<std::optional<protocol::AuthorizedKey>> keys;
};

struct CertifiedUpdate {
  protocol::ResultCertificate certificate;  // Threshold::one_honest or more.
  protocol::ProvenUpdate proven;
};

using UpdatesResult = std::optional<ReadResult<std::vector<CertifiedUpdate>>>;

// The ingress calls these on its loop, and none may block. Each handler must be called exactly once, from any thread.
class Backend {
 public:
  virtual ~Backend() = default;

  // Batches must enter the lane in the order submitted.
  virtual void submit_batch(BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest) = 0;
  virtual void track_promises(promises::PromisedOrders promised) = 0;
  // From a trader. It is valid, and above the last Ingress::on_result().
  virtual void add_certificate(const protocol::ResultCertificate& certificate) = 0;

  // Gives nothing if the validator has no state.
  virtual void read_trade_key_expiries(std::vector<TradeKeyQuery> queries,
                                       ReadHandler<std::optional<TradeKeyExpiries>> on_read) = 0;

  // For each account: the height of its latest update among the blocks up to `height`; 0 if it has none, registered or
  // not; nothing if this validator cannot tell. `height` is never above that of the last Ingress::on_result().
  virtual void read_update_heights(std::vector<protocol::AccountId> accounts, protocol::Height height,
                                   ReadHandler<std::vector<std::optional<protocol::Height>>> on_read) = 0;

  // The account's first updates above `after`, ascending and without gaps, at most `max_count`.
  // Fails with `unavailable` if the first of them is not stored here. Gives nothing if the validator is too busy to
  // look.
  virtual void read_updates(const protocol::AccountId& account, protocol::Height after, size_t max_count,
                            ReadHandler<UpdatesResult> on_read) = 0;
};

}  // namespace tuvalo::ingress
