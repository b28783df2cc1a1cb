#include "net/thread_pool.hpp"

#include <latch>

#include "net/thread.hpp"
#include "util/assert.hpp"

namespace tuvalo::net {
namespace {

// Workers share ownership, because one may start after run_parallel has returned. It then finds no range left and
// does not touch `body`.
struct ParallelJob {
  const std::function<void(size_t, size_t)>& body;
  size_t count;
  size_t grain;
  std::latch unfinished_ranges;
  std::atomic<size_t> next_index = 0;

  ParallelJob(const std::function<void(size_t, size_t)>& job_body, size_t job_count, size_t job_grain,
              size_t range_count)
      : body(job_body), count(job_count), grain(job_grain), unfinished_ranges(static_cast<ptrdiff_t>(range_count)) {}

  void run_ranges() {
    ptrdiff_t finished_count = 0;
    for (size_t begin = 0; (begin = next_index.fetch_add(grain, std::memory_order_relaxed)) < count; ++finished_count) {
      body(begin, std::min(count, begin + grain));
    }
    if (finished_count > 0) unfinished_ranges.count_down(finished_count);
  }
};

}  // namespace

ThreadPool::ThreadPool(std::string_view name, size_t thread_count, Priority priority) {
  TUVALO_ASSERT(thread_count > 0);
  sem_init(&task_count_, 0, 0);
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(start_thread(fmt::format("{}-{}", name, index), priority, [this] { run_worker(); }));
  }
}

ThreadPool::~ThreadPool() {
  request_stop();
  join();
  discard_tasks();
  sem_destroy(&task_count_);
}

void ThreadPool::post(Task task) {
  if (is_stopping_) return;
  queue_.push(std::move(task));
  sem_post(&task_count_);
}

void ThreadPool::run_parallel(size_t count, size_t grain, const std::function<void(size_t, size_t)>& body) {
  if (count == 0) return;
  grain = std::clamp<size_t>(grain, 1, count);
  const size_t range_count = (count + grain - 1) / grain;
  if (range_count == 1) return body(0, count);

  const auto job = std::make_shared<ParallelJob>(body, count, grain, range_count);
  for (size_t index = 0; index < std::min(range_count - 1, threads_.size()); ++index) {
    post([job] { job->run_ranges(); });
  }
  job->run_ranges();
  job->unfinished_ranges.wait();
}

void ThreadPool::request_stop() {
  is_stopping_ = true;
  for (size_t index = 0; index < threads_.size(); ++index) sem_post(&task_count_);
}

void ThreadPool::join() {
  for (std::thread& thread : threads_) {
    if (thread.joinable()) thread.join();
  }
}

void ThreadPool::run_worker() {
  while (true) {
    if (sem_wait(&task_count_) != 0) continue;  // Interrupted by a signal.
    if (is_stopping_) return;
    take_task()();
  }
}

Task ThreadPool::take_task() {
  const std::lock_guard lock(consumer_mutex_);
  queue_.collect();
  return queue_.pop();
}

}  // namespace tuvalo::net
