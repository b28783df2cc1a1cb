// The nodes of a cluster as one thread reads them.
#pragma once

#include "check/node_reader.hpp"

namespace tuvalo::check {

struct Node {
  std::unique_ptr<NodeReader> reader;
  Result<NodeStatus> status;  // An error once the node has failed to answer.

  bool has_reached(protocol::Height height) const { return status && status->height >= height; }
};

template <class Item>
struct Served {
  Item item;
  std::string node_name;
};

// Each read asks the node that served the last item of its kind, then the others, and returns nothing if none serves
// `height`. It may fetch ahead up to `last_height`.
class NodeGroup {
 public:
  // Uses connections of its own, and asks node `first_index % nodes.size()` first.
  NodeGroup(std::span<const Node> nodes, size_t first_index);

  std::optional<Served<api::PublishedResult>> read_result(protocol::Height height, protocol::Height last_height);
  std::optional<Served<protocol::FullBlock>> read_full_block(protocol::Height height, protocol::Height last_height);

  // Sets the status of each of the constructor's `nodes` that failed to answer this group.
  void copy_failures(std::span<Node> nodes) const;

 private:
  template <class Item>
  using Read = Result<std::optional<Item>> (NodeReader::*)(protocol::Height, protocol::Height);
  template <class Item>
  std::optional<Served<Item>> read_from_any(protocol::Height height, protocol::Height last_height, size_t& source_index,
                                            Read<Item> read);

  std::vector<Node> nodes_;
  size_t result_source_;
  size_t body_source_;
};

}  // namespace tuvalo::check
