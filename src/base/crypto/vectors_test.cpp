// Recomputes every value that docs/vectors.json publishes. A mismatch prints the section as it should now read.
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <fstream>

#include "crypto/envelope.hpp"
#include "crypto/merkle.hpp"
#include "crypto/sealed_orders.hpp"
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
  static json::value read_section(std::string_view name) {
    std::ifstream file("docs/vectors.json");
    EXPECT_TRUE(file) << "docs/vectors.json is not under the working directory";
    return json::parse(std::string(std::istreambuf_iterator<char>(file), {})).at(name);
  }
  static void expect_section(std::string_view name, const json::value& expected) {
    EXPECT_TRUE(read_section(name) == expected) << "\n\"" << name << "\": " << json::serialize(expected);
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

TEST_F(Vectors, AccountIdText) {
  const json::value section = read_section("account_id_text");
  for (const json::value& entry : section.at("valid").as_array()) {
    const AccountId id = parse_fixed_hex<sizeof(AccountId)>(entry.at("id").as_string()).value();
    std::string text(entry.at("text").as_string());
    EXPECT_EQ(format_account_id(id), text);
    EXPECT_EQ(parse_account_id(text), id);
    std::ranges::transform(text, text.begin(), toupper);
    EXPECT_EQ(parse_account_id(text), id);
  }
  for (const json::value& entry : section.at("invalid").as_array()) {
    const Result<AccountId> id = parse_account_id(entry.at("text").as_string());
    ASSERT_FALSE(id.has_value()) << entry;
    EXPECT_NE(id.error().message.find(entry.at("error").as_string()), std::string::npos) << id.error().message;
  }
}

TEST_F(Vectors, NoAccountIdWithOneWrongCharacterParses) {
  const std::string text = format_account_id(keys.get_account_id());
  for (size_t index = 0; index < text.size(); ++index) {
    for (int code = 0; code < 256; ++code) {
      std::string changed = text;
      changed[index] = static_cast<char>(code);
      EXPECT_EQ(parse_account_id(changed).has_value(), changed == text) << changed;
    }
  }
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
  EnvelopeSealer sealer = EnvelopeSealer::create(chain_id, epoch, epoch_keys, random).value();
  json::array envelopes;
  std::vector<PlainBundlePtr> bundles;
  for (uint8_t sequence = 0; sequence < 2; ++sequence) {
    SignedBundle bundle{make_pattern<sizeof(BundleHeaderBytes)>(sequence)};
    for (int index = 0; index <= 2 * sequence; ++index) bundle.slots.push_back(make_pattern<32>(0x40 + index));
    bundle = sign_bundle(chain_id, keys.account_key, bundle, make_pattern<16>(0x80 + sequence));
    const Envelope envelope = sealer.seal(prove_bundle(chain_id, Prover(iteration_count), bundle));
    bundles.push_back(EnvelopeOpener(chain_id, epoch, secret).open(envelope).value());
    envelopes.push_back({{"sequence", sequence},
                         {"header", to_hex(bundle.header)},
                         {"slots", format_hashes(bundle.slots)},
                         {"salt", to_hex(bundle.salt)},
                         {"commitments", format_hashes(compute_commitments(chain_id, bundle.get_view()))},
                         {"signature", to_hex(bundle.signature)},
                         {"witness_digest", to_hex(bundles.back()->fingerprint.witness_digest)},
                         {"envelope", to_hex(envelope)}});
  }
  const SealedOrders sealed = seal_bundles(secret, epoch, bundles);
  expect_section("envelope", {{"ephemeral_secret", to_hex(ephemeral_secret)},
                              {"proof_iteration_count", iteration_count},
                              {"envelopes", envelopes},
                              {"sealed_entries", format_encoded(sealed.entries)},
                              {"sealed_witnesses", format_encoded(sealed.witnesses)}});
}

TEST_F(Vectors, MaskedEnvelopeOfVersion1OpensAndVerifies) {
  const auto envelope = decode<MaskedEnvelope>(parse_hex("0700000009b10d2f0b4ae93980d9135927a39bf416a96dd43228543467864"
                                                         "4a1dd576c5a24bb538940d1205244a0e2c88fcdc95a5a3cd30d"
                                                         "b17659de6db9f085df3e2e8b3e28d7e30cf0684d76e95425c14ac834e574b"
                                                         "ab323b19f58425a80208215658c96eb9706dd64c226e187695f"
                                                         "df529127374e3f660d23863748383ad945601b95ccc8f02ba536b3af79d1d"
                                                         "747d2965ce63eb27f20b2eef1c56c4cad68ba2c4f3bb841cd01"
                                                         "5f8350d969300649a125b758e9a3ee57452c70d9820af397785d43cd924a2"
                                                         "9982cfc6075ae5c50c4700660878376af0d843b84d1f9dc81d3"
                                                         "03d99f49a70e6f5db52a6c3660f465f7308be69e2e4bbf067758eeeeeab43"
                                                         "cce56627702e6f35a6fd797e2179cb28af1d2e476b17f60198b"
                                                         "51cb9fb4a0016b7f88f09793146bea90077eede656fdf3265cf80e593dc70"
                                                         "8d883dd262f2063e5567a3f16db85e9ee6350206cef0d20fe52"
                                                         "25c200dfcf7d8a9ecb4332937cbd84881c3720e796fb0c5eddd29623952d9"
                                                         "a79b9869c70d46e461567c0e85f192f7268b2574cb87d703508"
                                                         "fb0e922bb08ab004ca0c8e6bcac270fe6ae767c98f8b2fe917ace64dcdfb1"
                                                         "07f553df6898a868ee6cb6520c396f91fa6f2180c2c696c0df1")
                                                   .value())
                            .value();
  SignedAction action{
      make_pattern<sizeof(ActionBytes)>(0), keys.account_key.get_public_key(), {}, make_pattern<16>(0x80)};
  action.signature = keys.account_key.sign(compute_commitment(chain_id, action.salt, action.signer, action.action));
  EXPECT_EQ(EnvelopeOpener(chain_id, epoch, secret).open(envelope), action);
  EXPECT_TRUE(verify_item({make_proof_statement(envelope), get_proof(envelope), {{action.signer, action.signature}}},
                          get_iteration_count(ProofProfile::standard)));
}

TEST_F(Vectors, Proof) {
  const ProofStatement statement{make_pattern<32>(0x70)};
  json::array proofs;
  for (const ProofProfile profile : {ProofProfile::none, ProofProfile::standard, ProofProfile::groth16}) {
    proofs.push_back({{"profile", get_name(profile)},
                      {"iteration_count", get_iteration_count(profile)},
                      {"proof", to_hex(Prover(get_iteration_count(profile)).prove(statement))}});
  }
  expect_section("proof", {{"commitment", to_hex(statement.commitment)}, {"proofs", proofs}});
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
