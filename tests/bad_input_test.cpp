// A running validator answers bad frames and bad orders with the cause, and keeps running.
#include <gmock/gmock.h>

#include "harness/cluster.hpp"
#include "harness/raw_connection.hpp"

namespace tuvalo::harness {
namespace {

using protocol::Side;
using testing::HasSubstr;

class BadInputTest : public testing::Test {
 protected:
  void TearDown() override {
    for (size_t index = 0; index < devnet.genesis.validators.size(); ++index) cluster.wait_for_progress(index, 2);
  }

  // Logs trader 0 in, and returns a session that seals to the current epoch key.
  crypto::EnvelopeSealer log_in(RawConnection& raw) const {
    raw.send_message(protocol::Hello{.chain_id = chain_id, .known_epoch = protocol::Epoch(0)});
    const auto verifier = require_value(client::ChainVerifier::create(devnet.genesis));
    for (const auto& proof : raw.receive_message<protocol::EpochProofs>().proofs)
      require_value(verifier->add_epoch_proof(proof));
    const protocol::PublicKey& key = keys.account_key.get_public_key();
    const auto sign = [&](const auto& statement) {
      return keys.account_key.sign(protocol::compute_signing_hash(chain_id, statement));
    };
    const protocol::Login login{keys.get_account_id(), key, sign(protocol::LoginStatement{key, keys.get_account_id()})};
    raw.send_message(
        protocol::LoginRequest{{login}, key, sign(protocol::ConnectionStatement{raw.get_channel_binding()})});
    EXPECT_TRUE(raw.receive_message<protocol::LoginReply>().results.at(0).is_authorized);
    const protocol::CommitteePtr committee = verifier->get_latest_committee();
    return require_value(crypto::EnvelopeSealer::create(chain_id, committee->get_epoch().value,
                                                        *committee->get_info().keys, crypto::get_system_random()));
  }

  crypto::ProvenBundle sign_order(const protocol::PlaceOrder& order, int64_t expiry_blocks = 36) const {
    const protocol::Expiry expiry{protocol::Height(cluster.get_height(0) + expiry_blocks), UINT64_MAX};
    const protocol::Action action{expiry, protocol::AccountAction{keys.get_account_id(), order}};
    return crypto::prove_bundle(chain_id, crypto::Prover(devnet.genesis.proof_iteration_count),
                                crypto::sign_bundle(chain_id, keys.account_key, protocol::encode_bundle(action),
                                                    crypto::get_system_random().generate_bytes<16>()));
  }

  static protocol::OrderOutcome receive_outcome(RawConnection& raw) {
    while (true) {
      for (const protocol::AccountUpdate& update : raw.receive_message<protocol::ProvenUpdates>().updates) {
        if (!update.outcomes.empty()) return update.outcomes.front();
      }
    }
  }

  protocol::AccountView read_account() const {
    cluster.wait_for_progress(0);
    return require_value(cluster.connect_trader(0)->read_account()).view;
  }

  const Cluster cluster{{"--proof-profile", "standard", "--observers", "0"}};
  const devnet::Devnet& devnet = cluster.get_devnet();
  const protocol::ChainId chain_id = devnet.genesis.compute_chain_id();
  const protocol::ValidatorDescriptor& validator = devnet.genesis.validators[0].descriptor;
  const crypto::TraderKeys keys = devnet.derive_trader_keys(0);
};

TEST_F(BadInputTest, NamesMalformedAndOversizedFrames) {
  RawConnection malformed(validator);
  malformed.send_frame({0xFF, 1, 2, 3});
  EXPECT_EQ(malformed.receive_message<protocol::Disconnect>().reason, protocol::DisconnectReason::malformed_message);

  RawConnection oversized(validator);
  oversized.send_frame(Bytes(protocol::max_client_frame_bytes + 1));
  EXPECT_THAT(oversized.wait_for_close(), HasSubstr("exceeds the limit"));

  RawConnection other_chain(validator);
  other_chain.send_message(protocol::Hello{});
  EXPECT_EQ(other_chain.receive_message<protocol::Disconnect>().reason, protocol::DisconnectReason::wrong_chain);
}

TEST_F(BadInputTest, CutsOffBadSignatureAndBadProofWithoutExecuting) {
  for (const bool is_proof_bad : {false, true}) {
    RawConnection raw(validator);
    crypto::EnvelopeSealer sealer = log_in(raw);
    crypto::ProvenBundle action = sign_order(make_order(devnet, 1, Side::buy));
    (is_proof_bad ? action.proofs[0][0] : action.bundle.signature[40]) ^= 1;
    raw.send_message(protocol::Submit{{sealer.seal(action)}});
    EXPECT_EQ(raw.receive_message<protocol::Disconnect>().reason,
              protocol::DisconnectReason::invalid_proof_or_signature);
  }
  EXPECT_TRUE(read_account().open_orders.empty());
}

TEST_F(BadInputTest, RefusesUnknownMarketAndExpiredOrder) {
  RawConnection raw(validator);
  crypto::EnvelopeSealer sealer = log_in(raw);
  protocol::PlaceOrder order = make_order(devnet, 1, Side::buy);
  raw.send_message(protocol::Submit{{sealer.seal(sign_order(order, -2))}});
  EXPECT_EQ(raw.receive_message<protocol::Refusals>().orders.at(0).reason, protocol::AdmissionRefusal::expired);

  order.market = 999;
  raw.send_message(protocol::Submit{{sealer.seal(sign_order(order))}});
  EXPECT_EQ(receive_outcome(raw).refusal, protocol::Refusal(protocol::TradingRefusal::unknown_market));
}

TEST_F(BadInputTest, ExecutesReplayedOrderOnce) {
  const auto seller = cluster.connect_trader(1);
  const auto sale =
      require_value(seller->submit(make_order(devnet, 1, Side::sell, 10), 36).wait_until_final(default_timeout));
  ASSERT_TRUE(sale.outcome && !sale.outcome->refusal);

  RawConnection raw(validator);
  crypto::EnvelopeSealer sealer = log_in(raw);
  const crypto::ProvenBundle action = sign_order(make_order(devnet, 1, Side::buy));
  const crypto::Envelope envelope = sealer.seal(action);
  raw.send_message(protocol::Submit{{envelope, envelope}});
  EXPECT_FALSE(receive_outcome(raw).refusal);
  raw.send_message(protocol::Submit{{envelope, sealer.seal(action)}});
  EXPECT_EQ(read_account().positions.at(0).size, protocol::Size(1));
}

}  // namespace
}  // namespace tuvalo::harness
