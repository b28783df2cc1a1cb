// This program is linked with --wrap=clock_gettime, which lets a test act as a suspension of the host.
#include <gtest/gtest.h>

#include <atomic>
#include <ctime>

#include "net/system_runtime.hpp"

namespace tuvalo::net {
namespace {

std::atomic<time_t> suspended_seconds = 0;

TEST(SystemClock, IncludesTheTimeForWhichTheHostWasSuspended) {
  SystemRuntime runtime;
  const Instant start_time = runtime.get_clock().get_now();
  suspended_seconds += 3'600;
  EXPECT_GE(runtime.get_clock().get_now() - start_time, 1h);
}

}  // namespace

int read_real_clock(clockid_t clock, timespec* time) asm("__real_clock_gettime");
int read_suspended_clock(clockid_t clock, timespec* time) asm("__wrap_clock_gettime");

int read_suspended_clock(clockid_t clock, timespec* time) {
  const int status = read_real_clock(clock, time);
  if (clock == CLOCK_BOOTTIME) time->tv_sec += suspended_seconds;
  return status;
}

}  // namespace tuvalo::net
