// Fills in the heights below the checkpoint at which an observer began to follow the chain: from archives, and from
// upstreams where no archive has a height. Its functions block. Not thread-safe.
#pragma once

#include "api/api_client.hpp"
#include "observer/archive.hpp"
#include "segments/segment_reader.hpp"

namespace tuvalo::observer {

class EarlyHistory {
 public:
  // `archive` and `pool` outlive this object.
  EarlyHistory(protocol::CommitteePtr genesis_committee, Archive& archive,
               std::vector<segments::SegmentArchive> segment_archives, std::vector<api::ApiClient> upstreams,
               WorkerPool& pool);

  // Stores the next heights of one segment or one reply. Returns false if none is missing, or if neither an archive nor
  // the next upstream has the next one.
  [[nodiscard]] StorageResult<bool> store_next_results();

 private:
  Result<std::vector<api::PublishedResult>> fetch_verified_results(api::ApiClient& upstream, protocol::Height first);
  std::vector<api::PublishedResult> fetch_from_next_upstream(protocol::Height first);

  const protocol::CommitteePtr genesis_committee_;
  Archive& archive_;
  WorkerPool& pool_;
  segments::SegmentReader reader_;
  std::vector<api::ApiClient> upstreams_;
  std::vector<std::string> last_errors_;  // by upstream, so that a repeated error is logged once
  size_t upstream_index_ = 0;
};

}  // namespace tuvalo::observer
