// The decoders of everything that arrives on a TLS connection, apart from peers' messages.
#include "crypto/bundle_testing.hpp"
#include "crypto/session_cache.hpp"
#include "fuzz/decoder_target.hpp"
#include "net/framing.hpp"
#include "node/verifier_protocol.hpp"
#include "protocol/absence.hpp"
#include "protocol/action.hpp"
#include "protocol/client_messages.hpp"
#include "protocol/note.hpp"
#include "protocol/single_action_testing.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::fuzz {
namespace {

using namespace protocol;

// The first byte sets the size of the segments in which the rest arrives. That size must not change the frames.
void run_frames(ByteView input) {
  if (input.empty()) return;
  const auto read_frames = [stream = input.subspan(1)](size_t segment_size) {
    std::vector<Bytes> frames;
    net::FrameReader reader;
    for (size_t offset = 0; offset < stream.size(); offset += segment_size) {
      for (ByteView segment = stream.subspan(offset, std::min(segment_size, stream.size() - offset));;) {
        const auto frame = reader.read_frame(segment, 1024);
        if (!frame) return frames;
        if (!*frame) break;
        TUVALO_ASSERT((*frame)->size() <= 1024);
        frames.emplace_back((*frame)->begin(), (*frame)->end());
      }
    }
    return frames;
  };
  TUVALO_ASSERT(read_frames(input[0] + 1) == read_frames(input.size()));
}

std::vector<Bytes> make_frame_seeds() {
  net::FrameWriter writer;
  for (const size_t size : {0, 5, 300}) writer.push_frame(Bytes(size, 7));
  writer.push_close_cause("the cause");
  Bytes seed(1 + writer.get_size());
  writer.pop_bytes(std::span(seed).subspan(1));
  return {seed};
}

template <class Array>
Array copy_prefix(ByteView input) {
  Array bytes{};
  std::copy_n(input.begin(), std::min(input.size(), bytes.size()), bytes.begin());
  return bytes;
}

void check_bundle(const crypto::BundleView& bundle) {
  std::vector<BundledAction> bundled;
  if (!decode_bundle(bundle, bundled)) return;
  std::vector<Action> actions(bundled.size());
  std::ranges::transform(bundled, actions.begin(), &BundledAction::action);
  const crypto::SignedBundle encoded = encode_bundle(actions, decode_bundle_header(bundle.header).is_atomic);
  TUVALO_ASSERT(encoded.header == bundle.header && std::ranges::equal(encoded.slots, bundle.slots));
}

void run_plaintext(ByteView input) {
  if (const auto bundle = decode<crypto::SignedBundle>(input)) check_bundle(bundle->get_view());
  const auto action_bytes = copy_prefix<crypto::ActionBytes>(input);
  if (const std::optional<Action> action = decode_action(action_bytes)) {
    TUVALO_ASSERT(encode_action(*action) == action_bytes && action->expiry == decode_expiry(action_bytes));
  }
  const auto note_bytes = copy_prefix<crypto::NoteBytes>(input);
  if (const Result<Note> note = decode_note(note_bytes, Hash{})) TUVALO_ASSERT(encode_note(*note, {}) == note_bytes);
  std::ignore = decode_note(note_bytes, std::nullopt);
}

std::vector<Bytes> make_plaintext_seeds() {
  std::vector<Bytes> seeds = make_value_seeds<Action>();
  for (const Bytes& seed : make_value_seeds<Action>())
    seeds.push_back(encode(encode_bundle(decode<Action>(seed).value())));
  for (const NoteKind kind :
       {NoteKind::fill, NoteKind::funding, NoteKind::deposit, NoteKind::withdrawal, NoteKind::transfer}) {
    seeds.push_back(encode(encode_note({.kind = kind, .amount = Money(5)}, {})));
  }
  return seeds;
}

const crypto::EpochSecret epoch_secret(Hash{1});
const crypto::ProvenBundle sealed_bundle{{.header = {1, 2}, .slots = {{3}, {4}}}, {{5}, {6}}};

// Only the bundle that was sealed may open.
void run_envelope(ByteView input) {
  crypto::EnvelopeOpener opener({}, 1, epoch_secret, std::make_shared<crypto::SessionCache>(4));
  const auto plain = opener.open(crypto::Envelope(input.begin(), input.end()));
  TUVALO_ASSERT(!plain || (*plain)->bundle == sealed_bundle.bundle);
  TUVALO_ASSERT(!opener.open(copy_prefix<crypto::MaskedEnvelope>(input)));
  if (plain) std::ignore = crypto::verify_items(crypto::make_verification_items(**plain), 0);
}

std::vector<Bytes> make_envelope_seeds() {
  crypto::SeededRandom random(1);
  auto sealer = crypto::EnvelopeSealer::create({}, 1, epoch_secret.derive_public_keys(), random).value();
  return {sealer.seal(sealed_bundle), sealer.seal(sealed_bundle)};
}

using BodyWithWitnesses = std::pair<BatchBody, Witnesses>;

// Sealed orders are not authenticated, so any bytes decrypt and reach the decoders of actions.
void run_batch(ByteView input) {
  const auto decoded = decode_canonical<BodyWithWitnesses>(input);
  if (!decoded) return;
  const auto& [body, witnesses] = *decoded;
  const crypto::SealedEntries& sealed = body.orders.entries;
  for (const crypto::OrderEntry& entry : crypto::open_single_orders(epoch_secret, sealed)) run_plaintext(entry.action);
  const crypto::OpenedBundles opened = crypto::open_bundles(epoch_secret, sealed);
  for (const crypto::OpenedBundle& bundle : opened.bundles) check_bundle(opened.get_view(bundle));
  if (witnesses.items.size() != sealed.entries.size()) return;
  TUVALO_ASSERT(crypto::open_witnesses(epoch_secret, sealed, witnesses.items).size() == witnesses.items.size());
}

std::vector<Bytes> make_batch_seeds() {
  const crypto::PlainBundlePtr plain = crypto::attach_proofs({}, encode_bundle(std::vector(2, Action{})));
  const BatchBody body{crypto::seal_bundles(epoch_secret, 1, std::vector(2, plain))};
  const Witnesses witnesses(body.orders.witnesses);
  const BatchBody single_body{
      seal_single_orders({}, epoch_secret, 1, std::array{crypto::SignedAction{encode_action({})}})};
  return {encode(body, witnesses), encode(body, witnesses.strip_commitments(body.orders.entries.layout)),
          encode(single_body, Witnesses(single_body.orders.witnesses))};
}

std::vector<Bytes> make_unpadded_batch_seeds() {
  const BatchBody body{
      crypto::seal_bundles(epoch_secret, 1, std::array{crypto::make_test_bundle(0, 3), crypto::make_test_bundle(1)})};
  const Hashed header(BatchHeader{.sequence = 1, .body = body.compute_digest()});
  return {encode(UnpaddedBatch(std::make_shared<const Batch>(Batch{header, {}, body})))};
}

// Each leaf of a request that is under the promise's root must be provable alone, as evidence requires.
void run_absence_request(ByteView input) {
  const auto request = decode_canonical<PromisedLeaves>(input);
  if (!request || !request->is_under_root()) return;
  for (size_t i = 0; i < request->leaves.size(); ++i) TUVALO_ASSERT(request->select_leaves(i, 1).is_under_root());
}

std::vector<Bytes> make_absence_request_seeds() {
  const std::vector<Hash> leaves{{1}, {2}, {3}, {4}, {5}};
  const crypto::MerkleTree group_tree(leaves);
  const crypto::MerkleTree promise_tree(std::vector{Hash{}, group_tree.get_root()});
  const std::vector<uint32_t> indexes{1, 4};
  const PromisedLeaves request{{{.root = promise_tree.get_root()}},
                               promise_tree.get_path(1),
                               indexes,
                               {leaves[1], leaves[4]},
                               group_tree.get_multi_proof(indexes)};
  TUVALO_ASSERT(request.is_under_root());
  return {encode(request)};
}

void run_version_greeting(ByteView input) { std::ignore = check_version_greeting(input); }

using VerifierMessage = std::variant<node::VerifierGreeting, node::VerifyRequest, node::VerifyReply>;

const Registration registrations[] = {
    {"frames", {run_frames, make_frame_seeds}},
    {"plaintext", {run_plaintext, make_plaintext_seeds}},
    {"envelope", {run_envelope, make_envelope_seeds, 5000}},
    {"trader_message", make_decoder_target<TraderMessage>()},
    {"validator_message", make_decoder_target<ValidatorMessage>()},
    {"verifier_message", make_decoder_target<VerifierMessage>()},
    {"batch", {run_batch, make_batch_seeds}},
    {"unpadded_batch", {decode_canonical<UnpaddedBatch>, make_unpadded_batch_seeds}},
    {"absence_request", {run_absence_request, make_absence_request_seeds}},
    {"absence_reply", make_decoder_target<AbsenceReply>()},
    {"version_greeting", {run_version_greeting, [] { return std::vector<Bytes>{make_version_greeting()}; }, 2000}},
    {"record", make_decoder_target<SignedRecord>()},
};

}  // namespace
}  // namespace tuvalo::fuzz
