#include "storage/secret_store.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::storage {
namespace {

StoredSecret make_secret(uint32_t epoch, int candidate) {
  return {protocol::Epoch(epoch), crypto::EpochSecret(crypto::hash_encoded("test/secret", epoch, candidate))};
}

TEST(SecretStore, KeepsCandidatesEncryptedUntilPruned) {
  MemoryFileSystem disk;
  SecretStore store(disk, "/secrets", make_test_key());
  EXPECT_THAT(require_value(store.load_secrets()).secrets, testing::IsEmpty());
  for (const StoredSecret& secret : {make_secret(1, 0), make_secret(2, 0), make_secret(2, 1), make_secret(2, 1)}) {
    require_value(store.put_secret(secret));
    for (const Path& path : disk.get_paths()) {
      const Bytes contents = require_value(disk.read_file(path));
      EXPECT_EQ(to_text(contents).find(to_text(encode(secret.secret))), std::string_view::npos);
    }
  }
  require_value(store.prune(protocol::Epoch(2)));
  disk.lose_power(1);
  EXPECT_THAT(require_value(store.load_secrets()).secrets,
              testing::UnorderedElementsAre(make_secret(2, 0), make_secret(2, 1)));
  EXPECT_TRUE(has_error(SecretStore(disk, "/secrets", make_test_key(2)).load_secrets(), ErrorKind::fatal));

  disk.flip_random_bit(1);
  const LoadedSecrets loaded = require_value(store.load_secrets());
  EXPECT_EQ(loaded.secrets.size(), 1);
  EXPECT_EQ(loaded.damaged_count, 1);
}

TEST(SecretStore, LoadedSecretSurvivesPowerLossAfterInterruptedPut) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    MemoryFileSystem disk;
    SecretStore store(disk, "/secrets", make_test_key());
    require_value(store.load_secrets());
    disk.fail_syncs_after(1);
    EXPECT_FALSE(store.put_secret(make_secret(1, 0)));
    disk.fail_syncs_after(std::nullopt);
    ASSERT_EQ(require_value(store.load_secrets()).secrets.size(), 1);
    disk.lose_power(seed);
    EXPECT_EQ(require_value(store.load_secrets()).secrets.size(), 1) << seed;
  }
}

}  // namespace
}  // namespace tuvalo::storage
