// The commands that connect the chain to the outside: withdrawal proofs and the oracle feeder.
#include <iostream>
#include <ranges>

#include "cli/commands.hpp"
#include "cli/session_options.hpp"
#include "exchange/decimal.hpp"
#include "launch/genesis_file.hpp"
#include "operator_tools/oracle_feeder.hpp"
#include "operator_tools/proofs.hpp"

namespace tuvalo::cli {
namespace {

using namespace protocol;
using launch::Path;

constexpr std::string_view proof_file_magic = "tuvalo-withdrawal-proof-1\n";
constexpr std::string_view epoch_file_magic = "tuvalo-epoch-1\n";

void print_authorization(const WithdrawalProof& proof) {
  const WithdrawalAuthorization& authorization = proof.authorization;
  std::cout << fmt::format("id = \"{}\"\namount_usd = \"{}\"\ndestination = \"{}\"\nheight = {}\nepoch = {}\n",
                           to_hex(authorization.id), exchange::format_money(authorization.amount),
                           to_hex(authorization.destination), proof.get_publication_header().height,
                           proof.certificate.header.epoch);
}

void add_prove_command(Command& group) {
  Command& command =
      group.add_command("prove", "Save the quorum-signed proof of a withdrawal; an observer's URL works too");
  auto& authorization = command.create_state<WithdrawalAuthorization>();
  auto& height = command.create_state<uint64_t>();
  auto& last_height = command.create_state<uint64_t>();
  auto& output_path = command.create_state<Path>();
  command.add_option("--id", "HEX", authorization.id, parse_fixed_hex<sizeof(WithdrawalId)>, "The withdrawal's id")
      .require();
  command.add_option("--amount", "USD", authorization.amount, parse_positive_usd, "The amount").require();
  command
      .add_option("--destination", "HEX", authorization.destination, wallet::parse_external_address,
                  "The payee's address")
      .require();
  command.add_option("--height", height, "The height at which it executed").require();
  command.add_option("--last-height", last_height,
                     "If the height is not known exactly, the end of the range to search");
  command.add_option("--output", output_path, "The proof file to create").require();
  const Epoch& trusted_epoch = add_trusted_epoch_option(command);
  command.run = [&, &options = add_session_options(command)]() -> Result<> {
    if (height == 0) return make_error("--height is 0, expected at least 1");
    operator_tools::ChainSession session = TUVALO_TRY(options.open_session());
    return save_withdrawal_proof(output_path, TUVALO_TRY(operator_tools::build_withdrawal_proof(
                                                  session, authorization, Height(height),
                                                  Height(std::max(height, last_height)), trusted_epoch)));
  };
}

// Starts from the newest stored validator set up to the proof's epoch, and stores those that the proof adds.
Result<> verify_with_epoch_directory(const Path& directory, CommitteePtr trusted, const WithdrawalProof& proof) {
  const ChainId chain_id = trusted->get_chain_id();
  const auto get_path = [&](Epoch epoch) { return directory / to_hex(chain_id) / fmt::to_string(epoch); };
  // Sets are stored in ascending order without gaps.
  const auto epochs = std::views::iota(uint32_t{0}, proof.certificate.header.epoch.value);
  const auto has_successor = [&](uint32_t epoch) {
    std::error_code error;
    return exists(get_path(Epoch(epoch + 1)), error);
  };
  if (const Epoch known(std::ranges::partition_point(epochs, has_successor) - epochs.begin()); known > Epoch(0)) {
    EpochInfo info = TUVALO_TRY(read_encoded_file<EpochInfo>(get_path(known), epoch_file_magic));
    trusted = TUVALO_TRY(Committee::create(chain_id, std::move(info)));
  }
  TUVALO_TRY(verify_withdrawal_proof(trusted, proof));
  Epoch next_epoch = trusted->get_epoch() + 1;
  for (const EpochProof& step : proof.epoch_proofs) {
    // Verification skipped the other steps.
    if (step.info.epoch != next_epoch) continue;
    const std::string content = fmt::format("{}{}", epoch_file_magic, to_text(encode(step.info)));
    TUVALO_TRY(launch::replace_text_file(get_path(next_epoch), content));
    ++next_epoch;
  }
  return {};
}

void add_verify_command(Command& group) {
  struct Options {
    Path proof_file;
    Path genesis_file;
    std::optional<Path> spent_directory;
    std::optional<Path> epoch_directory;
  };
  Command& command = group.add_command("verify", "Check a withdrawal proof offline, and print what it authorizes");
  auto& options = command.create_state<Options>();
  command.add_option("proof", options.proof_file, "The proof file").require();
  command.add_option("--genesis", options.genesis_file, "The genesis file").require();
  command.add_option("--spent-dir", options.spent_directory, "Record the id here, and refuse one that is recorded");
  command.add_option("--epoch-dir", options.epoch_directory,
                     "Keep verified validator sets here, so that proofs can start from them");
  command.footer = "Exits with 3 if it accepted the proof and recorded its id, but could not print it.";
  command.run = [&]() -> Result<> {
    const Genesis genesis = TUVALO_TRY(launch::read_genesis_file(options.genesis_file));
    const auto proof = TUVALO_TRY(read_encoded_file<WithdrawalProof>(options.proof_file, proof_file_magic));
    const CommitteePtr genesis_committee = TUVALO_TRY(create_genesis_committee(genesis));
    TUVALO_TRY(options.epoch_directory ? verify_with_epoch_directory(*options.epoch_directory, genesis_committee, proof)
                                       : verify_withdrawal_proof(genesis_committee, proof));
    if (options.spent_directory) {
      const Path marker = *options.spent_directory / to_hex(proof.authorization.id);
      if (std::error_code error; exists(marker, error))
        return make_error("withdrawal {} is already used", marker.filename().string());
      // This fails too if another process has created the marker since.
      TUVALO_TRY(launch::create_text_file(marker, ""));
      command.failure_exit_code = possible_effect_exit_code;
    }
    print_authorization(proof);
    if (options.spent_directory && !std::cout.flush()) {
      return make_error(
          "withdrawal {} is accepted and recorded as used, but standard output cannot be written: verify it without "
          "--spent-dir to print it",
          to_hex(proof.authorization.id));
    }
    return {};
  };
}

void add_feeder_command(Command& root) {
  Command& command = root.add_command("oracle-feeder", "Feed a validator prices from HTTP JSON sources");
  auto& path = command.create_state<Path>();
  auto& is_single_round = command.create_state<bool>();
  command.add_option("--config", path, "The feeder's TOML configuration file").require();
  command.add_option("--once", is_single_round, "Feed one round, print the prices, and fail on any problem");
  command.run = [&]() -> Result<> {
    const auto config = TUVALO_TRY(operator_tools::read_feeder_config(path));
    if (!is_single_round) {
      operator_tools::run_feeder(config);
      return {};
    }
    const operator_tools::FeedRound round = TUVALO_TRY(operator_tools::feed_once(config));
    for (const std::string& price : round.prices) std::cout << price << '\n';
    if (round.problems.empty()) return {};
    return make_error("{}",
                      fmt::join(std::views::transform(round.problems, &operator_tools::FeedProblem::format), "\n"));
  };
}

}  // namespace

Result<Money> parse_positive_usd(const std::string& text) {
  const Money amount = TUVALO_TRY(exchange::parse_money(text));
  if (amount.value <= 0) return make_error("the amount {} is not positive", text);
  return amount;
}

const Epoch& add_trusted_epoch_option(Command& command) {
  auto& epoch = command.create_state<Epoch>();
  command.add_option("--from-epoch", epoch.value,
                     "Leave out the validator sets up to this epoch, which the verifier knows");
  return epoch;
}

Result<> save_withdrawal_proof(const Path& path, const WithdrawalProof& proof) {
  TUVALO_TRY(launch::create_text_file(path, fmt::format("{}{}", proof_file_magic, to_text(encode(proof)))));
  print_authorization(proof);
  return {};
}

void add_bridge_commands(Command& root) {
  Command& withdrawal =
      root.add_command("withdrawal", "Follow or redeem a withdrawal, or prove that a quorum authorized it");
  add_redemption_commands(withdrawal);
  add_prove_command(withdrawal);
  add_verify_command(withdrawal);
  add_feeder_command(root);
}

}  // namespace tuvalo::cli
