#include "check/node_group.hpp"

namespace tuvalo::check {

using protocol::Height;

NodeGroup::NodeGroup(std::span<const Node> nodes, size_t first_index)
    : result_source_(first_index % nodes.size()), body_source_(result_source_) {
  for (const Node& node : nodes) nodes_.push_back({node.reader->clone(), node.status});
}

template <class Item>
std::optional<Served<Item>> NodeGroup::read_from_any(Height height, Height last_height, size_t& source_index,
                                                     Read<Item> read) {
  for (size_t attempt = 0; attempt < nodes_.size(); ++attempt, source_index = (source_index + 1) % nodes_.size()) {
    Node& node = nodes_[source_index];
    if (!node.has_reached(height)) continue;
    auto item = (*node.reader.*read)(height, last_height);
    if (!item) node.status = tl::unexpected(item.error());
    if (item && *item) return Served<Item>{std::move(**item), node.reader->get_name()};
  }
  return {};
}

std::optional<Served<api::PublishedResult>> NodeGroup::read_result(Height height, Height last_height) {
  return read_from_any(height, last_height, result_source_, &NodeReader::read_result);
}

std::optional<Served<protocol::FullBlock>> NodeGroup::read_full_block(Height height, Height last_height) {
  return read_from_any(height, last_height, body_source_, &NodeReader::read_full_block);
}

void NodeGroup::copy_failures(std::span<Node> nodes) const {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (!nodes_[index].status) nodes[index].status = nodes_[index].status;
  }
}

}  // namespace tuvalo::check
