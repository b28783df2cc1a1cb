#include "operator_tools/proofs.hpp"

#include <gmock/gmock.h>

#include "api/chain_testing.hpp"

namespace tuvalo::operator_tools {
namespace {

using namespace protocol;
using storage::require_value;

TEST(WithdrawalProof, ReachesAQuorumHoweverManyResultsLackOne) {
  api::ServedChain chain;
  const WithdrawalAuthorization authorization{.id = {1}, .amount = Money(5)};
  const Height publication_height = get_withdrawal_publication_height(Height(2));
  while (chain.get_height() + 1 < publication_height) chain.add_block({.dummy_count = 0});
  chain.add_block({.withdrawal_hashes = {compute_hash(authorization)}});
  for (int index = 0; index < 300; ++index) chain.add_block({.dummy_count = 0});
  const auto server = require_value(net::start_http_server(
      {.address = {"127.0.0.1", 0}}, std::bind_front(&api::PublicApi::handle_request, &chain.api)));
  ChainSession session = require_value(ChainSession::open("http://" + net::to_string(server->get_address()), {}, 0s));
  const auto build_proof = [&] { return build_withdrawal_proof(session, authorization, Height(2), Height(2), {}); };
  EXPECT_FALSE(build_proof());

  chain.add_block({.ends_epoch = true});
  const WithdrawalProof proof = require_value(build_proof());
  EXPECT_EQ(proof.certificate.header.height, chain.get_height());
  EXPECT_TRUE(verify_withdrawal_proof(require_value(create_genesis_committee(chain.genesis)), proof));
}

}  // namespace
}  // namespace tuvalo::operator_tools
