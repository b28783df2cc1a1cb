#include "net/system_runtime.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <boost/asio/signal_set.hpp>
#include <ctime>
#include <fstream>

#include "net/asio_helpers.hpp"
#include "net/event_loop.hpp"
#include "net/resolver.hpp"
#include "net/system_clock.hpp"
#include "net/thread_pool.hpp"

namespace tuvalo::net {
namespace {

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

struct SystemRuntime::State {
  SystemClock clock;
  std::mutex mutex;
  WorkerPool* handshake_pool = nullptr;
  Resolver resolver;
  std::vector<std::unique_ptr<EventLoop>> loops;
  std::vector<std::unique_ptr<ThreadPool>> pools;
};

SystemRuntime::SystemRuntime() : state_(std::make_unique<State>()) {
  raise_open_file_limit();
  state_->handshake_pool =
      &create_pool("tls", std::clamp<size_t>(get_available_core_count() / 4, 1, 4), Priority::normal);
}

// A task may own an object of another loop, so every task is destroyed before any loop is.
SystemRuntime::~SystemRuntime() {
  stop();
  state_->resolver.cancel_requests();
  for (const auto& pool : state_->pools) pool->discard_tasks();
  for (const auto& loop : state_->loops) loop->discard_tasks();
}

const Clock& SystemRuntime::get_clock() const { return state_->clock; }

Loop& SystemRuntime::create_loop(std::string_view name, Priority priority) {
  const std::lock_guard lock(state_->mutex);
  return *state_->loops.emplace_back(
      std::make_unique<EventLoop>(name, priority, *state_->handshake_pool, state_->resolver));
}

WorkerPool& SystemRuntime::create_pool(std::string_view name, size_t thread_count, Priority priority) {
  const std::lock_guard lock(state_->mutex);
  return *state_->pools.emplace_back(std::make_unique<ThreadPool>(name, thread_count, priority));
}

void SystemRuntime::stop() {
  const std::lock_guard lock(state_->mutex);
  for (const auto& loop : state_->loops) loop->request_stop();
  for (const auto& pool : state_->pools) pool->request_stop();
  for (const auto& pool : state_->pools) pool->join();
  for (const auto& loop : state_->loops) loop->join();
}

// The context is stopped once shutdown has been asked for.
struct ShutdownSignal::State {
  asio::io_context context;
  asio::signal_set signals{context, SIGINT, SIGTERM};
};

ShutdownSignal::ShutdownSignal() : state_(std::make_unique<State>()) {
  state_->signals.async_wait([this](ErrorCode, int) { request_shutdown(); });
}

ShutdownSignal::~ShutdownSignal() = default;

void ShutdownSignal::wait() { state_->context.run(); }

bool ShutdownSignal::wait_for(Duration timeout) {
  state_->context.poll();
  state_->context.run_for(timeout);
  return state_->context.stopped();
}

void ShutdownSignal::request_shutdown() { state_->context.stop(); }

ShutdownWatcher::ShutdownWatcher(Task on_signal)
    : thread_([this, on_signal = std::move(on_signal)](const std::stop_token& destruction) {
        signal_.wait();
        if (!destruction.stop_requested()) on_signal();
      }) {}

ShutdownWatcher::~ShutdownWatcher() {
  thread_.request_stop();
  signal_.request_shutdown();
}

size_t get_available_core_count() {
  cpu_set_t cores;
  size_t count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  // The file holds "max" in place of the quota if there is none.
  size_t quota_us = 0;
  size_t period_us = 0;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota_us >> period_us && period_us > 0) {
    count = std::min(count, (quota_us + period_us - 1) / period_us);
  }
  return std::max<size_t>(count, 1);
}

}  // namespace tuvalo::net
