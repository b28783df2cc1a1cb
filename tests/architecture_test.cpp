// The table of libraries in docs/architecture.md is the rule for src/: it names every directory, and code includes only
// from its own library and from lower rows. Tests and benchmarks may use any library.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <regex>

namespace tuvalo {
namespace {

using std::filesystem::path;

const path source_directory = TUVALO_SOURCE_DIRECTORY;

std::vector<std::string> find_matches(const std::string& text, const std::regex& pattern) {
  return {std::sregex_token_iterator(text.begin(), text.end(), pattern, 1), {}};
}

struct Library {
  std::string group;
  int row = 0;  // counted from the top
};

std::map<std::string, Library> read_libraries() {
  std::ifstream document(source_directory / "docs/architecture.md");
  std::string line;
  while (std::getline(document, line) && line != "| Group | Libraries | Job |") continue;
  const std::regex row_pattern(R"(^\| (\w+) \|([^|]+)\|)");
  const std::regex name_pattern("`(\\w+)`");
  std::map<std::string, Library> libraries;
  for (int row = 0; std::getline(document, line) && !line.empty(); ++row) {
    std::smatch cells;
    if (!std::regex_search(line, cells, row_pattern)) continue;
    for (const std::string& name : find_matches(cells[2], name_pattern)) libraries[name] = {cells[1], row};
  }
  return libraries;
}

// From each directory that the production code under `directory` includes from, to one file that does so.
std::map<std::string, path> find_included_directories(const path& directory) {
  const std::regex production_pattern(R"((?!.*_(test|testing|bench)\.).*\.[ch]pp)");
  const std::regex include_pattern("^#include \"([^/]+)/");
  std::map<std::string, path> files;
  for (const path& file_path : std::filesystem::recursive_directory_iterator(directory)) {
    if (!std::regex_match(file_path.filename().string(), production_pattern)) continue;
    std::ifstream file(file_path);
    for (std::string line; std::getline(file, line);) {
      if (!line.starts_with("#include")) continue;
      for (const std::string& name : find_matches(line, include_pattern)) files[name] = file_path;
    }
  }
  return files;
}

TEST(ArchitectureTest, DocumentNamesEveryLibrary) {
  std::vector<path> documented;
  for (const auto& [name, library] : read_libraries()) documented.push_back(path(library.group) / name);
  std::vector<path> existing;
  for (const path& group : std::filesystem::directory_iterator(source_directory / "src")) {
    for (const path& library : std::filesystem::directory_iterator(group))
      existing.push_back(group.filename() / library.filename());
  }
  EXPECT_THAT(documented, testing::UnorderedElementsAreArray(existing));
}

TEST(ArchitectureTest, LibrariesIncludeOnlyFromLowerRows) {
  const std::map<std::string, Library> libraries = read_libraries();
  ASSERT_FALSE(libraries.empty());
  for (const auto& [name, library] : libraries) {
    for (const auto& [included, file] : find_included_directories(source_directory / "src" / library.group / name)) {
      EXPECT_TRUE(included == name || (libraries.contains(included) && libraries.at(included).row > library.row))
          << file << " includes from " << included;
    }
  }
}

// The order of the rows rules out the opposite direction.
TEST(ArchitectureTest, ValidatorIncludesNothingOfTheTrader) {
  const std::map<std::string, Library> libraries = read_libraries();
  for (const auto& [included, file] : find_included_directories(source_directory / "src/validator"))
    EXPECT_NE(libraries.at(included).group, "trader") << file << " includes from " << included;
}

// They check the engine, so they may share only types and their encoding with it.
TEST(ArchitectureTest, AuditorAndReferenceModelIncludeNoRulesOfTheNode) {
  using testing::Key;
  EXPECT_THAT(find_included_directories(source_directory / "src/tools/audit"),
              testing::ElementsAre(Key("audit"), Key("protocol"), Key("reference"), Key("util")));
  EXPECT_THAT(find_included_directories(source_directory / "src/chain/reference"),
              testing::ElementsAre(Key("protocol"), Key("reference")));
}

}  // namespace
}  // namespace tuvalo
