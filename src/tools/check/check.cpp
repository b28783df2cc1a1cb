#include "check/check.hpp"

#include "check/cluster_check.hpp"
#include "devnet/devnet.hpp"

namespace tuvalo::check {

Result<> run_check(const Options& options, std::ostream& output) {
  const devnet::Devnet devnet = TUVALO_TRY(devnet::open_devnet(options.devnet_directory));
  CheckInputs inputs{.genesis = devnet.genesis, .header = devnet.header, .is_strict = options.is_strict};
  for (const devnet::Node& node : devnet.nodes) {
    if (!node.http_url.empty()) inputs.nodes.push_back(make_http_reader(node.get_name(), node.http_url));
  }
  for (const std::filesystem::path& path : options.history_paths) {
    inputs.histories.push_back(TUVALO_TRY(load::HistoryReader::open(path)));
    if (inputs.histories.back().get_summary().chain_id != devnet.genesis.compute_chain_id()) {
      return make_error("the history {} is of another chain than the devnet in {}", path.string(),
                        devnet.directory.string());
    }
  }
  return check_cluster(std::move(inputs), output);
}

}  // namespace tuvalo::check
