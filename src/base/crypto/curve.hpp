// Internal to this library: secp256k1 operations on x-only keys.
#pragma once

#include <secp256k1_extrakeys.h>

#include "crypto/signature.hpp"

namespace tuvalo::crypto {

// Shared by all threads, and blinded against side channels.
const secp256k1_context* get_curve_context();

// Returns `seed` if it is a valid secret key, and otherwise hashes it until it is.
SecretKey derive_scalar(const Hash& seed);

// The point with this x coordinate and even y.
std::optional<secp256k1_pubkey> parse_point(const PublicKey& public_key);
PublicKey get_x_coordinate(const secp256k1_pubkey& point);
bool has_odd_y(const secp256k1_pubkey& point);
// The sum must not be infinity.
secp256k1_pubkey add_points(const secp256k1_pubkey& left, const secp256k1_pubkey& right);

// The x coordinate of `secret` x `public_key`, in constant time. It does not depend on the sign of either.
std::optional<SecretKey> compute_shared_point(const SecretKey& secret, const PublicKey& public_key);

}  // namespace tuvalo::crypto
