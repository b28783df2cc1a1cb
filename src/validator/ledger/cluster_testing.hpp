// Real ledgers on a virtual clock, network and disk, under a scripted consensus that finalizes a TradingChain. Every
// result that a ledger reports as certified is compared with the chain's, and no validator may sign two roots.
#pragma once

#include <deque>
#include <set>

#include "ledger/chain_testing.hpp"
#include "ledger/ledger.hpp"
#include "storage/memory_file_system.hpp"

namespace tuvalo::ledger {

class TestCluster;

// Runs its tasks on another runner, `delay` later.
class DelayedRunner final : public TaskRunner {
 public:
  explicit DelayedRunner(TaskRunner& target) : target_(target) {}

  void post(Task task) override { post_after({}, std::move(task)); }
  void post_after(Duration extra_delay, Task task) override {
    ++task_count;
    target_.post_after(delay + extra_delay, [this, task = std::move(task)] {
      is_running_task = true;
      task();
      is_running_task = false;
    });
    if (on_next_post) std::exchange(on_next_post, nullptr)();
  }

  Duration delay = 100us;
  Task on_next_post;  // runs before post() returns, as if the posting thread were preempted
  size_t task_count = 0;
  bool is_running_task = false;

 private:
  TaskRunner& target_;
};

class TestValidator final : Host, TaskRunner, WorkerPool {
 public:
  TestValidator(TestCluster& cluster, protocol::ValidatorIndex index);

  void start();
  void kill();
  bool is_running() const { return ledger != nullptr; }
  // What consensus does with a new block: store it, vote for it, and finalize it.
  void receive_block(const protocol::FullBlock& block);
  const LedgerCounters& get_counters() const { return ledger->get_counters(); }
  // Whether it is caught up and can read the chain's newest height.
  bool is_current() const;
  bool has_all_history() const;

  const TradingChain* chain;  // the branch that this validator is expected to follow
  bool has_consensus = true;  // whether it receives the cluster's new blocks
  LedgerOptions options;
  std::unique_ptr<storage::MemoryFileSystem> disk = std::make_unique<storage::MemoryFileSystem>();
  std::unique_ptr<Ledger> ledger;
  protocol::BlockPtr finalized_block;  // as in the safety record, it survives a restart
  protocol::Epoch first_key_epoch;
  std::optional<protocol::Height> wrong_verdict_height;
  DelayedRunner execution_runner{*this};
  DelayedRunner replica_runner{*this};
  DelayedRunner archive_runner{*this};
  DelayedRunner log_runner{*this};  // a block becomes final after its sync
  // From a block's proposal until speculation can see its verdicts. By default it never can.
  Duration verdict_delay = 1h;
  // Called before each parallel step, such as those of opening and settling a block.
  Task on_parallel_step;
  // Returns the block that is proposed to this validator before the given one is finalized. By default, that one.
  std::function<protocol::FullBlock(protocol::FullBlock)> make_proposal;

  // Since the last start.
  protocol::Height quorum_height;
  protocol::Epoch newest_epoch;
  size_t sent_vote_count = 0;
  std::optional<Error> fatal_error;
  std::vector<protocol::Equivocation<protocol::ResultStatement>> equivocations;

 private:
  void post(Task task) override { post_after(100us, std::move(task)); }
  void post_after(Duration delay, Task task) override;
  size_t get_thread_count() const override { return 1; }
  void run_parallel(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body) override {
    if (on_parallel_step) on_parallel_step();
    InlinePool().run_parallel(count, grain, body);
  }

  void send_message(protocol::ValidatorIndex peer, catch_up::Message message) override;
  void broadcast_message(catch_up::Message message) override;
  std::optional<protocol::FullBlock> collect_block(const protocol::LaneTips& parent_tips,
                                                   const protocol::BlockPtr& block, bool may_fetch) override;
  const protocol::Verdict* find_verdict(const protocol::Batch& batch) override;
  void on_state_loaded(const LoadedState& state) override;
  void on_executed(const protocol::BlockPtr& block, const execution::BlockResultPtr& result) override;
  void on_certified(const execution::BlockResultPtr& result, const execution::StateProofsPtr& state_proofs,
                    const protocol::ResultCertificate& certificate) override;
  void on_quorum_certified(const protocol::ResultCertificate& certificate) override;
  void on_committee(const protocol::CommitteePtr& committee, const protocol::EpochProof& proof) override;
  void on_equivocation(const protocol::Equivocation<protocol::ResultStatement>& evidence) override;
  void on_fatal_error(const Error& error) override;
  void tick();
  void publish_keys();

  TestCluster& cluster_;
  protocol::ValidatorIndex index_;
  protocol::SignatureChecker checker_;
  Instant proposed_at_{};
  uint64_t start_count_ = 0;
  std::set<protocol::Hash> held_batches_;
  std::optional<protocol::Height> executed_height_;
  std::map<protocol::Height, protocol::Hash> signed_roots_;
};

class TestCluster final : public Clock {
 public:
  explicit TestCluster(uint64_t epoch_blocks = 100,
                       protocol::ProtocolVersion version = protocol::latest_protocol_version);

  Instant get_now() const override { return now_; }
  uint64_t get_wall_time_ms() const override { return now_.time_since_epoch() / 1ms; }
  void schedule(Duration delay, Task task) { tasks_.emplace(now_ + delay, std::move(task)); }

  // Returns false if `is_done` is still false after `timeout` of virtual time.
  [[nodiscard]] bool run_until(const std::function<bool()>& is_done, Duration timeout = 30s);
  void run_for(Duration duration);
  void run_to_height(uint64_t height);
  void add_block(size_t extra_order_count = 0);

  TradingChain chain;
  std::deque<TestValidator> validators;
  bool is_halted = false;
  // Sees each message and may change it. Returns its delay, or nothing to lose it.
  std::function<std::optional<Duration>(protocol::ValidatorIndex sender, protocol::ValidatorIndex recipient,
                                        catch_up::Message&)>
      filter_message;

 private:
  void tick();

  Instant now_{1'000s};
  std::multimap<Instant, Task> tasks_;
};

}  // namespace tuvalo::ledger
