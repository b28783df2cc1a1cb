#include "sim/process.hpp"

#include "sim/endpoint.hpp"

namespace tuvalo::sim {

constexpr Duration wake_up_latency = 60us;

// Serves as a loop or as a pool of one thread.
class Process::Thread final : public net::Loop, public net::Network, public WorkerPool {
 public:
  Thread(Process& process, const Duration& max_latency)
      : queue(process.scheduler_, process.conditions_.paused_until, process.host_),
        process_(process),
        max_latency_(max_latency) {}

  void post(Task task) override {
    Scheduler& scheduler = process_.scheduler_;
    last_start_time_ = std::max(last_start_time_, scheduler.get_now() + scheduler.draw({}, max_latency_));
    queue.add(last_start_time_, std::move(task));
  }
  void post_after(Duration delay, Task task) override {
    queue.add(process_.scheduler_.get_now() + std::max(delay, 1us), std::move(task));
  }

  size_t get_thread_count() const override { return 1; }
  void run_parallel(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body) override {
    InlinePool().run_parallel(count, grain, body);
  }

  net::Network& get_network() override { return *this; }
  Result<std::unique_ptr<net::Listener>> listen(net::ListenOptions options, net::AcceptHandler on_accept) override {
    return process_.fabric_.listen({process_.host_, &queue}, std::move(options), std::move(on_accept));
  }
  void connect(net::ConnectOptions options, net::ConnectHandler on_connect) override {
    process_.fabric_.connect({process_.host_, &queue}, std::move(options), std::move(on_connect));
  }
  void adopt(net::ConnectionPtr connection, net::AcceptHandler on_adopted) override {
    dynamic_cast<Endpoint&>(*connection).set_queue(queue);
    post([=] { on_adopted(connection); });
  }

  TaskQueue queue;

 private:
  Process& process_;
  const Duration& max_latency_;
  Instant last_start_time_;
};

Process::Process(Scheduler& scheduler, Fabric& fabric, HostId host, const MachineConditions& conditions)
    : scheduler_(scheduler),
      fabric_(fabric),
      host_(host),
      conditions_(conditions),
      monotonic_offset_(scheduler.draw(10s, 1000h)),
      random_(scheduler.draw()) {}

Process::~Process() = default;

void Process::stop() {
  for (const auto& thread : threads_) thread->queue.stop();
}

void Process::release_tasks() {
  for (const auto& thread : threads_) thread->queue.clear();
}

Process::Thread& Process::create_thread(const Duration& max_latency) {
  return *threads_.emplace_back(std::make_unique<Thread>(*this, max_latency));
}

net::Loop& Process::create_loop(std::string_view name, net::Priority priority) {
  if (name == "safety" || name == "log" || name == "archive") return create_thread(conditions_.disk_latency);
  return create_thread(priority <= net::Priority::block_critical ? wake_up_latency : conditions_.compute_latency);
}

WorkerPool& Process::create_pool(std::string_view /*name*/, size_t /*thread_count*/, net::Priority /*priority*/) {
  return create_thread(conditions_.compute_latency);
}

uint64_t Process::get_wall_time_ms() const {
  return wall_clock_origin_ms + scheduler_.get_now().time_since_epoch() / 1ms + conditions_.clock_skew_ms;
}

}  // namespace tuvalo::sim
