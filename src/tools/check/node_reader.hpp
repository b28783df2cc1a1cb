// One node's public endpoints. Nothing that a reader returns has been verified.
#pragma once

#include "api/messages.hpp"

namespace tuvalo::check {

struct NodeStatus {
  bool is_live = false;
  protocol::Height height;
  uint64_t age_ms = 0;
  uint64_t request_time_ms = 0;  // Unix time, on this host, before the request left.
};

// An error means that the node gave no usable answer; an empty value, that it does not hold the height. Ascending reads
// are the fastest. One thread at a time may use a reader.
class NodeReader {
 public:
  virtual ~NodeReader() = default;
  virtual const std::string& get_name() const = 0;
  // Another reader of the same node. Unlike the rest, this may be called while another thread uses the reader.
  virtual std::unique_ptr<NodeReader> clone() const = 0;
  [[nodiscard]] virtual Result<NodeStatus> read_status() = 0;
  // Both may fetch ahead up to `last_height`. A result comes without outputs.
  [[nodiscard]] virtual Result<std::optional<api::PublishedResult>> read_result(protocol::Height height,
                                                                                protocol::Height last_height) = 0;
  [[nodiscard]] virtual Result<std::optional<protocol::FullBlock>> read_full_block(protocol::Height height,
                                                                                   protocol::Height last_height) = 0;
};
using NodeReaders = std::vector<std::unique_ptr<NodeReader>>;

std::unique_ptr<NodeReader> make_http_reader(std::string name, const std::string& url);

}  // namespace tuvalo::check
