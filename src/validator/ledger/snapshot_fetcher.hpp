// Binds a SnapshotDownload to the snapshot store. Chunks are hashed and written on the snapshot runner.
#pragma once

#include "catch_up/snapshot_download.hpp"
#include "ledger/snapshotter.hpp"

namespace tuvalo::ledger {

class SnapshotFetcher {
 public:
  // `on_stored` is called when a download has become a complete snapshot in the store.
  SnapshotFetcher(Context& context, std::function<void(const catch_up::SnapshotOffer&)> on_stored)
      : context_(context), on_stored_(std::move(on_stored)) {}

  bool is_active() const { return download_ != nullptr; }
  // Requires !is_active(). Chunks that an interrupted download of the same snapshot stored are kept.
  void start(const catch_up::SnapshotOffer& offer);
  // Abandons the download once `executed_height` reaches it, or once honest peers may no longer serve it.
  void on_tick(std::optional<protocol::Height> executed_height);
  void on_manifest(protocol::ValidatorIndex peer, const catch_up::ManifestReply& reply);
  void on_chunk(protocol::ValidatorIndex peer, catch_up::ChunkReply reply);

 private:
  // Returns the indexes of the chunks that are already stored and valid.
  std::vector<uint32_t> prepare_store(const catch_up::SnapshotManifest& manifest) const;
  void advance();

  Context& context_;
  std::function<void(const catch_up::SnapshotOffer&)> on_stored_;
  std::shared_ptr<catch_up::SnapshotDownload> download_;
  bool is_committing_ = false;
};

}  // namespace tuvalo::ledger
