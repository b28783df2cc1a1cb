#include "launch/genesis_file.hpp"

#include <gmock/gmock.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "launch/key_files.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::launch {
namespace {

using storage::require_value;
using testing::HasSubstr;

class LaunchFilesTest : public testing::Test {
 protected:
  LaunchFilesTest() {
    chain.parameters.slash_bps = 123;
    chain.markets[0].tiers.push_back({protocol::Money(1'000'000'000), 1000, 500});
    require_value(create_text_file(root / "chain.toml", format_chain_file(chain)));
  }

  SignedDescriptor make_descriptor(const std::string& name, const std::string& chain_name = "test") {
    require_value(create_key_directory(root / name, random));
    return require_value(
        sign_descriptor({root / name, chain_name, name, protocol::Stake(7), make_addresses({name, 7400})}));
  }

  Result<protocol::Genesis> assemble(const std::vector<SignedDescriptor>& descriptors) const {
    std::vector<Path> paths;
    for (const SignedDescriptor& descriptor : descriptors) {
      paths.push_back(root / fmt::format("{}.toml", paths.size()));
      require_value(replace_text_file(paths.back(), format_descriptor(descriptor)));
    }
    return assemble_genesis(root / "chain.toml", paths);
  }

  storage::TemporaryDirectory directory;
  Path root = directory.get_path();
  crypto::SeededRandom random{1};
  protocol::Genesis chain{
      .name = "test", .proof_profile = crypto::ProofProfile::groth16, .markets = {{.name = "BTCUSDC"}}};
};

TEST_F(LaunchFilesTest, AssemblesOneGenesisInAnyOrderAndReadsItBack) {
  const SignedDescriptor first = make_descriptor("a");
  const SignedDescriptor second = make_descriptor("b");
  const protocol::Genesis genesis = require_value(assemble({second, first}));
  EXPECT_EQ(require_value(assemble({first, second})), genesis);
  EXPECT_EQ(genesis.validators[0], first.statement.validator);
  EXPECT_EQ(genesis.markets, chain.markets);
  EXPECT_EQ(genesis.parameters, chain.parameters);
  EXPECT_EQ(genesis.proof_iteration_count, crypto::get_iteration_count(crypto::ProofProfile::groth16));

  require_value(create_text_file(root / "genesis.toml", format_genesis(genesis)));
  EXPECT_EQ(require_value(read_genesis_file(root / "genesis.toml", genesis.compute_chain_id())), genesis);
}

TEST_F(LaunchFilesTest, ACapOnOpenInterestIsPartOfTheChainId) {
  const SignedDescriptor descriptor = make_descriptor("a");
  const protocol::ChainId uncapped_id = require_value(assemble({descriptor})).compute_chain_id();
  chain.markets[0].max_open_interest = protocol::Money(5);
  require_value(replace_text_file(root / "chain.toml", format_chain_file(chain)));
  const protocol::Genesis genesis = require_value(assemble({descriptor}));
  EXPECT_EQ(genesis.markets, chain.markets);
  EXPECT_NE(genesis.compute_chain_id(), uncapped_id);
}

TEST_F(LaunchFilesTest, RefusesChangedForeignAndRepeatedDescriptors) {
  const SignedDescriptor descriptor = make_descriptor("a");
  SignedDescriptor changed = descriptor;
  ++changed.statement.validator.stake;
  EXPECT_THAT(assemble({changed}).error().message, HasSubstr("a signature is invalid"));
  EXPECT_THAT(assemble({make_descriptor("b", "other")}).error().message, HasSubstr("signed for the chain \"other\""));
  EXPECT_THAT(assemble({descriptor, descriptor}).error().message, HasSubstr("repeats the validator name"));
  EXPECT_FALSE(assemble({}));
}

TEST_F(LaunchFilesTest, KeyFilesAreCheckedAndNeverOverwritten) {
  const Path path = root / "tls.key";
  require_value(create_key_file(path, KeyKind::tls, random));
  const crypto::SecretKey key = require_value(read_key_file(path, KeyKind::tls));
  EXPECT_THAT(create_key_file(path, KeyKind::tls, random).error().message, HasSubstr("File exists"));
  EXPECT_THAT(read_key_file(path, KeyKind::storage).error().message, HasSubstr("is not a storage key file"));

  std::string text = boost::to_upper_copy(require_value(read_text_file(path)));
  require_value(replace_text_file(path, text, FileAccess::owner_only));
  EXPECT_EQ(require_value(read_key_file(path, KeyKind::tls)), key);
  text[30] = text[30] == '0' ? '1' : '0';
  require_value(replace_text_file(path, text, FileAccess::owner_only));
  EXPECT_THAT(read_key_file(path, KeyKind::tls).error().message, HasSubstr("checksum"));
}

}  // namespace
}  // namespace tuvalo::launch
