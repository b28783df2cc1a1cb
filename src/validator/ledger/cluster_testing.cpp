#include "ledger/cluster_testing.hpp"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "ledger/history.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::ledger {

using namespace catch_up;
using namespace protocol;
using storage::require_value;

TestValidator::TestValidator(TestCluster& cluster, ValidatorIndex index)
    : chain(&cluster.chain),
      options{.directory = "/data",
              .log = {.directory = "/data/bodies", .segment_bytes = 1 << 20},
              .keys = {cluster.chain.validator_keys[index]},
              .snapshot_chunk_bytes = 256,
              .heights_per_file = 32},
      cluster_(cluster),
      index_(index) {}

void TestValidator::start() {
  if (disk->get_used_bytes() == 0) finalized_block = nullptr;
  const LedgerEnvironment environment{
      {*this, execution_runner, replica_runner, *this, log_runner, archive_runner, *this},
      cluster_,
      *disk,
      storage::make_test_key(),
      checker_,
      *this};
  RecoveredLedger recovered = require_value(Ledger::open(chain->genesis, options, environment));
  ledger = std::move(recovered.ledger);
  newest_epoch = recovered.committees.back()->get_epoch();
  quorum_height = {};
  sent_vote_count = 0;
  fatal_error.reset();
  if (finalized_block != nullptr) ledger->on_block_finalized(finalized_block);
  publish_keys();
  post([this] { tick(); });
}

void TestValidator::kill() {
  ++start_count_;
  ledger = nullptr;
  held_batches_.clear();
  executed_height_.reset();
}

void TestValidator::receive_block(const FullBlock& block) {
  for (const VerifiedBatch& entry : block.batches) {
    held_batches_.insert(entry.batch->header.hash);
    ledger->append_batch(entry.batch);
  }
  proposed_at_ = cluster_.get_now();
  ledger->append_block(block.block);
  const FullBlock proposal = make_proposal ? make_proposal(block) : block;
  std::vector<BatchPtr> batches;
  std::ranges::transform(proposal.batches, std::back_inserter(batches), &VerifiedBatch::batch);
  ledger->on_block_proposed(proposal.block, batches);
  ledger->sync_log([this, header = block.block] { ledger->on_block_finalized(finalized_block = header); });
  publish_keys();
}

bool TestValidator::is_current() const {
  return is_running() && ledger->get_status().is_caught_up &&
         ledger->get_status().certified_height == chain->get_height();
}

bool TestValidator::has_all_history() const {
  return find_history_gaps(ledger->get_result_store(), chain->get_height(), Height(1)).empty();
}

void TestValidator::post_after(Duration delay, Task task) {
  cluster_.schedule(delay, [this, start_count = start_count_, task = std::move(task)] {
    if (start_count == start_count_ && is_running()) task();
  });
}

void TestValidator::send_message(ValidatorIndex peer, Message message) {
  if (const auto* vote = std::get_if<ResultVote>(&message)) {
    const ResultStatement& statement = vote->statement;
    ++sent_vote_count;
    EXPECT_EQ(signed_roots_.emplace(statement.height, statement.result_root).first->second, statement.result_root);
  }
  const std::optional<Duration> delay = cluster_.filter_message ? cluster_.filter_message(index_, peer, message) : 1ms;
  if (!delay) return;
  TestValidator& recipient = cluster_.validators[peer];
  recipient.post_after(*delay, [&recipient, sender = index_, encoding = encode(message)] {
    EXPECT_LE(encoding.size(), max_peer_frame_bytes);
    if (Result<Message> decoded = decode<Message>(encoding)) recipient.ledger->on_message(sender, std::move(*decoded));
  });
}

void TestValidator::broadcast_message(Message message) {
  for (size_t peer = 0; peer < TradingChain::validator_count; ++peer) {
    if (peer != index_) send_message(peer, message);
  }
}

std::optional<FullBlock> TestValidator::collect_block(const LaneTips& parent_tips, const BlockPtr& block,
                                                      bool /*may_fetch*/) {
  FullBlock full_block = chain->get_block(block->height);
  EXPECT_TRUE(check_batches(full_block, parent_tips));
  for (const VerifiedBatch& entry : full_block.batches) {
    const Hash& digest = entry.batch->header.hash;
    if (!held_batches_.contains(digest) && !ledger->get_batch_log().find_pending_batch(digest)) return std::nullopt;
  }
  if (block->height == wrong_verdict_height) full_block.batches[0].verdict.invalid_indexes = {0};
  return full_block;
}

const Verdict* TestValidator::find_verdict(const Batch& batch) {
  if (cluster_.get_now() < proposed_at_ + verdict_delay) return nullptr;
  for (const VerifiedBatch& entry : chain->get_block(chain->get_height()).batches) {
    if (entry.batch->header.hash == batch.header.hash) return &entry.verdict;
  }
  return nullptr;
}

void TestValidator::on_state_loaded(const LoadedState& state) {
  EXPECT_GT(state.block->height, executed_height_);
  executed_height_ = state.block->height;
}

void TestValidator::on_executed(const BlockPtr& block, const execution::BlockResultPtr& result) {
  EXPECT_EQ(block->height, executed_height_.value() + 1);
  EXPECT_EQ(block->hash, result->header.block_hash);
  executed_height_ = block->height;
}

void TestValidator::on_certified(const execution::BlockResultPtr& result,
                                 const execution::StateProofsPtr& /*state_proofs*/,
                                 const ResultCertificate& certificate) {
  EXPECT_EQ(result->header.hash, chain->get_result(result->header.height).header.hash);
  EXPECT_EQ(certificate.header.hash, result->header.hash);
  EXPECT_GE(certificate.signatures.size(), 2);
}

void TestValidator::on_quorum_certified(const ResultCertificate& certificate) {
  EXPECT_GE(certificate.signatures.size(), 3);
  EXPECT_GT(certificate.header.height, std::exchange(quorum_height, certificate.header.height));
}

void TestValidator::on_committee(const CommitteePtr& committee, const EpochProof& /*proof*/) {
  EXPECT_EQ(committee->get_epoch(), ++newest_epoch);
}

void TestValidator::on_equivocation(const Equivocation<ResultStatement>& evidence) {
  equivocations.push_back(evidence);
}

void TestValidator::on_fatal_error(const Error& error) { EXPECT_FALSE(std::exchange(fatal_error, error)); }

void TestValidator::tick() {
  ledger->on_tick();
  post_after(5ms, [this] { tick(); });
}

void TestValidator::publish_keys() { ledger->set_key_ring(chain->epoch_keys.without_epochs_before(first_key_epoch)); }

TestCluster::TestCluster(uint64_t epoch_blocks, ProtocolVersion version) : chain(epoch_blocks, version) {
  spdlog::set_level(spdlog::level::off);
  for (size_t index = 0; index < TradingChain::validator_count; ++index) validators.emplace_back(*this, index).start();
  schedule(50ms, [this] { tick(); });
}

bool TestCluster::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const Instant end = now_ + timeout;
  while (!is_done()) {
    if (tasks_.begin()->first > end) {
      now_ = end;
      return false;
    }
    const auto node = tasks_.extract(tasks_.begin());
    now_ = node.key();
    node.mapped()();
  }
  return true;
}

void TestCluster::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

void TestCluster::run_to_height(uint64_t height) {
  EXPECT_TRUE(run_until([&] { return chain.get_height().value >= height; }, 1h));
  run_for(20ms);
}

void TestCluster::add_block(size_t extra_order_count) {
  chain.add_block(extra_order_count);
  for (TestValidator& validator : validators) {
    if (validator.is_running() && validator.has_consensus) validator.receive_block(chain.get_block(chain.get_height()));
  }
}

void TestCluster::tick() {
  if (!is_halted) add_block();
  schedule(50ms, [this] { tick(); });
}

}  // namespace tuvalo::ledger
