// The cost of each operation on an order's path. On a busy machine, read the `_min` rows.
#include <benchmark/benchmark.h>

#include "crypto/aead.hpp"
#include "crypto/batch_signing.hpp"
#include "crypto/envelope.hpp"
#include "crypto/merkle.hpp"
#include "crypto/session_cache.hpp"
#include "crypto/stealth.hpp"
#include "util/assert.hpp"

namespace tuvalo::crypto {
namespace {

const Hash chain_id{1};
const EpochSecret epoch_secret(Hash{2});

void report_minimum(benchmark::internal::Benchmark* benchmark) {
  benchmark->MinTime(0.002)->Repetitions(100)->ReportAggregatesOnly()->ComputeStatistics(
      "min", [](const std::vector<double>& values) { return std::ranges::min(values); });
}

template <class Operation>
void repeat_operation(benchmark::State& state, const Operation& operation) {
  uint64_t index = 0;
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(operation(index++));
}

ProvenBundle make_bundle() {
  return prove_bundle(chain_id, Prover(0),
                      sign_bundle(chain_id, SigningKey::from_seed(Hash{3}), {.slots = {{4}}}, {5}));
}

EnvelopeSealer make_sealer(RandomSource& random) {
  static const EpochPublicKeys keys = epoch_secret.derive_public_keys();
  return EnvelopeSealer::create(chain_id, 1, keys, random).value();
}

StealthChannel make_channel(const TraderKeys& keys) {
  return *StealthChannel::derive_for_validator(chain_id, 1, epoch_secret, keys.get_account_id(),
                                               keys.stealth_public_keys);
}

void measure_prf(benchmark::State& state) {
  repeat_operation(state, [](uint64_t index) { return compute_prf(chain_id, "salt", index, index); });
}

void measure_merkle_tree_of_1024(benchmark::State& state) {
  repeat_operation(state, [](uint64_t) { return MerkleTree(std::vector<Hash>(1024)).get_root(); });
}

void measure_sign(benchmark::State& state) {
  const SigningKey key = SigningKey::from_seed(Hash{3});
  repeat_operation(state, [&](uint64_t index) { return key.sign(compute_prf(chain_id, "digest", index)); });
}

void measure_sign_digests(benchmark::State& state) {
  const SigningKey key = SigningKey::from_seed(Hash{3});
  const std::vector<SigningInput> inputs(state.range(0), {&key, Hash{4}});
  repeat_operation(state, [&](uint64_t) { return sign_digests(inputs); });
}

void measure_verify_signature(benchmark::State& state) {
  const SignedBundle bundle = make_bundle().bundle;
  const Hash digest = compute_commitments(chain_id, bundle.get_view())[0];
  repeat_operation(state, [&](uint64_t) { return verify_signature(bundle.signer, digest, bundle.signature); });
}

void measure_verify_proof(benchmark::State& state) {
  const uint32_t iteration_count = get_iteration_count(static_cast<ProofProfile>(state.range(0)));
  const Proof proof = Prover(iteration_count).prove({});
  repeat_operation(state, [&](uint64_t) { return verify_proof({}, proof, iteration_count); });
}

void measure_seal(benchmark::State& state) {
  SeededRandom random(1);
  EnvelopeSealer sealer = make_sealer(random);
  const ProvenBundle proven = make_bundle();
  repeat_operation(state, [&](uint64_t) { return sealer.seal(proven); });
}

// Consecutive envelopes come from different sessions, of `session_count` in all, with `cache_size` of them cached.
void measure_open(benchmark::State& state) {
  SeededRandom random(1);
  EnvelopeOpener opener(chain_id, 1, epoch_secret, std::make_shared<SessionCache>(state.range(1)));
  const ProvenBundle proven = make_bundle();
  std::vector<Envelope> envelopes(state.range(0));
  for (Envelope& envelope : envelopes) {
    envelope = make_sealer(random).seal(proven);
    TUVALO_ASSERT(opener.open(envelope).value()->bundle == proven.bundle);
  }
  repeat_operation(state, [&](uint64_t index) { return opener.open(envelopes[index % envelopes.size()]); });
}

void measure_derive_channel(benchmark::State& state) {
  const TraderKeys keys = TraderKeys::from_seed(chain_id);
  repeat_operation(state, [&](uint64_t) { return make_channel(keys); });
}

void measure_create_output(benchmark::State& state) {
  const StealthChannel channel = make_channel(TraderKeys::from_seed(chain_id));
  repeat_operation(state, [&](uint64_t index) { return channel.create_output(index, {}); });
}

// Each call verifies `count` signatures. The calls cycle through `key_count` keys.
void measure_verify_signatures(benchmark::State& state) {
  const int64_t count = state.range(0);
  std::vector<SignedDigest> inputs;
  for (int64_t index = 0; index < std::max(count, state.range(1)); ++index) {
    const SigningKey key = SigningKey::from_seed(compute_prf(chain_id, "key", state.range(1), index % state.range(1)));
    const Hash digest = compute_prf(chain_id, "digest", index);
    inputs.push_back({key.get_public_key(), digest, key.sign(digest)});
  }
  repeat_operation(state, [&](uint64_t index) {
    return verify_signatures(std::span(inputs).subspan(index * count % inputs.size(), count));
  });
}

void measure_derive_32_channels(benchmark::State& state) {
  const TraderKeys keys = TraderKeys::from_seed(chain_id);
  const std::vector<StealthRecipient> recipients(32, {keys.get_account_id(), keys.stealth_public_keys});
  repeat_operation(
      state, [&](uint64_t) { return StealthChannel::derive_for_validator(chain_id, 1, epoch_secret, recipients); });
}

void measure_create_64_outputs(benchmark::State& state) {
  const StealthChannel channel = make_channel(TraderKeys::from_seed(chain_id));
  const std::vector<StealthChannel::OutputRequest> requests(64, {&channel});
  repeat_operation(state, [&](uint64_t) { return StealthChannel::create_outputs(requests); });
}

void measure_create_dummy_output(benchmark::State& state) {
  repeat_operation(state, [](uint64_t index) { return create_dummy_output(epoch_secret, 1, index); });
}

void measure_seal_mebibyte(benchmark::State& state) {
  const Bytes plaintext(size_t{1} << 20);
  repeat_operation(state, [&](uint64_t) { return seal_bytes({}, {}, plaintext, get_system_random()); });
}

BENCHMARK(measure_prf)->Apply(report_minimum);
BENCHMARK(measure_merkle_tree_of_1024)->Apply(report_minimum);
BENCHMARK(measure_sign)->Apply(report_minimum);
BENCHMARK(measure_sign_digests)->ArgName("count")->Arg(1)->Arg(2)->Arg(8)->Arg(32)->Arg(64)->Apply(report_minimum);
BENCHMARK(measure_verify_signature)->Apply(report_minimum);
BENCHMARK(measure_verify_proof)->ArgName("profile")->DenseRange(0, 2)->Apply(report_minimum);
BENCHMARK(measure_seal)->Apply(report_minimum);
BENCHMARK(measure_open)
    ->ArgNames({"session_count", "cache_size"})
    ->Args({1, 1024})
    ->Args({64, 1024})
    ->Args({64, 2})
    ->Apply(report_minimum);
BENCHMARK(measure_derive_channel)->Apply(report_minimum);
BENCHMARK(measure_create_output)->Apply(report_minimum);
BENCHMARK(measure_verify_signatures)
    ->ArgNames({"count", "key_count"})
    ->ArgsProduct({{1, 8, 128}, {16, 8192}})
    ->Apply(report_minimum);
BENCHMARK(measure_derive_32_channels)->Apply(report_minimum);
BENCHMARK(measure_create_64_outputs)->Apply(report_minimum);
BENCHMARK(measure_create_dummy_output)->Apply(report_minimum);
BENCHMARK(measure_seal_mebibyte)->Apply(report_minimum);

}  // namespace
}  // namespace tuvalo::crypto
