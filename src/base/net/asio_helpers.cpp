#include "net/asio_helpers.hpp"

namespace tuvalo::net {

Result<Tcp::acceptor> open_acceptor(asio::io_context& context, const Address& address, bool is_port_shared) {
  try {
    const Tcp::endpoint endpoint = *Tcp::resolver(context).resolve(address.host, std::to_string(address.port)).begin();
    Tcp::acceptor acceptor(context, endpoint.protocol());
    acceptor.set_option(Tcp::acceptor::reuse_address(true));
    acceptor.set_option(asio::detail::socket_option::boolean<SOL_SOCKET, SO_REUSEPORT>(is_port_shared));
    acceptor.bind(endpoint);
    acceptor.listen();
    return acceptor;
  } catch (const boost::system::system_error& error) {
    return make_error("cannot listen on {}: {}", to_string(address), error.code().message());
  }
}

std::vector<Tcp::endpoint> resolve_address(const Address& address, ErrorCode& error) {
  asio::io_context context;
  const auto results = Tcp::resolver(context).resolve(address.host, std::to_string(address.port), error);
  return {results.begin(), results.end()};
}

Address to_address(const Tcp::endpoint& endpoint) { return {endpoint.address().to_string(), endpoint.port()}; }

}  // namespace tuvalo::net
