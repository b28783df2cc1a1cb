#include <boost/json.hpp>
#include <iostream>

#include "cli/commands.hpp"
#include "cli/trader_options.hpp"
#include "statement/disclosure.hpp"
#include "statement/format.hpp"
#include "statement/statement_file.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::cli {
namespace {

using launch::Path;

constexpr auto save_interval = 5s;
constexpr auto request_timeout = 30s;
constexpr auto max_block_age = 60s;

struct StatementOptions {
  std::string url;
  Path state_file;
  protocol::Epoch first_epoch{1};
  statement::UpdateOptions update;
};

void add_statement_options(Command& command, StatementOptions& options) {
  const auto parse_epoch = [](const std::string& text) {
    return parse_value<uint32_t>(text).map([](uint32_t epoch) { return protocol::Epoch(std::max(epoch, 1U)); });
  };
  command.add_option("--url", options.url, "An observer, such as http://127.0.0.1:8080").require();
  command.add_option("--chain-id", "HEX", options.update.chain_id, parse_fixed_hex<32>,
                     "Refuse any other chain; without it the observer's genesis is trusted");
  command.add_option("--state-file", options.state_file, "Save progress here, encrypted, and resume from it");
  command.add_option("--from-epoch", "N", options.first_epoch, parse_epoch, "Leave out earlier epochs");
  command.add_option("--bucket-size", options.update.bucket_size, "Hide each lookup among up to this many outputs");
}

Result<statement::Statement> fetch_statement(StatementOptions options, const crypto::ViewerKey& key,
                                             api::ApiClient& observer) {
  storage::FileSystem& file_system = storage::get_posix_file_system();
  std::optional<statement::Statement> saved;
  if (!options.state_file.empty()) saved = TUVALO_TRY(statement::load_statement(file_system, options.state_file, key));
  if (saved && options.first_epoch != saved->first_epoch) {
    return make_error(
        "the state file {0} starts at epoch {1}, not {2}: pass --from-epoch {1}, or use another state file",
        options.state_file.string(), saved->first_epoch, options.first_epoch);
  }
  const bool has_saved_state = saved.has_value();
  statement::Statement current = std::move(saved).value_or(statement::Statement{.first_epoch = options.first_epoch});
  const auto save_progress = [&]() -> Result<> {
    if (options.state_file.empty() || !current.genesis) return {};
    return statement::save_statement(file_system, options.state_file, key, current);
  };
  // A failure of an intermediate save repeats in the last one, which reports it.
  options.update.on_progress = [&, last_save_time = std::chrono::steady_clock::now()]() mutable {
    if (std::chrono::steady_clock::now() - last_save_time < save_interval) return;
    std::ignore = save_progress();
    last_save_time = std::chrono::steady_clock::now();
  };
  Result<> updated = statement::update_statement(current, key, observer, options.update);
  Result<> written = updated || !has_saved_state ? save_progress() : Result<>();
  TUVALO_TRY(updated);
  TUVALO_TRY(written);
  return current;
}

struct HistoryOptions {
  Path viewer_key_file;
  statement::Format format = statement::Format::table;
  statement::TimeRange from;
  statement::TimeRange to;
  StatementOptions statement;

  statement::TimeRange get_range() const { return {from.first_ms, to.last_ms}; }
  bool has_range() const { return from.first_ms != 0 || to.last_ms != INT64_MAX; }
};

// A state file holds every entry, so with one a range only selects what is printed.
Result<statement::Statement> print_entries(const HistoryOptions& options, const crypto::ViewerKey& key,
                                           api::ApiClient& observer, statement::EntryFormatter& formatter) {
  const auto print_entry = [&](const statement::Entry& entry, const api::MarketDirectory& markets) {
    std::cout << formatter.format_entry(entry, markets);
  };
  const StatementOptions& source = options.statement;
  if (options.has_range() && source.state_file.empty()) {
    auto streamed =
        statement::stream_range(key, observer, source.first_epoch, options.get_range(), source.update, print_entry);
    if (streamed || formatter.get_entry_count() == 0) return streamed;
    return make_error("the output is incomplete: {}", streamed.error().message);
  }
  statement::Statement result = TUVALO_TRY(fetch_statement(source, key, observer));
  for (const statement::Entry& entry : statement::select_entries(result.entries, options.get_range()))
    print_entry(entry, result.markets);
  return result;
}

Result<> print_history(const HistoryOptions& options) {
  if (options.from.first_ms > options.to.last_ms) return make_error("--from is later than --to");
  const Result<crypto::ViewerKey> key = crypto::parse_viewer_key(
      TUVALO_TRY(launch::read_text_file(options.viewer_key_file, launch::FileAccess::owner_only)));
  if (!key) return make_error("{}: {}", options.viewer_key_file.string(), key.error().message);
  api::ApiClient observer(options.statement.url, request_timeout);
  const auto start_time = std::chrono::system_clock::now();
  statement::EntryFormatter formatter(options.format);
  const statement::Statement result = TUVALO_TRY(print_entries(options, *key, observer, formatter));
  std::cout << formatter.format_end() << std::flush;
  if (formatter.get_entry_count() == 0) {
    fmt::print(stderr,
               "The statement is empty: nothing has settled to this viewer key{}. Check the key and the chain.\n",
               options.has_range() ? " in the date range" : "");
  }
  fmt::print(stderr, "Verified {} entries{}{} up to height {} (observer's age {} ms) of chain {}.\n",
             formatter.get_entry_count(), options.has_range() ? " of the date range" : "",
             result.is_proven_complete ? ", proven complete," : "", result.height, observer.get_tip().age_ms,
             to_hex(result.genesis->compute_chain_id()));
  if (formatter.get_entry_count() > 0) fmt::print(stderr, "Totals: {}.\n", formatter.format_totals());
  if (result.first_epoch > protocol::Epoch(1))
    fmt::print(stderr, "Entries before epoch {} are left out.\n", result.first_epoch);
  if (!result.is_proven_complete) {
    fmt::print(stderr, "Not proven complete: the observer could have withheld {}. --prove-complete rules that out.\n",
               result.has_newest_entries ? "earlier entries that cancel out" : "entries");
  }
  // The observer's age is its own word, and the block's time is certified.
  const auto block_age = start_time.time_since_epoch() - std::chrono::milliseconds(result.time_ms);
  if (block_age > max_block_age) {
    fmt::print(stderr, "warning: height {} is {} s old. Unless the chain has halted, later entries are missing.\n",
               result.height, block_age / 1s);
  }
  return {};
}

struct DiscloseOptions {
  Path key_file;
  Path passphrase_file;
  uint32_t sub_account_index = 0;
  crypto::StealthAddress address{};
  std::string message;
  Path output;
  StatementOptions statement;
};

Result<> write_disclosure(const DiscloseOptions& options) {
  const crypto::TraderKeys keys = TUVALO_TRY(wallet::read_trader_keys(options.key_file, options.passphrase_file))
                                      .derive_sub_account(options.sub_account_index);
  api::ApiClient observer(options.statement.url, request_timeout);
  const statement::Statement result = TUVALO_TRY(fetch_statement(options.statement, keys.viewer_key, observer));
  const auto entry = std::ranges::find(result.entries, options.address, &statement::Entry::address);
  if (entry == result.entries.end()) {
    return make_error("the account has no entry with the stealth address {}", to_hex(options.address));
  }
  const statement::Disclosure disclosure = TUVALO_TRY(
      statement::create_disclosure(keys, result.genesis->compute_chain_id(), *entry, options.message, observer));
  return launch::create_text_file(options.output, statement::format_disclosure(disclosure),
                                  launch::FileAccess::owner_only);
}

struct VerifyOptions {
  Path file;
  std::string url;
  std::optional<std::string> message;
};

Result<> print_disclosed_trade(const VerifyOptions& options) {
  const statement::Disclosure disclosure = TUVALO_TRY(statement::read_disclosure_file(options.file));
  if (options.message && options.message != disclosure.claim.message) {
    return make_error("the disclosure was signed for another message");
  }
  api::ApiClient node(options.url, request_timeout);
  const statement::DisclosedTrade trade = TUVALO_TRY(statement::verify_disclosure(disclosure, node));
  boost::json::object object = statement::describe_disclosed_entry(trade.entry, trade.markets);
  object["message"] = disclosure.claim.message;
  object["chain_id"] = to_hex(disclosure.chain_id);
  std::cout << object << '\n';
  if (const protocol::MarketId market = trade.entry.note.market; trade.markets.find_market(market) == nullptr) {
    fmt::print(stderr,
               "Market {} was listed after the genesis, and {} does not prove its name and units, so the fill is in "
               "ticks and lots. Use an observer with the whole chain for the rest.\n",
               market, options.url);
  }
  return {};
}

void add_disclosure_commands(Command& group) {
  Command& create = group.add_command("create", "Write a proof of one fill");
  auto& disclose = create.create_state<DiscloseOptions>();
  add_key_file_options(create, disclose).require();
  create.add_option("--stealth-address", "HEX", disclose.address, parse_fixed_hex<32>, "Of the fill, from `history`")
      .require();
  create.add_option("--message", disclose.message, "Text from the recipient, which the proof signs").require();
  create.add_option("--output", disclose.output, "The file to create").require();
  add_statement_options(create, disclose.statement);
  // A missing entry is an error here in any case.
  disclose.statement.update.trusts_observer = true;
  create.run = [&disclose] { return write_disclosure(disclose); };

  Command& verify = group.add_command("verify", "Check a proof against the chain and print its fill");
  auto& options = verify.create_state<VerifyOptions>();
  verify.add_option("file", options.file, "The proof").require();
  verify.add_option("--url", options.url, "A validator or an observer of the chain").require();
  verify.add_option("--message", options.message, "Refuse a proof that signs other text");
  verify.run = [&options] { return print_disclosed_trade(options); };
}

}  // namespace

void add_history_commands(Command& root) {
  Command& history = root.add_command("history", "Print an account's statement from its viewer key and an observer");
  auto& options = history.create_state<HistoryOptions>();
  history.add_option("--viewer-key-file", options.viewer_key_file, "Holds the viewer key").require();
  add_statement_options(history, options.statement);
  history.add_option("--format", "table|json|csv", options.format, statement::parse_format, "The default is table");
  history.add_option("--from", "DATE", options.from, statement::parse_time_range,
                     "The first day to read, as 2027-01-31, in UTC");
  history.add_option("--to", "DATE", options.to, statement::parse_time_range,
                     "The last day to read; both also take a time");
  history.add_option("--prove-complete", options.statement.update.proves_completeness,
                     "Prove that no entry at all was withheld; reads about 1 KB per block of the chain");
  history.add_option("--trust-observer", options.statement.update.trusts_observer,
                     "Do not prove that the newest entries are there, which reads 1 KB per block since the last");
  history.run = [&options] { return print_history(options); };

  add_disclosure_commands(root.add_command("disclosure", "Prove one trade to a third party"));
}

}  // namespace tuvalo::cli
