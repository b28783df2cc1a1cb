#include <iostream>

#include "cli/commands.hpp"
#include "cli/session_options.hpp"
#include "operator_tools/promise_evidence.hpp"
#include "operator_tools/proofs.hpp"
#include "protocol/client_messages.hpp"

namespace tuvalo::cli {
namespace {

using namespace protocol;
using operator_tools::ChainSession;
using EvidenceReader = Result<Evidence> (*)(ChainSession&, const std::filesystem::path&);

Result<Evidence> read_evidence(ChainSession& /*session*/, const std::filesystem::path& path) {
  return read_encoded_file<Evidence>(path);
}

Result<Evidence> read_broken_promise(ChainSession& session, const std::filesystem::path& path) {
  if (const auto held = read_encoded_file<BatchPreconfirmation>(path)) {
    return TUVALO_TRY(operator_tools::build_broken_promise(session.get_client(), held->promise, held->header));
  }
  const auto held = TUVALO_TRY(read_encoded_file<Preconfirmation>(path));
  return TUVALO_TRY(operator_tools::gather_broken_promise(session, held));
}

void set_submission(Command& command, std::string file_help, EvidenceReader read) {
  auto& path = command.create_state<std::filesystem::path>();
  command.add_option("file", path, std::move(file_help)).require();
  command.footer = exit_code_help;
  command.run = [&command, &path, &options = add_session_options(command), read]() -> Result<> {
    ChainSession session = TUVALO_TRY(options.open_session());
    const Evidence evidence = TUVALO_TRY(read(session, path));
    Result<ValidatorIndex> submitted = session.submit_evidence(evidence);
    if (session.may_have_effect()) command.failure_exit_code = possible_effect_exit_code;
    const ValidatorIndex offender = TUVALO_TRY(submitted);
    std::cout << fmt::format("validator {} is slashed\n", offender);
    return {};
  };
}

}  // namespace

void add_evidence_commands(Command& root) {
  Command& group = root.add_command("evidence", "Have a validator slashed for what it signed");
  set_submission(group.add_command("preconfirmation", "Prove that a leader broke a pre-confirmation"),
                 "The encoded pre-confirmation, as the SDK gives it", read_broken_promise);
  set_submission(group.add_command("submit", "Submit evidence of any kind"), "An encoded protocol::Evidence",
                 read_evidence);
}

}  // namespace tuvalo::cli
