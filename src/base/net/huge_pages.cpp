#include "net/huge_pages.hpp"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

// Only the programs link jemalloc. In tests and in users of the SDK the address is null.
#pragma weak mallctl

namespace tuvalo::net {
namespace {

template <class T>
bool read_setting(const char* name, T& value, void* argument = nullptr, size_t argument_size = 0) {
  size_t size = sizeof(T);  // NOLINT(bugprone-sizeof-expression): one setting is a pointer
  return mallctl(name, static_cast<void*>(&value), &size, argument, argument_size) == 0;
}

// Null if jemalloc does not show them.
extent_hooks_t* get_default_hooks() {
  static extent_hooks_t* const hooks = [] {
    extent_hooks_t* value = nullptr;
    return read_setting("arena.0.extent_hooks", value) ? value : nullptr;
  }();
  return hooks;
}

void* allocate_extent(extent_hooks_t* /*hooks*/, void* address, size_t size, size_t alignment, bool* is_zero,
                      bool* is_committed, unsigned arena_index) {
  extent_hooks_t* defaults = get_default_hooks();
  void* extent = defaults->alloc(defaults, address, size, alignment, is_zero, is_committed, arena_index);
  // It fails where the kernel has no huge pages, and the extent then has small ones.
  if (extent != nullptr) madvise(extent, size, MADV_HUGEPAGE);
  return extent;
}

}  // namespace

bool enable_huge_pages() {
  if (&mallctl == nullptr || get_default_hooks() == nullptr) return false;
  static extent_hooks_t hooks = [] {
    extent_hooks_t value = *get_default_hooks();
    value.alloc = allocate_extent;
    return value;
  }();
  extent_hooks_t* hooks_address = &hooks;
  unsigned arena_index = 0;
  return read_setting("arenas.create", arena_index, static_cast<void*>(&hooks_address), sizeof(void*)) &&
         mallctl("thread.arena", nullptr, nullptr, &arena_index, sizeof arena_index) == 0;
}

}  // namespace tuvalo::net
