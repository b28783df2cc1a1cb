#include <iostream>

#include "cli/commands.hpp"
#include "cli/trader_options.hpp"
#include "client/trader.hpp"
#include "terminal/accounts.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::cli {
namespace {

using launch::Path;

constexpr uint64_t hour_ms = 3'600'000;

struct NewKeyOptions {
  Path output;
  bool is_encrypted = false;
  Path passphrase_file;
  Path phrase_file;
};

void add_new_key_options(Command& command, NewKeyOptions& options) {
  command.add_option("--output", options.output, "The key file to create").require();
  command.add_option("--encrypt", options.is_encrypted, "Ask for a passphrase that encrypts the key file");
  command.add_option("--passphrase-file", options.passphrase_file, "Encrypt the key file with this file's first line");
}

Result<> write_key_file(const NewKeyOptions& options, const wallet::KeyFile& key_file) {
  std::string passphrase;
  if (!options.passphrase_file.empty()) {
    passphrase = TUVALO_TRY(wallet::read_passphrase_file(options.passphrase_file));
  } else if (options.is_encrypted) {
    passphrase = TUVALO_TRY(wallet::prompt_for_secret("New passphrase: "));
    if (passphrase.empty()) return make_error("the passphrase is empty");
    if (passphrase != TUVALO_TRY(wallet::prompt_for_secret("Repeat it: "))) return make_error("the passphrases differ");
  }
  return wallet::create_key_file(options.output, key_file, passphrase);
}

Result<> create_account_key(const NewKeyOptions& options) {
  const std::string phrase = crypto::generate_phrase(crypto::get_system_random());
  const crypto::TraderKeys keys = TUVALO_TRY(crypto::TraderKeys::from_phrase(phrase));
  TUVALO_TRY(write_key_file(options, keys));
  fmt::print(stderr, "Created account {}. Write down its recovery phrase, which is stored nowhere:\n",
             crypto::format_account_id(keys.get_account_id()));
  std::cout << phrase << '\n';
  return {};
}

Result<> restore_account_key(const NewKeyOptions& options) {
  const std::string phrase = TUVALO_TRY(
      options.phrase_file.empty() ? wallet::prompt_for_secret("Recovery phrase: ")
                                  : launch::read_text_file(options.phrase_file, launch::FileAccess::owner_only));
  const crypto::TraderKeys keys = TUVALO_TRY(crypto::TraderKeys::from_phrase(phrase));
  TUVALO_TRY(write_key_file(options, keys));
  fmt::print(stderr, "Restored account {}.\n", crypto::format_account_id(keys.get_account_id()));
  return {};
}

struct KeyOptions {
  Path key_file;
  Path passphrase_file;
  uint32_t sub_account_index = 0;
  Path output;
};

KeyOptions& add_key_options(Command& command) {
  auto& options = command.create_state<KeyOptions>();
  add_key_file_options(command, options).require();
  return options;
}

Result<crypto::TraderKeys> read_account_keys(const KeyOptions& options) {
  return TUVALO_TRY(wallet::read_trader_keys(options.key_file, options.passphrase_file))
      .derive_sub_account(options.sub_account_index);
}

// The new file has the passphrase of --passphrase-file, if that is given.
Result<> export_sub_account(const KeyOptions& options, bool is_encrypted) {
  if (options.sub_account_index == 0) return make_error("--sub-account is 0, expected at least 1");
  const crypto::TraderKeys keys = TUVALO_TRY(read_account_keys(options));
  TUVALO_TRY(write_key_file({options.output, is_encrypted, options.passphrase_file}, keys));
  std::cout << crypto::format_account_id(keys.get_account_id()) << '\n';
  return {};
}

Result<> print_public_identity(const KeyOptions& options) {
  const wallet::KeyFile own_keys = TUVALO_TRY(wallet::read_key_file(options.key_file, options.passphrase_file));
  const wallet::KeyFile key_file = TUVALO_TRY(wallet::select_sub_account(own_keys, options.sub_account_index));
  const wallet::TradeKey signer = wallet::get_signer(key_file);
  std::cout << fmt::format(R"({{"kind":"{}","account":"{}","public_key":"{}"}})",
                           std::holds_alternative<wallet::TradeKey>(key_file) ? "trade_only" : "account",
                           crypto::format_account_id(signer.account), to_hex(signer.key.get_public_key()))
            << '\n';
  return {};
}

Result<> export_viewer_key(const KeyOptions& options) {
  const crypto::TraderKeys keys = TUVALO_TRY(read_account_keys(options));
  return launch::create_text_file(options.output, crypto::format_viewer_key(keys.viewer_key) + "\n",
                                  launch::FileAccess::owner_only);
}

// Sends one action as the account key, and returns once a final block has applied it.
Result<> execute_action(Command& command, const terminal::SessionOptions& options,
                        const std::function<Result<client::OrderProgress>(terminal::Session&)>& execute) {
  if (Result<> valid = validate_session_options(options); !valid) {
    command.failure_exit_code = usage_exit_code;
    return valid;
  }
  const wallet::KeyFile key_file = TUVALO_TRY(terminal::read_keys(options));
  if (std::holds_alternative<wallet::TradeKey>(key_file))
    return make_error("--key-file holds a trade-only key, expected the account's key file");
  const auto session = TUVALO_TRY(terminal::Session::open(options, key_file));
  Result<client::OrderProgress> executed = execute(*session);
  if (session->is_outcome_unknown()) command.failure_exit_code = unknown_outcome_exit_code;
  const client::OrderProgress progress = TUVALO_TRY(executed);
  // The action has taken effect, so a failure to print it must not read as one with no effect.
  command.failure_exit_code = unknown_outcome_exit_code;
  fmt::print(stderr, "Final at height {}.\n", progress.outcome->height);
  return {};
}

void add_offline_commands(Command& group) {
  Command& create = group.add_command("create", "Create an account's key file and print its recovery phrase");
  auto& created = create.create_state<NewKeyOptions>();
  add_new_key_options(create, created);
  create.run = [&created] { return create_account_key(created); };

  Command& restore = group.add_command("restore", "Create an account's key file from its recovery phrase");
  auto& restored = restore.create_state<NewKeyOptions>();
  add_new_key_options(restore, restored);
  restore.add_option("--phrase-file", restored.phrase_file, "Holds the phrase; by default the terminal is asked");
  restore.run = [&restored] { return restore_account_key(restored); };

  Command& show = group.add_command("show", "Print a key file's account and public key");
  show.run = [&options = add_key_options(show)] { return print_public_identity(options); };

  Command& viewer =
      group.add_command("export-viewer", "Write the viewer key, which reads everything and moves nothing");
  KeyOptions& exported = add_key_options(viewer);
  viewer.add_option("--output", exported.output, "The file to create").require();
  viewer.run = [&exported] { return export_viewer_key(exported); };

  Command& sub_account =
      group.add_command("export-sub-account", "Write a key file that controls only one sub-account, and print its id");
  KeyOptions& source = add_key_options(sub_account);
  auto& is_encrypted = sub_account.create_state<bool>();
  sub_account.add_option("--output", source.output, "The key file to create").require();
  sub_account.add_option("--encrypt", is_encrypted, "Ask for a passphrase that encrypts the new file");
  sub_account.run = [&source, &is_encrypted] { return export_sub_account(source, is_encrypted); };

  Command& trade = group.add_command("create-trade-key", "Create a trade-only key file and print its public key");
  auto& [new_key, account] = trade.create_state<std::pair<NewKeyOptions, crypto::AccountId>>();
  trade.add_option("--account", "ID", account, crypto::parse_account_id, "The account that it trades for").require();
  add_new_key_options(trade, new_key);
  trade.run = [&options = new_key, &account_id = account]() -> Result<> {
    const auto key = crypto::SigningKey::from_seed(crypto::get_system_random().generate_bytes<32>());
    TUVALO_TRY(write_key_file(options, wallet::TradeKey{key, account_id}));
    std::cout << to_hex(key.get_public_key()) << '\n';
    return {};
  };
}

crypto::PublicKey& add_public_key_option(Command& command) {
  auto& key = command.create_state<crypto::PublicKey>();
  command.add_option("--public-key", "HEX", key, parse_fixed_hex<32>, "The trade-only key").require();
  return key;
}

void add_chain_commands(Command& group) {
  Command& open = group.add_command("register", "Open the account on a chain");
  open.run = [&open, &options = add_account_options(open)] {
    return execute_action(open, options, &terminal::Session::register_account);
  };

  Command& authorize = group.add_command("authorize", "Let a trade-only key trade for the account, or only read it");
  auto& is_read_only = authorize.create_state<bool>();
  auto& lifetime_hours = authorize.create_state<uint16_t>() = 720;
  authorize.run = [&, &key = add_public_key_option(authorize), &options = add_account_options(authorize)] {
    return execute_action(authorize, options, [&](terminal::Session& session) {
      const uint64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
      const uint64_t expiry_time_ms = now_ms + lifetime_hours * hour_ms;
      return is_read_only ? session.execute(protocol::AuthorizeReadKey{key, expiry_time_ms})
                          : session.execute(protocol::AuthorizeKey{key, expiry_time_ms});
    });
  };
  authorize.add_option("--hours", lifetime_hours, "The time until the authorization expires");
  authorize.add_option("--read-only", is_read_only,
                       "The key reads balances, positions and open orders, and signs nothing");

  Command& revoke = group.add_command("revoke", "End a trade-only key's authorization");
  auto& cancels_orders = revoke.create_state<bool>();
  revoke.run = [&, &key = add_public_key_option(revoke), &options = add_account_options(revoke)] {
    return execute_action(revoke, options, [&](terminal::Session& session) {
      return cancels_orders ? session.execute(protocol::RevokeKeyAndCancelOrders{key})
                            : session.execute(protocol::RevokeKey{key});
    });
  };
  revoke.add_option("--cancel-orders", cancels_orders,
                    "In the same step, cancel all of the account's orders, stops included");

  set_report(group.add_command("list", "List the account's authorized keys"), "key list --json",
             [](terminal::Session& session) { return session.read_account_summary().map(terminal::describe_keys); });
}

}  // namespace

void add_key_commands(Command& root) {
  Command& group = root.add_command("key", "Manage a trader's keys");
  add_offline_commands(group);
  add_chain_commands(group);
}

}  // namespace tuvalo::cli
