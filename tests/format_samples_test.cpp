// tests/samples holds version 1 of each format that src/chain/storage/samples and src/trader/wallet/samples do not
// cover. Every release must open them, so a change that fails this test needs a new format version. Before the first
// release only, TUVALO_UPDATE_SAMPLES=1 writes the samples again.
#include <gmock/gmock.h>

#include "api/chain_testing.hpp"
#include "audit/history.hpp"
#include "audit/read_log.hpp"
#include "consensus/safety_record.hpp"
#include "devnet/devnet.hpp"
#include "execution/chain_testing.hpp"
#include "gateway/journal.hpp"
#include "gateway/order_store.hpp"
#include "harness/process.hpp"
#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"
#include "ledger/executor.hpp"
#include "ledger/signed_results.hpp"
#include "observer/archive.hpp"
#include "statement/disclosure.hpp"
#include "statement/statement_file.hpp"
#include "storage/format.hpp"
#include "storage/record_journal.hpp"

namespace tuvalo {
namespace {

using protocol::Epoch;
using protocol::Height;
using protocol::Round;
using storage::Path;
using storage::require_value;

class FormatSamplesTest : public testing::Test {
 protected:
  // Returns a private copy of the sample file or directory `name`, which `write_sample` creates when updating.
  Path copy_sample(const std::string& name, const std::function<void(const Path&)>& write_sample) const {
    const Path sample_path = Path(TUVALO_SOURCE_DIRECTORY) / "tests/samples" / name;
    if (std::getenv("TUVALO_UPDATE_SAMPLES") != nullptr) {
      std::filesystem::remove_all(sample_path);
      write_sample(sample_path);
    }
    Path copy_path = directory.get_path() / name;
    std::filesystem::copy(sample_path, copy_path, std::filesystem::copy_options::recursive);
    std::filesystem::permissions(copy_path, std::filesystem::perms::owner_all);
    return copy_path;
  }

  Path copy_text_sample(const std::string& name, const std::string& text) const {
    return copy_sample(name, [&](const Path& path) { require_value(launch::create_text_file(path, text)); });
  }

  Bytes read_sample(const std::string& name, const std::function<Bytes()>& make_bytes) const {
    const auto write_bytes = [&](const Path& path) { require_value(files.replace_file(path, make_bytes())); };
    return require_value(files.read_file(copy_sample(name, write_bytes)));
  }

  storage::FileSystem& files = storage::get_posix_file_system();
  storage::TemporaryDirectory directory;
};

// Two accounts with a position each, and one resting order.
Bytes make_snapshot() {
  using namespace protocol;
  execution::ExecutedChain chain;
  const std::array traders{chain.add_trader(0), chain.add_trader(1)};
  chain.run_blocks(20);
  chain.submit(traders[0], TradingAction(PlaceOrder{1, 0, Side::sell, execution::test_price, Size(5)}));
  chain.submit(traders[1], TradingAction(PlaceOrder{1, 0, Side::buy, execution::test_price, Size(2)}));
  chain.run_block();
  return encode(chain.last_block, chain.settler, chain.state);
}

TEST_F(FormatSamplesTest, SnapshotOpens) {
  const Bytes bytes = read_sample("snapshot", make_snapshot);
  const auto checkpoint = require_value(decode<std::shared_ptr<ledger::Checkpoint>>(bytes));
  EXPECT_EQ(checkpoint->state.get_height(), checkpoint->block->height);
  EXPECT_EQ(checkpoint->settler.get_height(), checkpoint->block->height);
  const auto seller = checkpoint->state.get_account_view(execution::make_trader(0).get_account_id()).value();
  EXPECT_EQ(seller.positions.at(0).size, protocol::Size(-2));
  EXPECT_EQ(seller.open_orders.size(), 1);
}

TEST_F(FormatSamplesTest, SafetyRecordOpens) {
  const protocol::QuorumCertificate qc{{}, {{3, {4}}}};
  consensus::SafetyRecord expected{{Round(7), Round(5)}, Round(31)};
  expected.voting.lock.qc = qc;
  expected.voting.lock.tc.emplace();
  expected.finalized = {storage::make_test_block(1), {{storage::make_test_block(2)}, qc}};
  const Bytes bytes = read_sample("safety-record", [&] { return encode_safety_record(expected); });
  EXPECT_EQ(encode(require_value(consensus::decode_safety_record(bytes))), encode(expected));
}

TEST_F(FormatSamplesTest, SignedResultsOpen) {
  const Bytes bytes = read_sample("signed-results", [] {
    ledger::SignedResults results;
    results.try_record(Height(9), {1});
    return encode(results);
  });
  auto results = require_value(decode<ledger::SignedResults>(bytes));
  EXPECT_FALSE(results.try_record(Height(9), {2}));
  EXPECT_TRUE(results.try_record(Height(9), {1}));
}

// A checkpoint in which order 1 is open and has one fill, then a record that sends order 2.
void write_gateway_journal(const Path& path) {
  using namespace protocol;
  const auto make_sent_record = [](uint8_t id) {
    const PlaceOrder order{id, 0, Side::buy, Price(1000), Size(10)};
    return gateway::ActionSent{{id}, {encode_action({{}, AccountAction{{}, order}})}, fmt::format("order-{}", id)};
  };
  const AccountUpdate update{
      .height = Height(101),
      .outcomes = {{OrderId{1}}},
      .events = {OrderAcceptedEvent{{1, 0, Side::buy, Price(1000), Size(10)}},
                 FillEvent{.client_order_id = 1, .price = Price(1000), .size = Size(4), .remaining_size = Size(6)}},
      .stealth_addresses = {{7}}};
  gateway::OrderStore store;
  store.apply(gateway::GatewayStarted{.next_order_id = 1});
  store.apply(gateway::AccountLoaded{{Height(100)}, Height(100)});
  store.apply(make_sent_record(1));
  store.apply(gateway::UpdateSaved{update, 1, 1, {100}});

  auto journal = require_value(storage::RecordJournal::open(storage::get_posix_file_system(), path, {}));
  require_value(require_value(journal.start_compaction({}, [&] { return store.encode_checkpoint(); }))());
  journal.append(encode(gateway::Record(make_sent_record(2))));
  require_value(journal.flush());
  std::filesystem::remove(path / "lock");
}

TEST_F(FormatSamplesTest, GatewayJournalOpens) {
  gateway::OrderStore store;
  const storage::JournalReader reader = gateway::make_journal_reader(store);
  require_value(storage::RecordJournal::open(files, copy_sample("gateway-journal", write_gateway_journal), reader));
  ASSERT_EQ(store.get_orders().size(), 2);
  EXPECT_EQ(store.find_order_by_name("order-1")->filled_size, protocol::Size(4));
  EXPECT_EQ(store.get_trades().at(0).stealth_address, crypto::StealthAddress{7});
  EXPECT_EQ(store.get_pending_actions().at(0).placed_order_id, 2);
}

// Two heights, the second with one output.
void write_observer_index(const Path& path) {
  storage::FileSystem& files = storage::get_posix_file_system();
  require_value(files.create_directory(path));
  observer::Progress progress{.chain_id = {1}, .last_block = storage::make_test_block(2)};
  observer::HistoryFile history(require_value(files.open_file(path / "history", storage::OpenMode::create)));
  for (const uint8_t leaf : {3, 4}) require_value(history.append_leaf(progress.history, {leaf}));
  const auto index = require_value(observer::TagIndex::open(path / "tags"));
  require_value(index->add_outputs({.epoch = Epoch(1), .height = Height(2)}, std::array{crypto::StealthOutput{{5}}}));
  require_value(
      index->commit(storage::make_frame(storage::FrameType::observer_progress, encode(progress)), {{Epoch(1), 1}}));
  for (const std::string& name : require_value(files.list_directory(path / "tags"))) {
    if (name.starts_with("LO") || name.starts_with("OPTIONS") || name == "IDENTITY")
      std::filesystem::remove(path / "tags" / name);
  }
}

TEST_F(FormatSamplesTest, ObserverIndexOpens) {
  const Path path = copy_sample("index", write_observer_index);
  const observer::Progress progress =
      require_value(observer::Archive::open({.data_directory = path.parent_path()}, {1}))->get_progress();
  EXPECT_EQ(progress.last_block->height, Height(2));
  const observer::HistoryFile history(require_value(files.open_file(path / "history", storage::OpenMode::existing)));
  EXPECT_EQ(history.read_accumulator(2).value().get_root(), progress.history.get_root());

  const auto index = require_value(observer::TagIndex::open(path / "tags"));
  const api::EpochBucket bucket{Epoch(1), api::TagPrefix::from_tag({5}, 8)};
  EXPECT_THAT(require_value(index->find_outputs({&bucket, 1}, 2)),
              testing::ElementsAre(observer::OutputPosition{Height(2), 0}));
  EXPECT_EQ(require_value(index->read_output_counts()), (observer::OutputCounts{{Epoch(1), 1}}));
}

// From a devnet of one validator and four traders.
TEST_F(FormatSamplesTest, FilesOfDevnetAndLoadRunOpen) {
  const Path path = directory.get_path() / "devnet";
  std::filesystem::copy(Path(TUVALO_SOURCE_DIRECTORY) / "tests/samples/devnet", path);
  std::filesystem::permissions(path / "manifest.toml", std::filesystem::perms::owner_all);
  const devnet::Devnet devnet = require_value(devnet::open_devnet(path));
  EXPECT_EQ(devnet.header.trader_count, 4);
  require_value(launch::read_descriptor_file(path / "descriptor.toml"));

  const size_t read_count = audit::load_read_log(path / "reads").size();
  std::filesystem::resize_file(path / "reads", std::filesystem::file_size(path / "reads") - 1);
  const std::vector<audit::ReadRecord> reads = audit::load_read_log(path / "reads");
  EXPECT_EQ(reads.size(), read_count - 1);
  EXPECT_TRUE(reads.at(0).status.is_live());
}

// From a load of eight orders by release 0.3.0.
TEST_F(FormatSamplesTest, HistoryOfVersionTwoOpens) {
  const audit::HeightRecords records =
      audit::HistoryFile(Path(TUVALO_SOURCE_DIRECTORY) / "tests/samples/load-history-2")
          .read_records(audit::summary_frame_height);
  EXPECT_EQ(to_hex(records.run.chain_id), "7279eb4f928b170b792f63d45ea771a0e1e3ca70eb40acc833e8a6ff7e9aab69");
  EXPECT_THAT(records.orders,
              testing::Each(testing::Field(&audit::OrderRecord::resolution, audit::Resolution::finalized)));
  EXPECT_EQ(records.orders.size(), 8);
  EXPECT_EQ(records.updates.size(), 10);
}

TEST_F(FormatSamplesTest, SavedStatementOpens) {
  const crypto::ViewerKey key = execution::make_trader(0).viewer_key;
  const statement::Entry entry{Epoch(1), 0, Height(5), 6, 7, {8}, {.price = protocol::Price(9)}};
  const statement::Statement expected{execution::make_test_genesis(), Epoch(1), {Epoch(2)}, Height(70), true, {entry}};
  const Path path = copy_sample(
      "statement", [&](const Path& path) { require_value(statement::save_statement(files, path, key, expected)); });
  EXPECT_EQ(encode(require_value(statement::load_statement(files, path, key)).value()), encode(expected));
}

TEST_F(FormatSamplesTest, DisclosureOpens) {
  const statement::Disclosure expected{{1}, {Height(2), 3, {}, "audit 7"}, {4}};
  const Path path = copy_text_sample("disclosure.toml", format_disclosure(expected));
  const statement::Disclosure disclosure = require_value(statement::read_disclosure_file(path));
  EXPECT_EQ(encode(disclosure.chain_id, disclosure.claim, disclosure.signature),
            encode(expected.chain_id, expected.claim, expected.signature));
}

TEST_F(FormatSamplesTest, OperatorKeyOpens) {
  const Path path = copy_sample("consensus-key", [](const Path& path) {
    crypto::SeededRandom random(1);
    require_value(launch::create_key_file(path, launch::KeyKind::consensus, random));
  });
  EXPECT_EQ(to_hex(require_value(launch::read_signing_key(path, launch::KeyKind::consensus)).get_public_key()),
            "debaded01f338c502995fb53d922ab7378af2caf7466e90e3d85dba56ace0911");
}

TEST_F(FormatSamplesTest, GenesisAndWithdrawalProofOpen) {
  api::SyntheticChain chain;
  const protocol::WithdrawalAuthorization authorization{{1}, protocol::Money(25'000'000), {2}};
  const protocol::EpochProof epoch_proof = chain.produce_block({.ends_epoch = true}).epoch_proof.value();
  api::PublishedResult result = chain.produce_block({.withdrawal_hashes = {compute_hash(authorization)}}).result;
  result.certificate.signatures = chain.sign_result(result.certificate, 3);
  const protocol::WithdrawalProof proof{authorization, result.public_result, {}, result.certificate, {epoch_proof}};

  const Path genesis_path = copy_text_sample("genesis.toml", launch::format_genesis(chain.genesis));
  const Path proof_path =
      copy_text_sample("withdrawal-proof", fmt::format("tuvalo-withdrawal-proof-1\n{}", to_text(encode(proof))));
  EXPECT_THAT(harness::run_tuvalo_to_success({"withdrawal", "verify", proof_path, "--genesis", genesis_path}),
              testing::HasSubstr("amount_usd = \"25"));
}

}  // namespace
}  // namespace tuvalo
