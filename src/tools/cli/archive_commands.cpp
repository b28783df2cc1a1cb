// The commands that check and copy archives of history.
#include <iostream>

#include "cli/commands.hpp"
#include "launch/genesis_file.hpp"
#include "net/system_runtime.hpp"
#include "segments/archive_check.hpp"

namespace tuvalo::cli {
namespace {

using segments::ArchiveLocation;
using segments::SegmentArchive;

struct ArchiveOptions {
  std::string archive;
  launch::Path destination;
  launch::Path genesis_file;
  std::optional<std::string> url;
};

ArchiveOptions& add_archive_options(Command& command) {
  auto& options = command.create_state<ArchiveOptions>();
  command.add_option("archive", options.archive, "The archive's directory or URL").require();
  command.add_option("--genesis", options.genesis_file, "The chain's genesis, which is all that is trusted").require();
  command.add_option("--url", options.url, "A validator or an observer; the archive must reach a validator's history");
  return options;
}

Result<> run_archive_command(const ArchiveOptions& options) {
  const protocol::Genesis genesis = TUVALO_TRY(launch::read_genesis_file(options.genesis_file));
  const ArchiveLocation location = ArchiveLocation::from_text(options.archive);
  TUVALO_TRY(segments::check_archives({&location, 1}));
  storage::FileSystem& file_system = storage::get_posix_file_system();
  SegmentArchive archive(file_system, location);
  net::SystemRuntime runtime;
  WorkerPool& pool = runtime.create_pool("verification", net::get_available_core_count(), net::Priority::normal);
  segments::ArchiveCursor cursor(TUVALO_TRY(protocol::create_genesis_committee(genesis)));
  if (options.destination.empty()) {
    TUVALO_TRY(segments::verify_archive(cursor, archive, pool));
  } else {
    TUVALO_TRY(file_system.create_directory(options.destination));
    file_system.make_public(options.destination);
    SegmentArchive destination(file_system, {.directory = options.destination});
    const uint64_t copied_count = TUVALO_TRY(segments::copy_archive(cursor, archive, destination, pool));
    std::cout << fmt::format("Copied {} segments.\n", copied_count);
  }
  if (options.url) {
    api::ApiClient node(*options.url);
    TUVALO_TRY(segments::check_against_node(cursor, node, [](const std::string& url) { return api::ApiClient(url); }));
  }
  std::cout << fmt::format("Verified heights 1 to {} of chain {}.\n", cursor.get_last_height(),
                           to_hex(genesis.compute_chain_id()));
  return {};
}

}  // namespace

void add_archive_commands(Command& root) {
  Command& group = root.add_command("archive", "Verify and copy archives of the chain's history");
  Command& verify = group.add_command("verify", "Check every segment of an archive, from the genesis on");
  verify.run = [&options = add_archive_options(verify)] { return run_archive_command(options); };

  Command& copy = group.add_command("copy", "Add to a directory the segments that it lacks or that are damaged there");
  ArchiveOptions& options = add_archive_options(copy);
  copy.add_option("--output", options.destination, "The directory, which is created if it does not exist").require();
  copy.run = [&options] { return run_archive_command(options); };
}

}  // namespace tuvalo::cli
