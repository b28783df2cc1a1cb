// Asio helpers shared by the frame network, which uses only its addresses and errors, and the HTTP server.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "net/address.hpp"

namespace tuvalo::net {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

// An io_context that can destroy its pending handlers before it is destroyed itself.
class IoContext : public asio::io_context {
 public:
  using asio::io_context::io_context;
  using asio::io_context::shutdown;
};

// After a failed accept, such as with no file descriptor left, retrying at once would spin.
inline constexpr std::chrono::milliseconds accept_retry_delay{50};

[[nodiscard]] Result<Tcp::acceptor> open_acceptor(asio::io_context& context, const Address& address,
                                                  bool is_port_shared);
// Blocks until the name lookup ends.
std::vector<Tcp::endpoint> resolve_address(const Address& address, ErrorCode& error);
Address to_address(const Tcp::endpoint& endpoint);

}  // namespace tuvalo::net
