// A library for LD_PRELOAD that adds TUVALO_CLOCK_OFFSET_SECONDS to the wall clock of a process. The nodes of a devnet
// then pass a full hour, at which funding settles, when the test chooses. Monotonic clocks are unchanged.
#include <dlfcn.h>

#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto read_clock = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = read_clock(clock, time);
  if (result != 0 || clock != CLOCK_REALTIME) return result;
  static const char* const offset_text = std::getenv("TUVALO_CLOCK_OFFSET_SECONDS");
  if (offset_text != nullptr) time->tv_sec += std::strtol(offset_text, nullptr, 10);
  return 0;
}
