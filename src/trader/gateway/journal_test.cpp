#include "gateway/journal.hpp"

#include <gmock/gmock.h>

#include "gateway/journal_key.hpp"
#include "gateway/journal_testing.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::gateway {
namespace {

using storage::require_value;
using testing::HasSubstr;
using testing::Not;

struct TextState {
  using Record = std::variant<std::string>;

  void apply(const Record& record) { text += std::get<std::string>(record); }
  Bytes encode_checkpoint() const { return encode(Record(text)); }
  static Result<TextState> decode_checkpoint(ByteView bytes) {
    return TextState{std::get<std::string>(TUVALO_TRY(decode<Record>(bytes)))};
  }

  std::string text;
};

struct JournalTest : testing::Test {
  // Returns the text that the journal held before.
  Result<std::string> append_text(const std::optional<crypto::SecretKey>& journal_key, const std::string& text) {
    InlineRunner runner;
    Journal journal({files, runner, runner}, runner, [](const Error& error) { FAIL() << error.message; });
    TextState state;
    TUVALO_TRY(journal.open(directory.get_path(), state, journal_key));
    journal.compact();
    journal.append(encode(TextState::Record(text)));
    require_value(journal.close(encode(TextState::Record(";"))));
    return state.text;
  }

  std::string read_all_files() const {
    std::string contents;
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path()))
      contents += to_text(require_value(files.read_file(entry.path())));
    return contents;
  }

  Result<crypto::SecretKey> load_key(uint8_t seed, uint8_t previous_seed) const {
    return load_journal_key(directory.get_path(), crypto::SigningKey::from_seed({seed}),
                            [&] { return crypto::SigningKey::from_seed({previous_seed}); });
  }

  storage::FileSystem& files = storage::get_posix_file_system();
  storage::TemporaryDirectory directory;
  const crypto::SecretKey key = require_value(load_key(1, 1));
};

TEST_F(JournalTest, OpensUnencryptedFilesAndLeavesNoPlaintext) {
  require_value(append_text(std::nullopt, "order-1"));
  require_value(append_text(std::nullopt, "order-2"));
  require_value(files.replace_file(directory.get_path() / "000000000004.checkpoint.tmp", to_bytes("order-1")));
  ASSERT_THAT(read_all_files(), HasSubstr("order-2"));
  EXPECT_EQ(require_value(append_text(key, "order-3")), "order-1;order-2;");
  EXPECT_THAT(read_all_files(), Not(HasSubstr("order-")));
  EXPECT_THAT(read_all_files(), Not(HasSubstr(to_hex(key.bytes))));
  EXPECT_EQ(require_value(append_text(key, "")), "order-1;order-2;order-3;");
}

TEST_F(JournalTest, RefusesAnotherKeyAndLosesNoRecord) {
  require_value(append_text(key, "order-1"));
  EXPECT_FALSE(append_text(crypto::SecretKey(), ""));
  EXPECT_FALSE(append_text(std::nullopt, ""));
  EXPECT_EQ(require_value(append_text(key, "")), "order-1;");
}

TEST_F(JournalTest, ANewSigningKeyNeedsThePreviousOneOnce) {
  EXPECT_THAT(load_key(2, 3).error().message, HasSubstr("set previous_key_file"));
  EXPECT_EQ(require_value(load_key(2, 1)), key);
  EXPECT_EQ(require_value(load_key(2, 3)), key);
  EXPECT_FALSE(load_key(1, 3));
}

}  // namespace
}  // namespace tuvalo::gateway
