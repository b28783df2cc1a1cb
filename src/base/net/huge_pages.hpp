// Huge pages for the threads that hold the exchange's state, whose time is mostly misses of the TLB and the caches.
#pragma once

namespace tuvalo::net {

// The calling thread's later allocations come from an arena of its own, which asks for transparent huge pages. Other
// threads keep small pages, because a fault of a huge page can wait for compaction (journal/decisions/huge-pages.md).
// Returns false, and changes nothing, unless the program's allocator is jemalloc.
bool enable_huge_pages();

}  // namespace tuvalo::net
