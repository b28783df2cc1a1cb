// The options of the commands that talk to a running chain.
#pragma once

#include "cli/command.hpp"
#include "operator_tools/chain_session.hpp"
#include "wallet/external_address.hpp"

namespace tuvalo::cli {

inline constexpr int possible_effect_exit_code = 3;
inline constexpr std::string_view exit_code_help =
    "Exits with 1 if the request has no effect, and with 3 if it may have one: run `tuvalo stake show` before a retry.";

struct SessionOptions {
  std::string url;
  std::optional<protocol::ChainId> chain_id;
  uint32_t timeout_s = 60;

  Result<operator_tools::ChainSession> open_session() const {
    return operator_tools::ChainSession::open(url, chain_id, timeout_s * 1s);
  }
};

inline SessionOptions& add_session_options(Command& command) {
  auto& options = command.create_state<SessionOptions>();
  command.add_option("--url", options.url, "A validator's public HTTP address, such as http://HOST:PORT").require();
  command.add_option("--chain-id", "HEX", options.chain_id, parse_fixed_hex<32>, "Refuse a server of any other chain");
  command.add_option("--timeout", options.timeout_s, "Seconds to wait for the chain");
  return options;
}

// Reads a file that holds `magic` and then one value in the canonical encoding.
template <class T>
[[nodiscard]] Result<T> read_encoded_file(const std::filesystem::path& path, std::string_view magic = {}) {
  const auto bytes = storage::get_posix_file_system().read_file(path);
  if (!bytes) return make_error("{}", bytes.error().message);
  if (!to_text(*bytes).starts_with(magic)) return make_error("{} is another kind or version of file", path.string());
  auto value = decode<T>(ByteView(*bytes).subspan(magic.size()));
  if (!value) return make_error("{}: {}", path.string(), value.error().message);
  return value;
}

// Takes USD with up to six decimal places.
[[nodiscard]] Result<protocol::Money> parse_positive_usd(const std::string& text);
// The epoch whose validator set the proof's verifier holds.
const protocol::Epoch& add_trusted_epoch_option(Command& command);
// Writes the proof to a new file, and prints what it authorizes.
[[nodiscard]] Result<> save_withdrawal_proof(const std::filesystem::path& path, const protocol::WithdrawalProof& proof);

}  // namespace tuvalo::cli
