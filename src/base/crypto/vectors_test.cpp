// Recomputes every value that docs/vectors.json publishes. A mismatch prints the section as it should now read.
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <fstream>

#include "crypto/envelope.hpp"
#include "crypto/merkle.hpp"
#include "crypto/stealth.hpp"

namespace tuvalo::crypto {
namespace {

namespace json = boost::json;

// The bytes `first`, `first` + 1 and so on.
template <size_t N>
FixedBytes<N> make_pattern(uint8_t first) {
  FixedBytes<N> bytes;
  for (uint8_t& byte : bytes) byte = first++;
  return bytes;
}

template <class T>
std::string format_encoded(const T& value) {
  return to_hex(encode(value));
}

json::array format_hashes(std::span<const Hash> hashes) {
  json::array texts;
  for (const Hash& hash : hashes) texts.emplace_back(to_hex(hash));
  return texts;
}

struct Vectors : testing::Test {
  static void expect_section(std::string_view name, const json::value& expected) {
    std::ifstream file("docs/vectors.json");
    ASSERT_TRUE(file) << "docs/vectors.json is not under the working directory";
    const json::value published = json::parse(std::string(std::istreambuf_iterator<char>(file), {}));
    EXPECT_TRUE(published.at(name) == expected) << "\n\"" << name << "\": " << json::serialize(expected);
  }

  const Hash chain_id = make_pattern<32>(0x10);
  const uint32_t epoch = 7;
  const EpochSecret secret{make_pattern<32>(0x30)};
  const EpochPublicKeys epoch_keys = secret.derive_public_keys();
  const std::string phrase = encode_phrase(make_pattern<32>(0));
  const TraderKeys keys = TraderKeys::from_phrase(phrase).value();
};

TEST_F(Vectors, Keys) {
  expect_section("keys", {{"phrase", phrase},
                          {"seed", format_encoded(derive_wallet_seed(phrase).value())},
                          {"account_secret", format_encoded(keys.account_key.get_secret())},
                          {"account_key", to_hex(keys.account_key.get_public_key())},
                          {"account_id", to_hex(keys.get_account_id())},
                          {"spend_secret", format_encoded(keys.spend_key.get_secret())},
                          {"spend_key", to_hex(keys.stealth_public_keys.spend_key)},
                          {"viewer_secret", format_encoded(keys.viewer_key.secret)},
                          {"viewer_key", to_hex(keys.stealth_public_keys.viewer_key)},
                          {"viewer_key_text", format_viewer_key(keys.viewer_key)}});
}

TEST_F(Vectors, Epoch) {
  expect_section("epoch", {{"chain_id", to_hex(chain_id)},
                           {"epoch", epoch},
                           {"secret", format_encoded(secret)},
                           {"envelope_key", to_hex(epoch_keys.envelope_key)},
                           {"stealth_key", to_hex(epoch_keys.stealth_key)}});
}

TEST_F(Vectors, Envelope) {
  const uint32_t iteration_count = get_iteration_count(ProofProfile::standard);
  SeededRandom random(1);
  const Hash ephemeral_secret = SeededRandom(random).generate_bytes<32>();
  EnvelopeSealer sealer = EnvelopeSealer::create(chain_id, epoch, epoch_keys, iteration_count, random).value();
  json::array envelopes;
  for (uint8_t sequence = 0; sequence < 2; ++sequence) {
    const SignedAction action =
        sign_action(chain_id, keys.account_key, make_pattern<action_size>(sequence), make_pattern<16>(0x80 + sequence));
    const Envelope unmasked = sealer.seal(action);
    Envelope masked = unmasked;
    EnvelopeOpener(chain_id, epoch, secret).mask(masked);
    envelopes.push_back({{"sequence", sequence},
                         {"action", to_hex(action.action)},
                         {"salt", to_hex(action.salt)},
                         {"commitment", to_hex(get_commitment(masked))},
                         {"signature", to_hex(action.signature)},
                         {"ciphertext_digest", to_hex(make_verification_item(masked, action).ciphertext_digest)},
                         {"unmasked", to_hex(unmasked)},
                         {"masked", to_hex(masked)}});
  }
  expect_section("envelope", {{"ephemeral_secret", to_hex(ephemeral_secret)},
                              {"proof_iteration_count", iteration_count},
                              {"envelopes", envelopes}});
}

TEST_F(Vectors, Proof) {
  const ProofStatement statement{make_pattern<32>(0x50), make_pattern<32>(0x70)};
  json::array proofs;
  for (const ProofProfile profile : {ProofProfile::none, ProofProfile::standard, ProofProfile::groth16}) {
    proofs.push_back({{"profile", get_name(profile)},
                      {"iteration_count", get_iteration_count(profile)},
                      {"proof", to_hex(Prover(get_iteration_count(profile)).prove(statement))}});
  }
  expect_section("proof", {{"ciphertext_digest", to_hex(statement.ciphertext_digest)},
                           {"commitment", to_hex(statement.commitment)},
                           {"proofs", proofs}});
}

TEST_F(Vectors, Merkle) {
  std::vector<Hash> leaves(7);
  for (size_t index = 0; index < leaves.size(); ++index) leaves[index].fill(index + 1);
  const MerkleTree tree(leaves);
  const std::vector<uint32_t> indexes{1, 2, 3, 6};
  const json::object path{{"index", 4}, {"siblings", format_hashes(tree.get_path(4).siblings)}};
  const json::object multi_proof{{"indexes", json::value_from(indexes)},
                                 {"siblings", format_hashes(tree.get_multi_proof(indexes).siblings)}};
  expect_section("merkle", {{"empty_root", to_hex(compute_merkle_root({}))},
                            {"leaves", format_hashes(leaves)},
                            {"root", to_hex(tree.get_root())},
                            {"path", path},
                            {"multi_proof", multi_proof}});
}

TEST_F(Vectors, Stealth) {
  const StealthChannel channel =
      StealthChannel::derive_for_viewer(chain_id, epoch, epoch_keys, keys.viewer_key).value();
  json::array outputs;
  for (const uint8_t index : {0, 1, 200}) {
    const NoteBytes note = make_pattern<note_size>(index);
    const StealthOutput output = channel.create_output(index, note);
    outputs.push_back(
        {{"index", index},
         {"tag", to_hex(output.tag)},
         {"address", to_hex(output.address)},
         {"one_time_secret", format_encoded(channel.derive_one_time_key(index, keys.spend_key).get_secret())},
         {"note_key", to_hex(channel.derive_note_key(index))},
         {"note", to_hex(note)},
         {"sealed_note", to_hex(output.sealed_note)}});
  }
  const json::object dummy{{"height", 5}, {"index", 2}, {"output", format_encoded(create_dummy_output(secret, 5, 2))}};
  expect_section("stealth",
                 {{"possession_proof", to_hex(prove_viewer_possession(chain_id, epoch_keys, keys.viewer_key).value())},
                  {"outputs", outputs},
                  {"dummy", dummy}});
}

}  // namespace
}  // namespace tuvalo::crypto
