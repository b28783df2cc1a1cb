// A validator that signs what it must not is slashed on a running cluster, and no other is.
#include <gmock/gmock.h>

#include "api/api_client.hpp"
#include "harness/staking.hpp"
#include "net/system_runtime.hpp"
#include "operator_tools/promise_evidence.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::harness {
namespace {

using namespace protocol;
using execution::StakingView;
using execution::ValidatorStatus;
using testing::HasSubstr;

template <class Statement>
Signature sign_as(const Cluster& cluster, size_t validator_index, const Statement& statement) {
  return read_consensus_key(cluster, validator_index)
      .sign(compute_signing_hash(cluster.get_devnet().genesis.compute_chain_id(), statement));
}

FullBlock fetch_block(const Cluster& cluster, int64_t height) {
  wait_for_block(cluster.get_url(0), height);
  return require_value(api::ApiClient(cluster.get_url(0)).get_full_blocks(Height(height), 1)).at(0);
}

void expect_only_slashed(const Cluster& cluster, size_t offender) {
  const StakingView view =
      wait_for_staking(cluster, [&](const StakingView& next) { return get_voting_stake(next, offender) == Stake(); });
  for (const auto& [id, entry] : view.operators) {
    EXPECT_EQ(entry.status, entry.index == offender ? ValidatorStatus::slashed : ValidatorStatus::active);
  }
  EXPECT_EQ(view.totals.slashed, Stake(default_min_bond.value / 20));
  cluster.wait_for_progress(0);
}

template <class T>
Arguments make_submission(const Cluster& cluster, const std::string& command, const T& value) {
  require_value(launch::replace_text_file(cluster.get_path("evidence"), to_text(encode(value))));
  return {"evidence", command, cluster.get_path("evidence"), "--url", cluster.get_url(0), "--timeout", "180"};
}

template <class VoteMessage>
void expect_double_voter_slashed() {
  const Cluster cluster({"--validators", "5"});
  cluster.run_command("down", {"--validator", "4"});

  // This process takes validator 4's place in the mesh, and answers each vote of validator 0 with two of its own.
  const launch::ValidatorKeys keys = require_value(launch::read_validator_keys(get_key_directory(cluster, 4)));
  const StakingView view = fetch_staking_view(cluster);
  const ChainId chain_id = cluster.get_devnet().genesis.compute_chain_id();
  net::SystemRuntime runtime;
  net::Loop& loop = runtime.create_loop("double-signer", net::Priority::normal);
  std::optional<transport::PeerTransport> transport;
  const auto on_message = [&](ValidatorIndex sender, const transport::PeerMessage& message) {
    const auto* inner = std::get_if<consensus::Message>(&message);
    const auto* vote = inner != nullptr ? std::get_if<consensus::Vote>(inner) : nullptr;
    if (vote == nullptr || sender != 0) return;
    for (decltype(VoteMessage::statement) statement{vote->statement}; const uint8_t flip : {0, 1}) {
      statement.block_hash[0] ^= flip;
      const Signature signature = keys.consensus_key.sign(compute_signing_hash(chain_id, statement));
      transport->broadcast(consensus::Message(VoteMessage{statement, signature}));
    }
  };
  const net::Address address = require_value(net::parse_address(view.epoch.validators.at(4).addresses.peer));
  const auto issuer = std::make_shared<net::IdentityIssuer>(runtime.get_clock(), crypto::get_system_random(), chain_id,
                                                            std::vector{keys.consensus_key});
  transport.emplace(loop, std::vector{&loop}, runtime.get_clock(), transport::MeshOptions{address, issuer}, on_message);
  require_value(transport->start());
  loop.post([&] { transport->set_peers(view.epoch.validators, {}); });

  EXPECT_NO_THROW(expect_only_slashed(cluster, 4));
  runtime.stop();
}

TEST(SlashingTest, AProcessThatVotesTwiceIsDetectedAndSlashed) { expect_double_voter_slashed<consensus::Vote>(); }

TEST(SlashingTest, AProcessThatSendsTwoCommitVotesIsDetectedAndSlashed) {
  expect_double_voter_slashed<consensus::CommitVote>();
}

TEST(SlashingTest, EvidenceThatIsSubmittedInAHaltExitsWith3) {
  const Cluster cluster;
  const Epoch epoch = fetch_staking_view(cluster).epoch.epoch;
  for (const char* index : {"1", "2"}) cluster.run_command("down", {"--validator", index});
  const VoteStatement first{{epoch, Round(5), Hash{1}}};
  const VoteStatement second{{epoch, Round(5), Hash{2}}};
  const Evidence evidence =
      Equivocation<VoteStatement>{3, first, sign_as(cluster, 3, first), second, sign_as(cluster, 3, second)};
  Arguments arguments = make_submission(cluster, "submit", evidence);
  arguments.back() = "2";
  EXPECT_EQ(run_tuvalo(arguments).exit_code, 3);
}

// With `is_assembled`, the command gets the complete evidence in place of the pre-confirmation.
void expect_broken_promise_slashed(bool is_assembled) {
  const Cluster cluster({"--validators", "5"});
  const auto trader = cluster.connect_trader(0);
  const auto run_order = [&](ClientOrderId id) {
    const auto order = make_order(cluster.get_devnet(), id, Side::buy);
    return require_value(trader->submit(order, max_expiry_blocks).wait_until_final(default_timeout));
  };
  FullBlock earlier = fetch_block(cluster, cluster.get_height(0));
  // The lowest indexes sign the absence. The offender's own signature would stop counting when its slash ends the
  // epoch.
  while (earlier.block->proposer != 4)
    earlier = fetch_block(cluster, static_cast<int64_t>(earlier.block->height.value) + 1);
  cluster.wait_for_progress(0, 5);
  ClientOrderId id = 1;
  client::OrderProgress progress = run_order(id);
  for (int count = 0; count < 2 || !progress.preconfirmed; ++count) progress = run_order(++id);
  cluster.wait_for_progress(0, 10);
  Preconfirmation held = progress.preconfirmed->message;
  EXPECT_THAT(run_tuvalo_to_failure(make_submission(cluster, "preconfirmation", held)),
              testing::AnyOf(HasSubstr("not broken"), HasSubstr("binds nobody")));

  // The same order, promised for a round whose block precedes it.
  const ValidatorIndex leader = earlier.block->proposer;
  held.promise.promise.round = earlier.block->round;
  EXPECT_THAT(run_tuvalo_to_failure(make_submission(cluster, "preconfirmation", held)),
              HasSubstr("is not from validator"));
  held.promise.signature = sign_as(cluster, leader, held.promise.promise);
  Arguments submission = make_submission(cluster, "preconfirmation", held);
  if (is_assembled) {
    auto session = require_value(operator_tools::ChainSession::open(cluster.get_url(0), std::nullopt, 180s));
    BrokenPromise evidence = require_value(operator_tools::gather_broken_promise(session, held));
    const SignatureSet signatures = std::exchange(evidence.signatures, {evidence.signatures.front()});
    run_tuvalo_to_failure(make_submission(cluster, "submit", Evidence(evidence)));
    evidence.signatures = signatures;
    submission = make_submission(cluster, "submit", Evidence(evidence));
  }
  EXPECT_THAT(run_tuvalo_to_success(submission), HasSubstr(fmt::format("validator {} is slashed", leader)));
  EXPECT_THAT(run_tuvalo_to_failure(submission), HasSubstr("already slashed"));
  expect_only_slashed(cluster, leader);
}

TEST(SlashingTest, ATraderHasALeaderSlashedForABrokenPreconfirmation) { expect_broken_promise_slashed(false); }

TEST(SlashingTest, AssembledEvidenceOfABrokenPromiseSlashesItsLeader) { expect_broken_promise_slashed(true); }

TEST(SlashingTest, ForgedMalformedAndExpiredEvidenceIsRefused) {
  const Cluster cluster({"--epoch-blocks", "50", "--set-chain", "parameters.evidence_window_blocks=40"});
  const VoteStatement first{{Epoch(0), Round(1), {1}}};
  const VoteStatement second{{Epoch(0), Round(1), {2}}};
  const Equivocation<VoteStatement> expired{1, first, sign_as(cluster, 1, first), second, sign_as(cluster, 1, second)};
  const StakingView view =
      wait_for_staking(cluster, [](const StakingView& next) { return next.epoch.epoch >= Epoch(2); });
  EXPECT_THAT(run_tuvalo_to_failure(make_submission(cluster, "submit", Evidence(expired))), HasSubstr("expired"));

  Equivocation<VoteStatement> forged = expired;
  forged.first.epoch = forged.second.epoch = view.epoch.epoch;
  EXPECT_THAT(run_tuvalo_to_failure(make_submission(cluster, "submit", Evidence(forged))),
              testing::AnyOf(HasSubstr("is not from validator 1"), HasSubstr("expired")));
  EXPECT_THAT(run_tuvalo_to_failure(make_submission(cluster, "submit", first)), HasSubstr("malformed"));
  EXPECT_EQ(require_value(net::HttpClient(cluster.get_url(0)).post("/v1/records", "not a record")).status, 400);
  EXPECT_EQ(require_value(net::HttpClient(cluster.get_url(0)).post("/v1/raw/absence", "not a promise")).status, 400);
  EXPECT_EQ(fetch_staking_view(cluster).totals.slashed, Stake());
}

}  // namespace
}  // namespace tuvalo::harness
