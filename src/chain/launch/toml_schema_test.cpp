#include "launch/toml_schema.hpp"

#include <gmock/gmock.h>

#include "storage/storage_testing.hpp"

namespace tuvalo::launch {
namespace {

using storage::require_value;

struct Sample {
  std::string name;
  uint8_t count = 3;
  Duration timeout = 1s;
  std::optional<Path> path;
  std::vector<net::Address> peers;
  bool operator==(const Sample&) const = default;

  void bind(TomlSchema& schema) {
    schema.require("name", name);
    schema.bind("path", path);
    schema.bind_table("limits", [&](TomlSchema& table) {
      table.bind("count", count, 1);
      table.bind("timeout_ms", timeout);
    });
    schema.bind_tables("peers", peers, [](TomlSchema& table, net::Address& peer) { table.require("address", peer); });
  }
};

class TomlSchemaTest : public testing::Test {
 protected:
  Result<Sample> read_sample(const std::string& text) const {
    require_value(replace_text_file(directory.get_path() / "a.toml", text));
    Sample sample;
    TUVALO_TRY(read_toml_file(directory.get_path() / "a.toml", std::bind_front(&Sample::bind, &sample)));
    return sample;
  }

  storage::TemporaryDirectory directory;
};

TEST_F(TomlSchemaTest, ReadsWhatItWrites) {
  Sample sample{"a \"b\"\n[c] \\ é", 200, 1500us, "/a b", {{"::1", 1}, {"host", 2}}};
  EXPECT_EQ(require_value(read_sample(format_toml(std::bind_front(&Sample::bind, &sample)))), sample);
}

TEST_F(TomlSchemaTest, KeepsDefaultsAndResolvesPaths) {
  EXPECT_EQ(require_value(read_sample("name = 'a'\npath = 'x/../y'")),
            (Sample{.name = "a", .path = directory.get_path() / "y"}));
}

TEST_F(TomlSchemaTest, NamesTheLineAndKeyOfEachError) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "the key name is missing"},
      {"Name = 'a'", "a.toml:1: Name: unknown key; the keys here are limits, name, path, peers"},
      {"\nname = 1", "a.toml:2: name: expected a string"},
      {"name = ", "a.toml:1: "},
      {"limits = 1", "limits: expected a table"},
      {"limits.count = 256", "limits.count: 256 is outside the range 1 to 255"},
      {"limits.count = 1.5", "limits.count: expected an integer"},
      {"limits.timeout_ms = nan", "limits.timeout_ms: nan is outside"},
      {"peers = ['a:1']", "peers: expected an array of tables"},
      {"[[peers]]\naddress = 'a'", "a.toml:2: peers[0].address: "}};
  for (const auto& [text, cause] : cases) EXPECT_THAT(read_sample(text).error().message, testing::HasSubstr(cause));
}

TEST_F(TomlSchemaTest, AppliesAssignments) {
  std::string text = "name = 'a'";
  for (const char* assignment : {"name=b c", "limits.timeout_ms=0.5", "limits.count = 9"}) {
    text = require_value(apply_toml_assignment(text, assignment));
  }
  EXPECT_EQ(require_value(read_sample(text)), (Sample{"b c", 9, 500us}));
  EXPECT_FALSE(apply_toml_assignment(text, "name.first=1"));
  EXPECT_FALSE(apply_toml_assignment(text, "name"));
}

}  // namespace
}  // namespace tuvalo::launch
