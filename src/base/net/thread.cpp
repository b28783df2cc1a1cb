#include "net/thread.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace tuvalo::net {
namespace {

// The argument of sched_setattr(2), for which glibc 2.36 has no declaration.
struct SchedulerAttributes {
  uint32_t size = sizeof(SchedulerAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t real_time_priority = 0;
  uint64_t time_slice_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

// None of these settings needs a privilege. They affect only latency, so a sandbox that refuses them is no error.
void set_priority(Priority priority) {
  constexpr uint64_t shortest_time_slice_ns = 100'000;
  constexpr int block_critical_nice_increment = 2;
  constexpr int normal_nice_increment = 5;
  constexpr int max_nice = 19;
  SchedulerAttributes attributes{.nice = getpriority(PRIO_PROCESS, 0)};
  switch (priority) {
    case Priority::latency_critical:
      // Since Linux 6.12 a waking thread preempts one with a longer time slice. Older kernels ignore the field.
      attributes.time_slice_ns = shortest_time_slice_ns;
      break;
    case Priority::block_critical:
      attributes.time_slice_ns = shortest_time_slice_ns;
      attributes.nice += block_critical_nice_increment;
      break;
    case Priority::normal:
      attributes.nice += normal_nice_increment;
      break;
    case Priority::background:
      // Under SCHED_IDLE the kernel stacks busy threads on one core while others idle
      // (journal/decisions/thread-priorities.md).
      attributes.nice = max_nice;
      break;
  }
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

std::thread start_thread(std::string name, Priority priority, Task body) {
  constexpr size_t max_name_length = 15;
  name.resize(std::min(name.size(), max_name_length));
  return std::thread([name = std::move(name), priority, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name.c_str());
    set_priority(priority);
    body();
  });
}

}  // namespace tuvalo::net
