// Verifies published results from an untrusted source.
#pragma once

#include "segments/segment.hpp"

namespace tuvalo::segments {

// Checks each result's certificate and contents, but not the links between results. `committees` are trusted.
[[nodiscard]] Result<> verify_results(std::span<const api::PublishedResult> results, const Committees& committees,
                                      WorkerPool& pool);

}  // namespace tuvalo::segments
