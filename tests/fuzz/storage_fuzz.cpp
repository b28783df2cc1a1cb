// Every file that a node or a gateway stores. The program links a constant checksum, so damage reaches the decoders
// that the checksum normally shields.
#include "consensus/safety_record.hpp"
#include "fuzz/decoder_target.hpp"
#include "gateway/market_history.hpp"
#include "gateway/order_store.hpp"
#include "ledger/signed_results.hpp"
#include "load/history.hpp"
#include "load/report.hpp"
#include "statement/statement.hpp"
#include "storage/memory_file_system.hpp"
#include "storage/record_journal.hpp"
#include "storage/safety_file.hpp"
#include "storage/secret_store.hpp"
#include "storage/snapshot_store.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::fuzz {

uint64_t get_constant_checksum(const void* bytes, size_t size, uint64_t seed) asm("__wrap_XXH3_64bits_withSeed");
uint64_t get_constant_checksum(const void* /*bytes*/, size_t /*size*/, uint64_t /*seed*/) { return 0x5EED; }

namespace {

using namespace storage;
using protocol::Height;

const Bytes record{1, 2, 3};
const auto accept_bytes = [](ByteView /*bytes*/) -> Result<> { return {}; };
const JournalReader journal_reader{accept_bytes, accept_bytes};

void write_height(BatchLog& log, ResultStore& results, Height height) {
  const protocol::BlockPtr block = make_test_block(height.value);
  const LogLocation location = require_value(append_batch(log, make_test_batch(0, height.value, 1)));
  require_value(log.append_block(*block));
  const std::vector<crypto::StealthOutput> outputs(17, {{1}, {2}, {3}});
  const crypto::MerkleTree tree(std::vector(outputs.size(), protocol::compute_output_leaf(outputs[0])));
  const protocol::ResultCertificate certificate{
      protocol::Hashed(protocol::ResultHeader{.height = height, .output_count = 17, .output_root = tree.get_root()})};
  require_value(results.put_block({block, {{}}, {location}}));
  require_value(results.put_certificate(certificate));
  require_value(results.put_outputs(height, record, outputs));
  require_value(results.put_output_paths(height, tree));
  require_value(results.put_updates(height, make_test_updates(1, 2, 50)));
  require_value(results.put_epoch_proof({certificate, {protocol::Epoch(1), {{.name = "validator"}}}}));
}

std::unique_ptr<MemoryFileSystem> make_disk() {
  MemoryFileSystem disk;
  crypto::SeededRandom random(1);
  const StorageKey key(crypto::SecretKey(FixedBytes<32>{1}), random);
  const auto log = require_value(BatchLog::open(disk, {"/bodies"}, {})).log;
  const auto results = require_value(ResultStore::open(disk, {"/results", key, 4}));
  for (Height height(1); height <= Height(2); ++height) write_height(*log, *results, height);
  require_value(log->sync());
  require_value(results->sync());
  require_value(SafetyFile::create(disk, "/safety", record));
  require_value(SecretStore(disk, "/secrets", key).put_secret({protocol::Epoch(1), {}}));
  const auto snapshots = require_value(SnapshotStore::open(disk, "/snapshots", key));
  require_value(snapshots->put_chunk(Height(1), 0, record));
  require_value(snapshots->commit(Height(1), 1, record));
  RecordJournal journal = require_value(RecordJournal::open(disk, "/journal", journal_reader));
  require_value(require_value(journal.start_compaction(journal_reader, [] { return record; }))());
  journal.append(record);
  require_value(journal.flush());
  return disk.copy_disk();
}

const MemoryFileSystem& get_original_disk() {
  static const std::unique_ptr<MemoryFileSystem> disk = make_disk();
  return *disk;
}

void read_results(ResultStore& results, const BatchLog& log) {
  for (Height height(1); height <= Height(3); ++height) {
    std::ignore = results.get_full_block(height, log);
    std::ignore = results.get_outputs(height);
    std::ignore = results.get_updates(height);
    std::ignore = results.get_update(height, {});
    const auto certificate = results.get_certificate(height);
    if (certificate && certificate->header.output_count > 16) std::ignore = results.get_output(certificate->header, 16);
  }
  std::ignore = results.get_epoch_proof(protocol::Epoch(1));
  std::ignore = results.put_outputs(Height(3), record, {});
  std::ignore = results.sync();
}

// The first byte selects a file, and the rest replaces its contents.
void run_files(ByteView input) {
  if (input.empty()) return;
  const std::unique_ptr<MemoryFileSystem> disk = get_original_disk().copy_disk();
  const std::vector<Path> paths = disk->get_paths();
  require_value(disk->replace_file(paths[input[0] % paths.size()], input.subspan(1)));
  disk->set_capacity_bytes(16 << 20);

  std::ignore = SafetyFile::open(*disk, "/safety");
  std::ignore = SecretStore(*disk, "/secrets", make_test_key()).load_secrets();
  std::ignore = RecordJournal::open(*disk, "/journal", journal_reader);
  if (const auto snapshots = SnapshotStore::open(*disk, "/snapshots", make_test_key())) {
    std::ignore = (*snapshots)->get_manifest(Height(1));
    std::ignore = (*snapshots)->get_chunk(Height(1), 0);
  }
  const auto recovered = BatchLog::open(*disk, {"/bodies"}, {});
  const auto results = ResultStore::open(*disk, {"/results", make_test_key()});
  if (recovered && results) read_results(**results, *recovered->log);
}

std::vector<Bytes> make_file_seeds() {
  const std::unique_ptr<MemoryFileSystem> disk = get_original_disk().copy_disk();
  std::vector<Bytes> seeds;
  for (const Path& path : disk->get_paths()) {
    Bytes seed = require_value(disk->read_file(path));
    seed.insert(seed.begin(), static_cast<uint8_t>(seeds.size()));
    seeds.push_back(std::move(seed));
  }
  return seeds;
}

// What the files hold once their framing and encryption are removed.
using StoredValue = std::variant<consensus::SafetyRecord, ledger::SignedResults, gateway::OrderStore, gateway::Record,
                                 gateway::MarketHistory::Record, statement::Statement, load::HistoryRecord,
                                 load::RunSummary, load::Report>;

// The first two decoders take the format version from the input.
void run_checkpoint(ByteView input) {
  std::ignore = consensus::decode_safety_record(input);
  std::ignore = gateway::OrderStore::decode_checkpoint(input);
  if (const auto history = gateway::MarketHistory::decode_checkpoint(input)) {
    std::ignore = history->get_series(0, 300'000);
  }
}

std::vector<Bytes> make_checkpoint_seeds() {
  gateway::MarketHistory history;
  history.apply(gateway::CandleClosed{.candle = {.time_ms = 60'000}});
  history.apply(gateway::FundingRate{.time_ms = 60'000});
  std::vector<Bytes> seeds = make_value_seeds<gateway::OrderStore>();
  seeds.insert(seeds.end(), {history.encode_checkpoint(), gateway::OrderStore().encode_checkpoint(),
                             consensus::encode_safety_record({})});
  return seeds;
}

const Registration registrations[] = {
    {"storage_files", {run_files, make_file_seeds, 5000}},
    {"checkpoint", {run_checkpoint, make_checkpoint_seeds}},
    {"stored_value", make_decoder_target<StoredValue>()},
};

}  // namespace
}  // namespace tuvalo::fuzz
