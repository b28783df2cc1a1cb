// The trader's end of the protocol, on a given loop. client/trader.hpp wraps it for programs that have none.
//
// A client serves any number of accounts, keeps the order of their actions, verifies every reply,
// and moves to another validator when its own fails. Any number of clients may share a loop.
#pragma once

#include "client/events.hpp"
#include "client/options.hpp"
#include "net/runtime.hpp"

namespace tuvalo::client {

// `not_ready`: the state is still ClientState::connecting. `invalid_operation`: an enum's value is out of range.
// `predecessor_not_sent`: only from Trader, whose submissions fail asynchronously.
TUVALO_NAMED_ENUM(SubmitError, not_ready, unknown_account, invalid_expiry, wrong_signer, duplicate_order,
                  too_many_pending_orders, stream_position_out_of_order, unsupported_protocol_version,
                  invalid_bundle_size, invalid_operation, predecessor_not_sent, cancel_cannot_require_predecessor)
using SubmitResult = Result<protocol::OrderId, SubmitError>;
using BatchResult = Result<std::vector<protocol::OrderId>, SubmitError>;

// To sign it, set `bundle.signature` to the key's signature of the first id.
struct UnsignedBundle {
  crypto::SignedBundle bundle;
  std::vector<protocol::OrderId> ids;  // One for each action.
};

// The references must outlive the client.
struct Environment {
  net::Loop& loop;
  const Clock& clock;
  crypto::RandomSource& random;
  Listener& listener;
};

// Call it, and release it, only on its loop or after the runtime has stopped.
class Client {
 public:
  virtual ~Client() = default;

  // Logs the account in, registered or not. Fails if it is already added, or if a resumed action is not validly signed
  // by its key.
  [[nodiscard]] virtual Result<protocol::AccountId> add_account(AccountOptions options) = 0;

  // These three sign and send, in the order of the calls. Between connections the orders wait.
  // The account's actions that are queued when the next packet is due share a bundle, which is far cheaper than a
  // signature for each. An order's id depends on its whole bundle, so the listener's calls are the first to have it.
  [[nodiscard]] virtual Result<void, SubmitError> enqueue(const protocol::AccountId& account,
                                                          const protocol::AccountOperation& operation,
                                                          const SubmitOptions& options = {}) = 0;
  // One bundle of 1 to 128 slots. A trading action nearly always takes one slot. Returns each action's id.
  [[nodiscard]] virtual BatchResult submit_batch(const protocol::AccountId& account,
                                                 std::span<const protocol::AccountOperation> operations,
                                                 const BatchOptions& options = {}) = 0;
  // A bundle of one action.
  [[nodiscard]] virtual SubmitResult submit(const protocol::AccountId& account,
                                            const protocol::AccountOperation& operation,
                                            const SubmitOptions& options = {}) = 0;
  // Registers the account of `keys`, which must have been added with its account key.
  [[nodiscard]] virtual SubmitResult register_account(const crypto::TraderKeys& keys,
                                                      const SubmitOptions& options = {}) = 0;
  // For a program that signs for itself. Gives stream positions and an expiry to as many of the first `actions` as
  // enqueue() would put in one bundle. Sign the result and pass it to submit_signed(). Their tags are unused.
  // With `is_atomic` it takes all of them, as BatchOptions::is_atomic says, and fails if they exceed 128 slots.
  [[nodiscard]] virtual Result<UnsignedBundle, SubmitError> prepare_bundle(const protocol::AccountId& account,
                                                                           std::span<const QueuedAction> actions,
                                                                           bool is_atomic = false) = 0;
  // For a bundle that the program signed itself, and has never sent before. Each action's tag is `first_tag` plus its
  // index. Returns the id of the first.
  [[nodiscard]] virtual SubmitResult submit_signed(const protocol::AccountId& account, crypto::SignedBundle bundle,
                                                   uint64_t first_tag = 0) = 0;
  // The account's next AccountAction::stream, for submit_signed(). Submit the actions in the order of their positions.
  // A position that is never submitted delays the next action by up to protocol::max_stream_wait_blocks. Returns
  // nothing if the account was not added.
  [[nodiscard]] virtual std::optional<protocol::StreamPosition> take_stream_position(
      const protocol::AccountId& account, bool requires_predecessor = false) = 0;
  // Sets `action.stream` as take_stream_position() does, and raises `expiry.height` to that of the actions that it
  // awaits, so that it cannot pass one that is pre-confirmed. Returns false if the account was not added, or for
  // an action that submit() would refuse.
  virtual bool assign_stream_position(protocol::AccountAction& action, protocol::Expiry& expiry,
                                      bool requires_predecessor = false) = 0;
  // The expiry that submit() would sign now. Nothing while the state is ClientState::connecting.
  virtual std::optional<protocol::Expiry> get_expiry(
      uint64_t expiry_blocks = protocol::default_expiry_blocks) const = 0;

  // Calls `on_synchronized` once the client and its validator have every block that was final at this call, or once the
  // validators have shown that the chain is halted. The state is then `stalled`. It has no timeout.
  virtual void synchronize(std::function<void()> on_synchronized) = 0;

  // One validator proves the account's newest heartbeat, which is of its latest update or later, and values it at marks
  // of the last 0.9 s. The height is no lower than the latest update that the client knows, or an earlier read of the
  // account. Outside a stall it is also no lower than any AccountOptions::resume_after, an earlier read of the markets,
  // and the client's at add_account() and at the end of synchronize(), for which a read may wait 1 s. A read fails
  // after 5 s unless a reply is arriving.
  virtual void read_account(const protocol::AccountId& account, protocol::AccountDetail detail,
                            std::function<void(Result<protocol::AccountSnapshot>)> on_read) = 0;
  void read_account(const protocol::AccountId& account,
                    std::function<void(Result<protocol::AccountSnapshot>)> on_read) {
    read_account(account, protocol::AccountDetail::with_open_orders, std::move(on_read));
  }
  // Without AccountView::open_orders: use it for balances and positions.
  void read_account_summary(const protocol::AccountId& account,
                            std::function<void(Result<protocol::AccountSnapshot>)> on_read) {
    read_account(account, protocol::AccountDetail::summary, std::move(on_read));
  }
  // As read_account() with the open orders, but it does not wait for a heartbeat from after add_account() or
  // synchronize(). So a faulty validator can hide an update that is never delivered. The account's next update shows
  // that: its `previous_height` is then above the snapshot's height.
  virtual void read_last_heartbeat(const protocol::AccountId& account,
                                   std::function<void(Result<protocol::AccountSnapshot>)> on_read) = 0;
  // One validator proves them. The height is no lower than an earlier read's, nor outside a stall than the client's.
  virtual void read_markets(std::function<void(Result<protocol::MarketsSnapshot>)> on_read) = 0;
  // Starts the calls of Listener::on_markets().
  virtual void subscribe_to_markets() = 0;

  virtual ClientStatus get_status() const = 0;
  // Whether orders go straight to the leaders, with every account logged in at each validator that can be reached.
  virtual bool is_direct_path_ready() const = 0;
  virtual size_t get_unresolved_count() const = 0;
  // True from a new connection, a logout or a gap until the updates that the account missed have been delivered.
  virtual bool is_fetching_updates(const protocol::AccountId& account) const = 0;
  // Every update of the account up to this height has been delivered: the value for AccountOptions::resume_after.
  virtual std::optional<protocol::Height> get_delivered_height(const protocol::AccountId& account) const = 0;
};

// May be called from any thread. The client starts connecting in the loop's next task.
[[nodiscard]] Result<std::shared_ptr<Client>> start_client(ClientOptions options, Environment environment);

}  // namespace tuvalo::client
