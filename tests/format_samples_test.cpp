// tests/samples holds every version of each format that src/chain/storage/samples and src/trader/wallet/samples do not
// cover. Every release must open them, so a change that fails this test needs a new format version and a new sample.
// TUVALO_UPDATE_SAMPLES=1 writes the samples that do not exist, in the current format.
#include <gmock/gmock.h>

#include "api/chain_testing.hpp"
#include "audit/history.hpp"
#include "audit/read_log.hpp"
#include "bridge/alarm_detector.hpp"
#include "bridge/membership.hpp"
#include "bridge/stored_file.hpp"
#include "bridge/withdrawal_log.hpp"
#include "consensus/safety_record.hpp"
#include "devnet/devnet.hpp"
#include "execution/chain_testing.hpp"
#include "execution/deposit_tracker.hpp"
#include "gateway/journal.hpp"
#include "gateway/journal_key.hpp"
#include "gateway/journal_testing.hpp"
#include "gateway/market_history.hpp"
#include "gateway/order_store.hpp"
#include "harness/process.hpp"
#include "launch/genesis_file.hpp"
#include "launch/key_files.hpp"
#include "ledger/executor.hpp"
#include "ledger/signed_results.hpp"
#include "node/deposit_file.hpp"
#include "observer/archive.hpp"
#include "operator_tools/source_state.hpp"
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
    if (std::getenv("TUVALO_UPDATE_SAMPLES") != nullptr && !exists(sample_path)) write_sample(sample_path);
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
Bytes make_snapshot(protocol::ProtocolVersion version) {
  using namespace protocol;
  execution::ExecutedChain chain(execution::make_test_genesis(), version);
  const std::array traders{chain.add_trader(0), chain.add_trader(1)};
  chain.run_blocks(20);
  chain.submit(traders[0], TradingAction(PlaceOrder{1, 0, Side::sell, execution::test_price, Size(5)}));
  chain.submit(traders[1], TradingAction(PlaceOrder{1, 0, Side::buy, execution::test_price, Size(2)}));
  chain.run_block();
  return encode(chain.last_block, chain.settler, chain.state);
}

TEST_F(FormatSamplesTest, SnapshotOpens) {
  for (const auto& [name, version] : {std::pair("snapshot", 2), std::pair("snapshot-4", 4)}) {
    SCOPED_TRACE(name);
    const Bytes bytes = read_sample(name, std::bind_front(make_snapshot, version));
    const auto checkpoint = require_value(decode<std::shared_ptr<ledger::Checkpoint>>(bytes));
    EXPECT_EQ(checkpoint->state.get_height(), checkpoint->block->height);
    EXPECT_EQ(checkpoint->settler.get_height(), checkpoint->block->height);
    const auto seller = checkpoint->state.get_account_view(execution::make_trader(0).get_account_id()).value();
    EXPECT_EQ(seller.positions.at(0).size, protocol::Size(-2));
    EXPECT_EQ(seller.open_orders.size(), 1);
  }
}

TEST_F(FormatSamplesTest, SnapshotOfFormat2KeepsAWaitingActionAndDepositContents) {
  using namespace protocol;
  execution::ExecutedChain chain(execution::make_test_genesis(), 2);
  const crypto::TraderKeys trader = chain.add_trader(0, to_usd(500));
  const AccountId account = trader.get_account_id();
  chain.run_blocks(20);
  const AccountAction after_gap{account,
                                PlaceOrder{1, 0, Side::sell, execution::test_price, Size(5)},
                                {.id = 9, .sequence = 2, .awaited_count = 1}};
  const OrderId order_id = chain.submit(chain.sign(trader.account_key, {chain.get_expiry(), after_gap}));
  ASSERT_EQ(chain.run_order(order_id), "");

  const Bytes bytes = read_sample("snapshot-2", [&] { return encode(chain.last_block, chain.settler, chain.state); });
  const auto checkpoint = require_value(decode<std::shared_ptr<ledger::Checkpoint>>(bytes));
  EXPECT_EQ(checkpoint->block->version, 2);
  ASSERT_EQ(checkpoint->state.get_height(), chain.state.get_height());
  chain.state = checkpoint->state;
  EXPECT_EQ(chain.state.matches_credited({0, DepositTarget::account, account, to_usd(500)}), true);
  chain.run_blocks(max_stream_wait_blocks);
  EXPECT_EQ(chain.get_outcomes(order_id), "ok");
}

TEST_F(FormatSamplesTest, SnapshotOfFormat3KeepsAttestationSequences) {
  const Bytes bytes = read_sample("snapshot-3", [] {
    execution::ExecutedChain chain(execution::make_test_genesis(), 3);
    chain.run_order(chain.submit(chain.add_trader(0), protocol::PlaceOrder{1, 0, protocol::Side::sell,
                                                                           execution::test_price, protocol::Size(5)}));
    return encode(chain.last_block, chain.settler, chain.state);
  });
  const auto checkpoint = require_value(decode<std::shared_ptr<ledger::Checkpoint>>(bytes));
  EXPECT_EQ(checkpoint->block->version, 3);
  checkpoint->state.migrate();
  EXPECT_EQ(checkpoint->state.get_deposits().last_sequences.size(), 4);
  EXPECT_EQ(checkpoint->state.get_account_view(execution::make_trader(0).get_account_id()).value().open_orders.size(),
            1);
}

TEST_F(FormatSamplesTest, SafetyRecordOpens) {
  const protocol::QuorumCertificate qc{{}, {{3, {4}}}};
  consensus::SafetyRecord expected{{Round(7), Round(5)}, Round(31)};
  expected.voting.lock.qc = qc;
  expected.voting.lock.tc.emplace();
  expected.finalized = {storage::make_test_block(1), {{storage::make_test_block(2)}, qc}};
  const Bytes bytes = read_sample("safety-record", [&] { return encode_safety_record(expected); });
  EXPECT_EQ(encode(require_value(consensus::decode_safety_record(bytes))), encode(expected));

  expected.clock_convergence_time_ms = 6;
  const Bytes second = read_sample("safety-record-2", [&] { return encode_safety_record(expected); });
  EXPECT_EQ(encode(require_value(consensus::decode_safety_record(second))), encode(expected));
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

TEST_F(FormatSamplesTest, DepositQueueOpens) {
  const storage::StorageKey key({}, crypto::get_system_random());
  const execution::DepositRequest queue{{{7, protocol::DepositTarget::account, {1}, protocol::Money(5)}}, {8}};
  const Path path = copy_sample("deposit-queue", [&](const Path& sample_path) {
    require_value(files.create_directory(sample_path));
    require_value(node::DepositFile(files, sample_path, key).write_queue(queue));
  });
  EXPECT_EQ(encode(require_value(node::DepositFile(files, path, key).read_queue())), encode(queue));
}

// A checkpoint in which order 1 is open and has one fill, then records that send order 2 and list used ids.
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
  store.apply(gateway::NumberingStarted{});
  store.apply(gateway::AccountLoaded{{Height(100)}, Height(100)});
  store.apply(make_sent_record(1));
  store.apply(gateway::UpdateSaved{update, 1, 1, {100}});

  auto journal = require_value(storage::RecordJournal::open(storage::get_posix_file_system(), path, {}));
  require_value(require_value(journal.start_compaction({}, [&] { return store.encode_checkpoint(); }))());
  journal.append(encode(gateway::Record(make_sent_record(2))));
  journal.append(encode(gateway::Record(gateway::UsedIdsLoaded{{{7, 9}}})));
  require_value(journal.flush());
  std::filesystem::remove(path / "lock");
}

// Leaves the journal with an encrypted checkpoint and an encrypted record.
void open_gateway_journal(const Path& path, gateway::OrderStore& store) {
  gateway::InlineRunner runner;
  gateway::Journal journal({storage::get_posix_file_system(), runner, runner}, runner, {});
  const crypto::SecretKey key = require_value(gateway::load_journal_key(path, crypto::SigningKey::from_seed({1}), {}));
  require_value(journal.open(path, store, key));
  journal.compact();
  require_value(journal.close(encode(gateway::Record(gateway::GatewayStopped{}))));
  std::filesystem::remove(path / "lock");
}

void write_encrypted_gateway_journal(const Path& path) {
  write_gateway_journal(path);
  gateway::OrderStore store;
  open_gateway_journal(path, store);
}

TEST_F(FormatSamplesTest, GatewayJournalOpens) {
  for (const char* name :
       {"gateway-journal", "gateway-journal-2", "gateway-journal-encrypted", "gateway-journal-4-encrypted"}) {
    SCOPED_TRACE(name);
    gateway::OrderStore store;
    open_gateway_journal(
        copy_sample(name, std::string_view(name).ends_with("encrypted") ? write_encrypted_gateway_journal
                                                                        : write_gateway_journal),
        store);
    ASSERT_EQ(store.get_orders().size(), 2);
    EXPECT_EQ(store.find_order_by_name("order-1")->filled_size, protocol::Size(4));
    EXPECT_EQ(store.get_trades().at(0).stealth_address, crypto::StealthAddress{7});
    EXPECT_EQ(store.get_actions().list_actions().at(0).placed_order_id, 2);
  }
}

TEST_F(FormatSamplesTest, GatewayMarketHistoryOpens) {
  using protocol::Price;
  using Records = std::vector<gateway::MarketHistory::Record>;
  const gateway::Candle candle{3'600'000, Price(5), Price(8), Price(4), Price(6)};
  const Records records{gateway::CandleClosed{1, candle}, gateway::FundingRate{3'600'000, 1, -7, Price(5)}};
  gateway::MarketHistory replayed;
  const Bytes record_bytes = read_sample("market-history-records", [&] { return encode(records); });
  for (const auto& record : require_value(decode<Records>(record_bytes))) replayed.apply(record);
  const Bytes checkpoint = read_sample("market-history-checkpoint", [&] { return replayed.encode_checkpoint(); });
  for (const auto& history : {replayed, require_value(gateway::MarketHistory::decode_checkpoint(checkpoint))}) {
    EXPECT_THAT(history.get_series(1, 60'000).candles, testing::ElementsAre(candle));
    EXPECT_EQ(history.get_funding_rates().at({3'600'000, 1}).rate_ppb, -7);
  }
}

void remove_nonessential_files(const Path& database_directory) {
  for (const std::string& name : require_value(storage::get_posix_file_system().list_directory(database_directory))) {
    if (name.starts_with("LO") || name.starts_with("OPTIONS") || name == "IDENTITY")
      std::filesystem::remove(database_directory / name);
  }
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
  remove_nonessential_files(path / "tags");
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

// Height 2 has one output, and lists a market.
void write_search_indexes(const Path& path) {
  require_value(storage::get_posix_file_system().create_directory(path));
  api::PublishedResult result{storage::make_test_block(2)};
  result.certificate.header = protocol::Hashed(protocol::ResultHeader{.epoch = Epoch(1), .height = Height(2)});
  result.public_result.market_changes.emplace_back();
  require_value(require_value(observer::TagIndex::open(path / "tags"))->add_market_height(result));
  require_value(require_value(observer::AddressIndex::open(path / "addresses"))
                    ->add_outputs(result.certificate.header, std::array{crypto::StealthOutput{{5}, {6}}}));
  for (const char* name : {"tags", "addresses"}) remove_nonessential_files(path / name);
}

TEST_F(FormatSamplesTest, ObserverSearchIndexesOpen) {
  const Path path = copy_sample("search-indexes", write_search_indexes);
  const auto tags = require_value(observer::TagIndex::open(path / "tags"));
  EXPECT_THAT(require_value(tags->find_market_heights({}, 2)), testing::ElementsAre(Height(2)));
  const auto addresses = require_value(observer::AddressIndex::open(path / "addresses"));
  EXPECT_THAT(require_value(addresses->find_heights(Epoch(1), {6})), testing::ElementsAre(Height(2)));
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

// From a load of eight orders, in the format of release 0.1.0.
TEST_F(FormatSamplesTest, HistoryOfVersionOneOpens) {
  audit::HistoryFile history(Path(TUVALO_SOURCE_DIRECTORY) / "tests/samples/load-history-1");
  const std::vector<audit::OrderRecord> orders = history.read_records(audit::summary_frame_height).orders;
  EXPECT_EQ(orders.size(), 8);
  EXPECT_THAT(orders, testing::Each(testing::Field(&audit::OrderRecord::resolution, audit::Resolution::finalized)));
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

// From a load of a few orders by release 0.4.0.
TEST_F(FormatSamplesTest, HistoryOfVersionThreeOpens) {
  const audit::HeightRecords records =
      audit::HistoryFile(Path(TUVALO_SOURCE_DIRECTORY) / "tests/samples/load-history-3")
          .read_records(audit::summary_frame_height);
  ASSERT_EQ(records.orders.size(), 8);
  for (const audit::OrderRecord& order : records.orders) {
    EXPECT_EQ(order.resolution, audit::Resolution::finalized);
    EXPECT_GT(order.stream.sequence, 0);
  }
}

// From a load of a few orders by release 0.6.0.
TEST_F(FormatSamplesTest, HistoryOfVersionFourOpens) {
  const audit::HeightRecords records =
      audit::HistoryFile(Path(TUVALO_SOURCE_DIRECTORY) / "tests/samples/load-history-4")
          .read_records(audit::summary_frame_height);
  ASSERT_EQ(records.orders.size(), 8);
  EXPECT_THAT(records.orders,
              testing::Each(testing::Field(&audit::OrderRecord::resolution, audit::Resolution::finalized)));
  EXPECT_TRUE(std::ranges::any_of(records.orders, [](const auto& order) { return order.sequencing.has_value(); }));
}

TEST_F(FormatSamplesTest, BridgeDataDirectoryOpens) {
  const bridge::Membership membership{{{1, {"http://first.example", "http://latest.example"}}}, protocol::PublicKey{2}};
  const std::vector<protocol::WithdrawalAuthorization> authorizations{{{3}, protocol::Money(4), {5}},
                                                                      {{6}, protocol::Money(7), {8}}};
  const Path path = copy_sample("bridge-data", [&](const Path& path) {
    require_value(require_value(bridge::WithdrawalLog::open(path)).append(authorizations));
    require_value(bridge::write_membership(path, membership));
  });
  EXPECT_EQ(require_value(bridge::read_membership(path)), membership);
  const bridge::WithdrawalLog log = require_value(bridge::WithdrawalLog::open(path));
  EXPECT_EQ(encode(std::vector(log.get_authorizations().begin(), log.get_authorizations().end())),
            encode(authorizations));
}

TEST_F(FormatSamplesTest, BridgeHistoryAndTimersOpen) {
  bridge::FinalHistory history{.contract = {1}, .block = evm::BlockId{2, {3}}, .removed_deposits = {{.id = 4}}};
  history.history = {.sets = {{Epoch(5), {{{{6}}}, 7}}}, .checkpoints = {{8, {9}, 10, 11}}, .deposits = {{.id = 12}}};
  history.history.payments[{13}] = {14, true};
  const bridge::SuspicionTimes times{15, 16s, {{"a suspicion", 17s}}};
  const Path path = copy_sample("bridge-data-2", [&](const Path& path) {
    create_directories(path);
    require_value(bridge::write_final_history(path, history));
    require_value(bridge::write_stored_bytes(path / "timers", encode(times)));
  });
  EXPECT_EQ(encode(bridge::read_final_history(path, history.contract)), encode(history));
  EXPECT_EQ(require_value(bridge::read_stored_value<bridge::SuspicionTimes>(path / "timers")), times);
}

TEST_F(FormatSamplesTest, FeederSourceStateOpens) {
  const Path path = copy_sample("feeder-sources", [](const Path& path) {
    require_value(operator_tools::write_source_state(path, {{{"a", "BTCUSDC", "1.5"}}, {{"b", 2}}}));
  });
  const operator_tools::SourceState state = require_value(operator_tools::read_source_state(path));
  EXPECT_THAT(state.outliers, testing::ElementsAre(testing::FieldsAre("a", "BTCUSDC", "1.5")));
  EXPECT_THAT(state.rate_limits, testing::ElementsAre(testing::FieldsAre("b", 2)));
}

TEST_F(FormatSamplesTest, SavedStatementOpens) {
  const crypto::ViewerKey key = execution::make_trader(0).viewer_key;
  const statement::Entry entry{Epoch(1), 0, Height(5), 6, 7, {8}, {.price = protocol::Price(9)}};
  const statement::Statement expected{
      with_protocol_version(execution::make_test_genesis(), 2), Epoch(1), {Epoch(2)}, Height(70), true, {entry}};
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
