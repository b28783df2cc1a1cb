#include "devnet/host_list.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <sstream>

#include "net/address.hpp"

namespace tuvalo::devnet {
namespace {

Result<> add_host(HostList& hosts, const std::string& line) {
  std::istringstream words(boost::to_lower_copy(line.substr(0, line.find('#'))));
  std::string host;
  if (!(words >> host)) return {};
  const bool has_port = std::ranges::count(host, ':') == 1;
  if (has_port || !net::parse_address(net::to_string({host, 1}))) {
    return make_error("\"{}\" is not a host name or an IP address", host);
  }
  bool has_role = false;
  for (std::string role; words >> role; has_role = true) hosts[TUVALO_TRY(parse_role(role))].push_back(host);
  if (!has_role) hosts[Role::validator].push_back(host);
  return {};
}

}  // namespace

Result<HostList> read_host_list(const Path& path) {
  std::istringstream lines(TUVALO_TRY(launch::read_text_file(path)));
  HostList hosts;
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    const Result<> added = add_host(hosts, line);
    if (!added) return make_error("{}:{}: {}", path.string(), line_number, added.error().message);
  }
  if (!hosts.contains(Role::validator)) return make_error("{} lists no validator host", path.string());
  return hosts;
}

}  // namespace tuvalo::devnet
