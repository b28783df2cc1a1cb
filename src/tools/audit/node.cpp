#include "audit/node.hpp"

#include <boost/json.hpp>

namespace tuvalo::audit {

NodeStatus Node::read_status() const {
  const auto request_time = std::chrono::system_clock::now().time_since_epoch();
  const std::string body = fetch("/v1/status").value_or("");
  try {
    const boost::json::value status = boost::json::parse(body);
    return {std::string(status.at("state").as_string()), status.at("finalized_height").to_number<Height>(),
            status.at("age_ms").to_number<uint64_t>(),
            static_cast<uint64_t>(request_time / std::chrono::milliseconds(1))};
  } catch (const std::exception& error) {
    throw NodeError(fmt::format("malformed status: {}", error.what()));
  }
}

}  // namespace tuvalo::audit
