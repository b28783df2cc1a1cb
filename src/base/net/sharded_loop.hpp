// A Loop whose accepted connections are spread over several threads. Its tasks and callbacks still run one at a time,
// under one lock, so its user needs no other. System calls and TLS, which cost more, run outside that lock.
//
// A connection's callbacks run on the thread that read its socket, and so does whatever they post. Tasks keep their
// order only among those that one thread posts.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "net/runtime.hpp"

namespace tuvalo::net {

class ShardedLoop final : public Loop, private Network {
 public:
  // The first of `loops` takes listeners and other threads' tasks. It takes no accepted connection unless it is the
  // only one, so those tasks never queue behind sockets.
  explicit ShardedLoop(const std::vector<Loop*>& loops);

  void post(Task task) override;
  void post_after(Duration delay, Task task) override;
  Network& get_network() override { return *this; }
  size_t get_shard_index() const override;
  void run_unlocked(const Task& task) override;
  void yield_lock() override;

 private:
  class ShardedConnection;
  struct Shard {
    Loop& loop;
    std::vector<Task> operations;  // on its connections, from other threads
  };

  Result<std::unique_ptr<Listener>> listen(ListenOptions options, AcceptHandler on_accept) override;
  void connect(ConnectOptions options, ConnectHandler on_connect) override;
  void adopt(ConnectionPtr connection, AcceptHandler on_adopted) override;

  void acquire_lock();
  template <class Function>
  void run_locked(size_t shard_index, const Function& function);
  bool can_operate_now(size_t shard_index) const;
  // Runs `operation` on the shard's thread, after every earlier one.
  void run_operation(size_t shard_index, Task operation);

  std::mutex mutex_;
  std::atomic<uint32_t> waiter_count_ = 0;
  std::atomic<uint32_t> finished_wait_count_ = 0;
  std::deque<Shard> shards_;
  size_t accepted_count_ = 0;  // used on the first loop
};

}  // namespace tuvalo::net
