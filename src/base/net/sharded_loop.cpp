#include "net/sharded_loop.hpp"

#include <thread>
#include <utility>

namespace tuvalo::net {
namespace {

struct LockHolder {
  const ShardedLoop* loop = nullptr;
  size_t shard_index = 0;
};
thread_local LockHolder lock_holder;

// The lock is mostly held for a few microseconds, and waking a thread takes tens.
void lock_after_spinning(std::mutex& mutex) {
  constexpr int spin_count = 500;
  for (int count = 0; count < spin_count; ++count) {
    if (mutex.try_lock()) return;
    __builtin_ia32_pause();
  }
  mutex.lock();
}

}  // namespace

void ShardedLoop::acquire_lock() {
  if (mutex_.try_lock()) return;
  ++waiter_count_;
  lock_after_spinning(mutex_);
  --waiter_count_;
  ++finished_wait_count_;
}

template <class Function>
void ShardedLoop::run_locked(size_t shard_index, const Function& function) {
  acquire_lock();
  const std::lock_guard lock(mutex_, std::adopt_lock);
  lock_holder = {this, shard_index};
  function();
  lock_holder = {};
}

class ShardedLoop::ShardedConnection final : public Connection {
 public:
  ShardedConnection(ShardedLoop& loop, size_t shard_index, ConnectionPtr inner)
      : loop_(loop), shard_index_(shard_index), state_(std::make_shared<State>()) {
    state_->inner = std::move(inner);
  }
  ~ShardedConnection() override { close(); }

  void start(ConnectionHandlers handlers) override {
    const auto wrap_handler = [this](auto handler) {
      return [&loop = loop_, index = shard_index_, weak = std::weak_ptr(state_), handler](const auto& argument) {
        loop.run_locked(index, [&] {
          if (const auto state = weak.lock(); state && !state->is_closed) handler(argument);
        });
      };
    };
    const ConnectionHandlers wrapped{wrap_handler(std::move(handlers.on_frame)),
                                     wrap_handler(std::move(handlers.on_close))};
    operate([wrapped](Connection& inner) { inner.start(wrapped); });
  }

  void send(SharedFrame frame) override {
    operate([frame = std::move(frame)](Connection& inner) { inner.send(frame); });
  }
  void send(ByteView frame) override {
    if (!loop_.can_operate_now(shard_index_)) return send(std::make_shared<const Bytes>(frame.begin(), frame.end()));
    operate([frame](Connection& inner) { inner.send(frame); });
  }
  // From another thread, the value is that after the previous call of any function.
  size_t get_queued_bytes() const override {
    if (state_->queued_bytes > 0) operate([](Connection& /*inner*/) {});
    return state_->queued_bytes;
  }
  void set_limits(const ConnectionLimits& limits) override {
    operate([limits](Connection& inner) { inner.set_limits(limits); });
  }
  // It takes effect at once only inside this connection's own callback.
  void pause_reading() override { operate(&Connection::pause_reading); }
  void resume_reading() override { operate(&Connection::resume_reading); }
  void close() override {
    if (!std::exchange(state_->is_closed, true)) operate(&Connection::close);
  }

  const std::optional<TlsCertificate>& get_peer_certificate() const override {
    return state_->inner->get_peer_certificate();
  }
  const ChannelBinding& get_channel_binding() const override { return state_->inner->get_channel_binding(); }
  const Address& get_remote_address() const override { return state_->inner->get_remote_address(); }

 private:
  struct State {
    ConnectionPtr inner;
    std::atomic<size_t> queued_bytes = 0;
    bool is_closed = false;
  };

  template <class Operation>
  void operate(Operation operation) const {
    loop_.run_operation(shard_index_, [state = state_, operation = std::move(operation)] {
      std::invoke(operation, *state->inner);
      state->queued_bytes = state->inner->get_queued_bytes();
    });
  }

  ShardedLoop& loop_;
  size_t shard_index_;
  std::shared_ptr<State> state_;
};

ShardedLoop::ShardedLoop(const std::vector<Loop*>& loops) {
  for (Loop* loop : loops) shards_.push_back({*loop});
}

size_t ShardedLoop::get_shard_index() const { return lock_holder.loop == this ? lock_holder.shard_index : 0; }

void ShardedLoop::post(Task task) {
  const size_t index = get_shard_index();
  shards_[index].loop.post([this, index, task = std::move(task)] { run_locked(index, task); });
}

void ShardedLoop::post_after(Duration delay, Task task) {
  const size_t index = get_shard_index();
  shards_[index].loop.post_after(delay, [this, index, task = std::move(task)] { run_locked(index, task); });
}

void ShardedLoop::run_unlocked(const Task& task) {
  if (lock_holder.loop != this) return task();
  mutex_.unlock();
  task();
  acquire_lock();
}

// The mutex is not fair, so this thread would take it again before a waiter has woken.
void ShardedLoop::yield_lock() {
  if (waiter_count_ == 0) return;
  run_unlocked([this, count = finished_wait_count_.load()] {
    while (finished_wait_count_ == count && waiter_count_ > 0) std::this_thread::yield();
  });
}

bool ShardedLoop::can_operate_now(size_t shard_index) const {
  return shards_.size() == 1 || (lock_holder.loop == this && lock_holder.shard_index == shard_index);
}

void ShardedLoop::run_operation(size_t shard_index, Task operation) {
  Shard& shard = shards_[shard_index];
  if (can_operate_now(shard_index)) {
    for (const Task& earlier : std::exchange(shard.operations, {})) earlier();
    return operation();
  }
  shard.operations.push_back(std::move(operation));
  if (shard.operations.size() > 1) return;
  shard.loop.post([this, &shard, shard_index] {
    std::vector<Task> operations;
    run_locked(shard_index, [&] { operations.swap(shard.operations); });
    for (const Task& queued : operations) queued();
  });
}

Result<std::unique_ptr<Listener>> ShardedLoop::listen(ListenOptions options, AcceptHandler on_accept) {
  return shards_.front().loop.get_network().listen(
      std::move(options),
      [this, on_accept = std::move(on_accept)](ConnectionPtr connection) { adopt(std::move(connection), on_accept); });
}

void ShardedLoop::adopt(ConnectionPtr connection, AcceptHandler on_adopted) {
  const size_t index = shards_.size() == 1 ? 0 : 1 + accepted_count_++ % (shards_.size() - 1);
  auto deliver = [this, index, on_adopted = std::move(on_adopted)](const ConnectionPtr& adopted) {
    run_locked(index, [&] { on_adopted(std::make_shared<ShardedConnection>(*this, index, adopted)); });
  };
  if (index == 0) return deliver(connection);
  shards_[index].loop.get_network().adopt(std::move(connection), std::move(deliver));
}

void ShardedLoop::connect(ConnectOptions options, ConnectHandler on_connect) {
  const size_t index = get_shard_index();
  const auto wrap = [this, index](ConnectionPtr inner) -> ConnectionPtr {
    return std::make_shared<ShardedConnection>(*this, index, std::move(inner));
  };
  shards_[index].loop.get_network().connect(
      std::move(options), [this, index, wrap, on_connect = std::move(on_connect)](Result<ConnectionPtr> connection) {
        run_locked(index, [&] { on_connect(std::move(connection).map(wrap)); });
      });
}

}  // namespace tuvalo::net
