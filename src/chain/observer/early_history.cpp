#include "observer/early_history.hpp"

#include <spdlog/spdlog.h>

namespace tuvalo::observer {

StorageResult<bool> store_early_results(Archive& archive, segments::SegmentReader& reader) {
  const std::optional<protocol::Height> height = archive.get_next_early_height();
  if (!height) return false;
  const auto results = TUVALO_TRY(reader.read_results(*height));
  for (const api::PublishedResult& result : results) {
    TUVALO_TRY(archive.append_early_result({result, api::build_output_tree(result.outputs)}));
    if (archive.get_next_early_height()) continue;
    spdlog::info("the archives have supplied all heights up to {}", result.block->height);
    break;
  }
  return !results.empty();
}

}  // namespace tuvalo::observer
