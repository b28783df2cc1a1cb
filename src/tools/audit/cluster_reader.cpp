#include "audit/cluster_reader.hpp"

#include <algorithm>
#include <ranges>
#include <thread>

#include "audit/parallel.hpp"

namespace tuvalo::audit {
namespace {

constexpr uint64_t max_range_count = 1024;

ChainEntry make_entry(const PublishedResult& result) {
  return {result.certificate.header.block_hash, recompute_hash(result.certificate.header), result.block.time_ms};
}

// Returns the parameter `batches` of /v1/raw/witnesses, which is empty if no batch lacks its witnesses.
std::string format_lacking_batches(const FullBlock& bodies, Height height) {
  std::string text;
  for (size_t first = 0, item_count = 0; first < bodies.batches.size() && item_count < 128; first += 64) {
    uint64_t mask = 0;
    for (size_t index = first; index < std::min(first + 64, bodies.batches.size()); ++index) {
      const crypto::SealedOrders& orders = bodies.batches[index].batch->body.orders;
      if (orders.witnesses.size() != orders.entries.entries.size()) mask |= uint64_t{1} << (index - first);
    }
    if (mask != 0) text += fmt::format("{}{}.{}.{:x}", item_count++ > 0 ? "," : "", height, first, mask);
  }
  return text;
}

// Returns whether a batch names these witnesses.
bool attach_witnesses(FullBlock& bodies, const std::vector<crypto::SealedWitness>& witnesses) {
  const Hash hash = compute_tagged_hash("tuvalo/batch-witnesses", view_element_bytes(witnesses));
  bool is_named = false;
  for (auto& [batch, verdict] : bodies.batches) {
    if (batch->header.body.witness_hash != hash) continue;
    auto completed = std::make_shared<Batch>(*batch);
    completed->body.orders.witnesses = witnesses;
    batch = std::move(completed);
    is_named = true;
  }
  return is_named;
}

}  // namespace

ClusterReader::ClusterReader(const std::vector<Node>& nodes, const Hash& chain_id, Height saved_height,
                             std::chrono::seconds catch_up_timeout, Findings& findings)
    : findings_(findings) {
  for (const Node& node : nodes) views_.emplace_back().node = node;
  wait_for_nodes(saved_height, catch_up_timeout);
  read_validator_sets(chain_id);
  Block genesis_block{.version = protocol::first_protocol_version};
  genesis_block.parent.statement.block_hash = chain_id;
  chain_.push_back({recompute_hash(genesis_block), chain_id});
  run_parallel(views_.size(), views_.size(),
               [&](size_t index) { try_node(views_[index], [&] { find_first_body(views_[index]); }); });
}

void ClusterReader::survey_nodes() {
  run_parallel(views_.size(), views_.size(),
               [&](size_t index) { try_node(views_[index], [&] { survey_node(views_[index]); }); });
}

void ClusterReader::try_node(NodeView& view, const std::function<void()>& read) {
  try {
    if (!view.has_failed) read();
  } catch (const NodeError& error) {
    if (!view.has_failed.exchange(true))
      findings_.add_note(fmt::format("{} does not answer: {}", view.node.name, error.what()));
  }
}

// A node that does not answer is not waited for, unless none does.
void ClusterReader::wait_for_nodes(Height saved_height, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
    std::atomic<size_t> ready_count = 0;
    std::atomic<size_t> failure_count = 0;
    run_parallel(views_.size(), views_.size(), [&](size_t index) {
      try {
        if (views_[index].node.read_status().height >= saved_height) ++ready_count;
      } catch (const NodeError&) {
        ++failure_count;
      }
    });
    if (ready_count > 0 && ready_count + failure_count == views_.size()) break;
  }
  run_parallel(views_.size(), views_.size(), [&](size_t index) {
    try_node(views_[index], [&] { views_[index].status = views_[index].node.read_status(); });
  });
}

void ClusterReader::read_validator_sets(const Hash& chain_id) {
  for (NodeView& view : views_) {
    try_node(view, [&] {
      const std::string genesis = view.node.fetch("/v1/raw/genesis").value_or("");
      if (compute_tagged_hash("tuvalo/genesis", genesis) != chain_id) throw NodeError("it serves another chain");
      if (!validator_sets_) validator_sets_.emplace(genesis_ = decode_value<Genesis>(genesis));
      for (bool has_more = true; has_more;) {
        const auto proofs = view.node.read_range<EpochProof>("epochs", validator_sets_->get_epoch_count(), 256);
        has_more = !proofs.empty();
        for (const EpochProof& proof : proofs) {
          if (validator_sets_->add_epoch(proof)) continue;
          return findings_.add_violation(Promise::finality, "{} serves an invalid proof of epoch {}", view.node.name,
                                         proof.info.epoch);
        }
      }
    });
  }
  if (!validator_sets_) throw std::runtime_error("no node answers with the chain of the histories: start the devnet");
  findings_.add_count("epochs", validator_sets_->get_epoch_count());
}

void ClusterReader::survey_node(NodeView& view) {
  const Height last_height = view.status->height;
  for (view.entries.resize(1); view.entries.size() <= last_height;) {
    const uint64_t count = std::min(max_range_count, last_height + 1 - view.entries.size());
    const auto results = view.node.read_range<PublishedResult>("results", view.entries.size(), count, without_outputs);
    if (results.empty()) view.entries.emplace_back();
    for (const PublishedResult& result : results) {
      if (!matches_header(result, view.entries.size())) {
        findings_.add_violation(Promise::finality, "{} serves data for height {} that does not match its certificate",
                                view.node.name, view.entries.size());
      }
      view.entries.emplace_back(make_entry(result));
    }
  }
}

// Nodes prune the oldest bodies first. A gap from a snapshot can only make the result too high.
void ClusterReader::find_first_body(NodeView& view) {
  Height low = 1;
  Height high = view.status->height + 1;
  while (low < high) {
    const Height middle = low + (high - low) / 2;
    const auto blocks = view.node.read_range<FullBlock>("blocks", middle, 1);
    if (blocks.empty()) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  view.first_body_height = low;
}

Height ClusterReader::get_reported_height() const {
  Height height = 0;
  for (const NodeView& view : views_) height = std::max(height, view.status ? view.status->height : 0);
  return height;
}

bool ClusterReader::verify_result(const PublishedResult& result, Height height, const std::string& node_name) {
  if (!matches_header(result, height) || !has_certified_outputs(result) ||
      !validator_sets_->verify_result(result.certificate, 1)) {
    findings_.add_violation(Promise::finality, "{} serves block {} without a valid certificate", node_name, height);
    return false;
  }
  const QuorumCertificate& parent = result.block.parent;
  if (parent.statement.round.value > 0 &&
      (parent.statement.epoch != result.block.epoch || !validator_sets_->verify_quorum(parent))) {
    findings_.add_violation(Promise::safe_halt, "block {} extends a block without votes from a quorum", height);
  }
  return true;
}

std::optional<PublishedResult> ClusterReader::read_result(
    Height height, std::string_view suffix, const std::function<bool(const PublishedResult&, const Node&)>& is_valid) {
  std::optional<PublishedResult> result;
  // The first node rotates, so that every node's certificates and outputs are sampled.
  for (size_t offset = 0; offset < views_.size() && !result; ++offset) {
    NodeView& view = views_[(height / 8 + offset) % views_.size()];
    if (!view.status || height > view.status->height) continue;
    try_node(view, [&] {
      auto results = view.node.read_range<PublishedResult>("results", height, 1, suffix);
      if (!results.empty() && is_valid(results[0], view.node)) result = std::move(results[0]);
    });
  }
  return result;
}

std::optional<FullBlock> ClusterReader::read_bodies(const PublishedResult& result) {
  const Height height = result.get_height();
  const auto is_parent = [&](const PublishedResult& parent, const Node&) {
    return recompute_hash(parent.block) == result.block.parent.statement.block_hash;
  };
  std::optional<FullBlock> bodies;
  for (size_t offset = 0; offset < views_.size() && !bodies; ++offset) {
    NodeView& view = views_[(height / 8 + offset) % views_.size()];
    if (height < view.first_body_height) continue;
    try_node(view, [&] {
      auto blocks = view.node.read_range<FullBlock>("blocks", height, 1);
      const auto parent = blocks.empty() ? std::nullopt : read_result(height - 1, without_outputs, is_parent);
      if (!parent) return;
      if (has_certified_batches(blocks[0], result, parent->block.payload.lane_tips)) {
        bodies = std::move(blocks[0]);
      } else {
        findings_.add_violation(Promise::finality, "{} serves orders that are not those of block {}", view.node.name,
                                height);
      }
    });
  }
  if (bodies && !read_witnesses(*bodies, height)) {
    findings_.add_count("blocks_with_missing_witnesses", 1);
    bodies.reset();
  }
  return bodies;
}

// An observer may hold all witnesses, and is listed after the validators.
bool ClusterReader::read_witnesses(FullBlock& bodies, Height height) {
  std::string lacking = format_lacking_batches(bodies, height);
  for (NodeView& view : std::views::reverse(views_)) {
    if (lacking.empty()) break;
    try_node(view, [&] {
      for (const auto& witnesses :
           view.node.read_items<std::vector<crypto::SealedWitness>>("/v1/raw/witnesses?batches=" + lacking)) {
        if (attach_witnesses(bodies, witnesses)) continue;
        findings_.add_violation(Promise::finality, "{} serves witnesses that are not those of block {}", view.node.name,
                                height);
      }
    });
    lacking = format_lacking_batches(bodies, height);
  }
  return lacking.empty();
}

std::optional<CertifiedBlock> ClusterReader::read_block(Height height) {
  auto result = read_result(height, "", [&](const PublishedResult& candidate, const Node& node) {
    return verify_result(candidate, height, node.name);
  });
  if (!result) return std::nullopt;
  CertifiedBlock block{std::move(*result)};
  if (block.result.certificate.header.order_count == 0) return block;
  block.bodies = read_bodies(block.result);
  findings_.add_count(block.bodies ? "blocks_with_bodies" : "blocks_with_pruned_bodies", 1);
  return block;
}

void ClusterReader::append_block(const PublishedResult& result) {
  const Block& block = result.block;
  const ChainEntry& parent = chain_.back();
  // Only the first block of an epoch has a parent certificate without votes.
  const bool is_epoch_start = std::exchange(is_at_boundary_, block.payload.next_epoch.has_value());
  if (block.parent.statement.block_hash != parent.block_hash ||
      is_epoch_start != (block.parent.statement.round.value == 0) || block.time_ms < parent.time_ms) {
    findings_.add_violation(Promise::finality, "the certified block {} does not extend its predecessor", block.height);
  } else if (result.certificate.header.previous_root != parent.result_root) {
    findings_.add_violation(Promise::determinism, "the certified result {} does not extend its predecessor",
                            block.height);
  }
  chain_.push_back(make_entry(result));
}

std::vector<ReadRecord> ClusterReader::get_status_reads() const {
  std::vector<ReadRecord> reads;
  for (const NodeView& view : views_) {
    // A node that failed later may have been the only one to hold its last height.
    if (view.status && (!view.has_failed || view.status->height < chain_.size()))
      reads.push_back({view.node.name, *view.status});
  }
  return reads;
}

void ClusterReader::compare_nodes() {
  findings_.add_count("blocks", chain_.size() - 1);
  for (const NodeView& view : views_) {
    if (!view.status) continue;
    uint64_t missing_count = 0;
    for (Height height = 1; height < std::min(view.entries.size(), chain_.size()); ++height) {
      const std::optional<ChainEntry>& entry = view.entries[height];
      if (!entry) {
        ++missing_count;
      } else if (entry->block_hash != chain_[height].block_hash) {
        findings_.add_violation(Promise::finality, "fork: {} has another block at height {}", view.node.name, height);
      } else if (entry->result_root != chain_[height].result_root) {
        findings_.add_violation(Promise::determinism, "{} has another result at height {}", view.node.name, height);
      }
    }
    findings_.add_count("nodes_compared", 1);
    if (missing_count > 0 || !view.status->is_live()) {
      findings_.add_note(fmt::format("{} is {} at height {} and lacks {} earlier heights", view.node.name,
                                     view.status->state, view.status->height, missing_count));
    }
  }
}

}  // namespace tuvalo::audit
