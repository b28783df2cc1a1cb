#include "node/verifier_client_identity.hpp"

#include <spdlog/spdlog.h>

#include "storage/format.hpp"

namespace tuvalo::node {
namespace {

using Signer = net::Endorsement::Signer;
using storage::StorageResult;

constexpr std::string_view sealing_context = "verifier client identity";

struct StoredIdentity {
  crypto::SecretKey seed;
  std::vector<Signer> signers;
  TUVALO_FIELDS(seed, signers)
};

StorageResult<StoredIdentity> read_identity(storage::FileSystem& file_system, const storage::Path& path,
                                            const storage::StorageKey& storage_key) {
  const Bytes sealed = TUVALO_TRY(storage::read_framed_file(file_system, storage::FrameType::retained_keys, path));
  return storage::decode_stored<StoredIdentity>(TUVALO_TRY(storage_key.open(sealing_context, sealed)), path);
}

}  // namespace

StorageResult<net::TlsIdentity> load_verifier_client_identity(const ValidatorConfig& config,
                                                              storage::FileSystem& file_system,
                                                              crypto::RandomSource& random) {
  const storage::Path path = config.data_directory / "verifier-client-identity";
  const storage::StorageKey storage_key{config.storage_key, random};
  StoredIdentity stored{crypto::SecretKey(random.generate_bytes<32>()), {}};
  auto read = read_identity(file_system, path, storage_key);
  if (has_error(read, storage::ErrorKind::damaged)) {
    spdlog::error("cannot read {}: {}", path.string(), read.error().message);
  } else if (!has_error(read, storage::ErrorKind::missing)) {
    stored = TUVALO_TRY(read);
  }
  if (config.verifier_client_seed && config.verifier_client_seed != stored.seed)
    stored = {*config.verifier_client_seed, {}};

  net::TlsIdentity identity = net::make_tls_identity(stored.seed.bytes);
  net::Endorsement endorsement =
      net::sign_endorsement(identity.certificate.public_key, verifier_scope, config.consensus_keys, UINT64_MAX);
  std::vector<Signer>& signers = endorsement.signers;
  for (const Signer& earlier : stored.signers) {
    if (signers.size() < net::Endorsement::max_signer_count &&
        std::ranges::count(signers, earlier.key, &Signer::key) == 0)
      signers.push_back(earlier);
  }
  if (encode(signers) != encode(stored.signers)) {
    const Bytes sealed = storage_key.seal(sealing_context, encode(StoredIdentity{stored.seed, signers}));
    TUVALO_TRY(file_system.replace_file(path, make_frame(storage::FrameType::retained_keys, sealed)));
  }
  identity.certificate.endorsement = encode(endorsement);
  return identity;
}

}  // namespace tuvalo::node
