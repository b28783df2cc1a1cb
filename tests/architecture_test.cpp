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

// From each library to its row, counted from the top.
std::map<std::string, int> read_library_rows() {
  std::ifstream document(source_directory / "docs/architecture.md");
  std::string line;
  while (std::getline(document, line) && line != "| Libraries | Job |") continue;
  const std::regex name_pattern("`(\\w+)`");
  std::map<std::string, int> rows;
  for (int row = 0; std::getline(document, line) && !line.empty(); ++row) {
    for (const std::string& name : find_matches(line.substr(0, line.find('|', 1)), name_pattern)) rows[name] = row;
  }
  return rows;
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
  std::map<std::string, int> rows = read_library_rows();
  for (const path& directory : std::filesystem::directory_iterator(source_directory / "src"))
    EXPECT_EQ(rows.erase(directory.filename()), 1) << directory;
  EXPECT_THAT(rows, testing::IsEmpty());
}

TEST(ArchitectureTest, LibrariesIncludeOnlyFromLowerRows) {
  const std::map<std::string, int> rows = read_library_rows();
  ASSERT_FALSE(rows.empty());
  for (const auto& [library, row] : rows) {
    for (const auto& [included, file] : find_included_directories(source_directory / "src" / library)) {
      EXPECT_TRUE(included == library || (rows.contains(included) && rows.at(included) > row))
          << file << " includes from " << included;
    }
  }
}

TEST(ArchitectureTest, AuditorIncludesNothingOfTheNode) {
  EXPECT_THAT(find_included_directories(source_directory / "tests/audit"), testing::ElementsAre(testing::Key("audit")));
}

}  // namespace
}  // namespace tuvalo
