// The identifiers and counters that every wire type shares.
#pragma once

#include <memory>

#include "crypto/hash.hpp"
#include "crypto/signature.hpp"
#include "protocol/version.hpp"
#include "util/codec.hpp"
#include "util/strong_int.hpp"

namespace tuvalo::protocol {

using Epoch = StrongInt<struct EpochTag, uint32_t>;
// Starts at 1 in every epoch; round 0 stands for the block that the epoch builds on.
using Round = StrongInt<struct RoundTag, uint64_t>;
// The first block has height 1.
using Height = StrongInt<struct HeightTag, uint64_t>;
using Stake = StrongInt<struct StakeTag, uint64_t>;
// Assigned when a validator is admitted, and never reused. It also names the validator's lane.
using ValidatorIndex = uint16_t;

using crypto::Hash;
using crypto::PublicKey;
using crypto::Signature;
// The hash of the genesis.
using ChainId = Hash;
// The salted commitment of an envelope.
using OrderId = Hash;

// Hashed and signed types declare `static constexpr std::string_view tag`, which separates their domains.
template <class T>
Hash compute_hash(const T& value) {
  return crypto::hash_encoded(T::tag, value);
}

// The message that a signature covers. It names the type and the chain; the statement itself names the epoch.
template <class Statement>
Hash compute_signing_hash(const ChainId& chain_id, const Statement& statement) {
  return crypto::hash_encoded(Statement::tag, chain_id, statement);
}

// A value with its hash, computed once. It is encoded as the value alone.
template <class T>
struct Hashed : T {
  Hash hash{};

  Hashed() = default;
  explicit Hashed(T value) : T(std::move(value)), hash(compute_hash<T>(*this)) {}

  void encode_to(Encoder& encoder) const { encoder.write<T>(*this); }
  void decode_from(Decoder& decoder) { *this = Hashed(decoder.read<T>()); }
};

}  // namespace tuvalo::protocol
