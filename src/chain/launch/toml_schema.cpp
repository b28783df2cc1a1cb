#include "launch/toml_schema.hpp"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <set>
#include <sstream>

#include "util/overloaded.hpp"

namespace tuvalo::launch {
namespace {

constexpr size_t max_key_part_count = 16;

// Returns the offset of the last quote of the string that starts at `offset`, or of the end of `text`.
size_t skip_string(std::string_view text, size_t offset) {
  const char quote = text[offset];
  const bool is_multiline = text.substr(offset).starts_with(std::string(3, quote));
  const std::string delimiter(is_multiline ? 3 : 1, quote);
  for (offset += delimiter.size(); offset < text.size() && !text.substr(offset).starts_with(delimiter); ++offset) {
    if (quote == '"' && text[offset] == '\\') ++offset;
  }
  // The content of a multi-line string may end in quotes.
  return is_multiline ? std::min(text.find_first_not_of(quote, offset), text.size()) - 1 : offset;
}

// The parser recurses once per part of a dotted key, and limits only the nesting of values.
bool has_overlong_key(std::string_view text) {
  size_t part_count = 1;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    if (character == '"' || character == '\'') offset = skip_string(text, offset);
    if (character == '#') offset = std::min(text.find('\n', offset), text.size());
    if (std::string_view("#\n=,").find(character) != std::string_view::npos) part_count = 1;
    if (character == '.' && ++part_count > max_key_part_count) return true;
  }
  return false;
}

Result<toml::table> parse_table(std::string_view text, const std::string& source_name) {
  if (has_overlong_key(text)) return make_error("{}: a key has more than {} parts", source_name, max_key_part_count);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error("{}:{}: {}", source_name, error.source().begin.line, error.description());
  }
}

template <class Node>
std::string format_node(const Node& node) {
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

class TomlReader final : public TomlSchema {
 public:
  struct Errors {
    std::string first;
    // Reported last, because a mistyped key is also a missing one, and its own error is the more useful.
    std::string first_missing_key;
  };

  TomlReader(const toml::table& table, const Path& path, std::string prefix, Errors& errors)
      : table_(table), path_(path), prefix_(std::move(prefix)), errors_(errors) {}

  void read(const Binder& bind_keys) {
    bind_keys(*this);
    for (const auto& [key, node] : table_) {
      if (known_keys_.contains(key.str())) continue;
      fail(key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(known_keys_, ", ")));
    }
  }

  void bind_table(std::string_view key, const Binder& bind_keys) override {
    mark_known(key);
    const toml::table empty_table;
    const toml::table* table = has_key(key) ? table_.get_as<toml::table>(key) : &empty_table;
    if (table == nullptr) return fail(key, "expected a table");
    TomlReader(*table, path_, fmt::format("{}{}.", prefix_, key), errors_).read(bind_keys);
  }

  void mark_required(std::string_view key) override {
    if (has_key(key) || !errors_.first_missing_key.empty()) return;
    errors_.first_missing_key = fmt::format("{}: the key {}{} is missing", path_.string(), prefix_, key);
  }

 private:
  void bind_scalar(std::string_view key, const Scalar& current,
                   const std::function<Result<>(const Scalar&)>& store) override {
    mark_known(key);
    const toml::node* node = table_.get(key);
    if (node == nullptr) return;
    const auto convert = Overloaded{[&](double) -> std::optional<Scalar> { return node->value<double>(); },
                                    [&]<class T>(const T&) -> std::optional<Scalar> { return node->value_exact<T>(); }};
    const std::optional<Scalar> value = std::visit(convert, current);
    constexpr std::array type_names{"true or false", "an integer", "a number", "a string in quotes"};
    if (!value) return fail(key, fmt::format("expected {}", type_names.at(current.index())));
    if (const Result<> stored = store(*value); !stored) fail(key, stored.error().message);
  }

  void bind_array(std::string_view key, size_t /*count*/, const std::function<void(size_t)>& reset,
                  const std::function<void(TomlSchema&, size_t)>& bind_element) override {
    mark_known(key);
    if (!has_key(key)) return;
    const toml::array* array = table_.get_as<toml::array>(key);
    if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
      return fail(key, fmt::format("expected an array of tables, written [[{}]]", key));
    }
    reset(array->size());
    for (size_t index = 0; index < array->size(); ++index) {
      TomlReader(*array->get_as<toml::table>(index), path_, fmt::format("{}{}[{}].", prefix_, key, index), errors_)
          .read([&](TomlSchema& schema) { bind_element(schema, index); });
    }
  }

  bool has_key(std::string_view key) const override { return table_.contains(key); }
  void mark_known(std::string_view key) override { known_keys_.emplace(key); }
  Path get_base_directory() const override { return std::filesystem::absolute(path_).parent_path(); }

  void fail(std::string_view key, const std::string& cause) {
    if (!errors_.first.empty()) return;
    const auto line = table_.get(key)->source().begin.line;
    errors_.first = fmt::format("{}:{}: {}{}: {}", path_.string(), line, prefix_, key, cause);
  }

  const toml::table& table_;
  const Path& path_;
  std::string prefix_;
  Errors& errors_;
  std::set<std::string, std::less<>> known_keys_;
};

class TomlWriter final : public TomlSchema {
 public:
  explicit TomlWriter(std::string prefix) : prefix_(std::move(prefix)) {}

  std::string write(const Binder& bind_keys) {
    bind_keys(*this);
    return scalars_ + tables_;
  }

  void bind_table(std::string_view key, const Binder& bind_keys) override {
    const std::string name = prefix_ + std::string(key);
    tables_ += fmt::format("\n[{}]\n{}", name, TomlWriter(name + ".").write(bind_keys));
  }

  void mark_required(std::string_view /*key*/) override {}

 private:
  void bind_scalar(std::string_view key, const Scalar& current,
                   const std::function<Result<>(const Scalar&)>& /*store*/) override {
    const auto format = Overloaded{[](const std::string& text) { return format_node(toml::value(text)); },
                                   [](const auto& value) { return fmt::format("{}", value); }};
    scalars_ += fmt::format("{} = {}\n", key, std::visit(format, current));
  }

  void bind_array(std::string_view key, size_t count, const std::function<void(size_t)>& /*reset*/,
                  const std::function<void(TomlSchema&, size_t)>& bind_element) override {
    const std::string name = prefix_ + std::string(key);
    for (size_t index = 0; index < count; ++index) {
      const std::string body = TomlWriter(name + ".").write([&](TomlSchema& schema) { bind_element(schema, index); });
      tables_ += fmt::format("\n[[{}]]\n{}", name, body);
    }
  }

  bool has_key(std::string_view /*key*/) const override { return false; }
  void mark_known(std::string_view /*key*/) override {}
  Path get_base_directory() const override { return {}; }

  std::string prefix_;
  std::string scalars_;
  std::string tables_;
};

}  // namespace

void TomlSchema::bind(std::string_view key, bool& value) {
  bind_scalar(key, value, [&](const Scalar& scalar) -> Result<> {
    value = std::get<bool>(scalar);
    return {};
  });
}

void TomlSchema::bind(std::string_view key, double& value) {
  bind_scalar(key, value, [&](const Scalar& scalar) -> Result<> {
    if (!std::isfinite(std::get<double>(scalar))) return make_error("expected a finite number");
    value = std::get<double>(scalar);
    return {};
  });
}

void TomlSchema::bind(std::string_view key, std::string& value) {
  bind_text(key, value, std::identity(), [](const std::string& text) -> Result<std::string> { return text; });
}

void TomlSchema::bind(std::string_view key, Path& value) {
  bind_text(key, value, std::identity(), [this](const std::string& text) -> Result<Path> {
    if (text.empty()) return make_error("the path is empty");
    return (get_base_directory() / text).lexically_normal();
  });
}

void TomlSchema::bind(std::string_view key, Duration& value, Duration min) {
  bind_scalar(key, static_cast<double>(value / 1.0ms), [&](const Scalar& scalar) -> Result<> {
    constexpr double max_ms = 1e12;
    const double min_ms = static_cast<double>(min / 1.0ms);
    const double milliseconds = std::get<double>(scalar);
    if (std::isnan(milliseconds) || milliseconds < min_ms || milliseconds > max_ms) {
      return make_error("{} is outside the range {} to {}", milliseconds, min_ms, max_ms);
    }
    value = Duration(std::llround(milliseconds * 1000));
    return {};
  });
}

void TomlSchema::require_version(int64_t version) {
  mark_required("version");
  bind_scalar("version", version, [&](const Scalar& scalar) -> Result<> {
    if (std::get<int64_t>(scalar) == version) return {};
    return make_error("this program reads format version {}, not {}", version, std::get<int64_t>(scalar));
  });
}

void TomlSchema::bind_integer(std::string_view key, int64_t current, int64_t min, int64_t max,
                              const std::function<void(int64_t)>& store) {
  bind_scalar(key, current, [&](const Scalar& scalar) -> Result<> {
    const int64_t value = std::get<int64_t>(scalar);
    if (value < min || value > max) return make_error("{} is outside the range {} to {}", value, min, max);
    store(value);
    return {};
  });
}

Result<> read_toml_file(const Path& path, const TomlSchema::Binder& bind_keys, FileAccess access) {
  const std::string text = TUVALO_TRY(read_text_file(path, access));
  const toml::table table = TUVALO_TRY(parse_table(text, path.string()));
  TomlReader::Errors errors;
  TomlReader(table, path, "", errors).read(bind_keys);
  if (!errors.first.empty()) return make_error("{}", errors.first);
  if (!errors.first_missing_key.empty()) return make_error("{}", errors.first_missing_key);
  return {};
}

std::string format_toml(const TomlSchema::Binder& bind_keys) { return TomlWriter("").write(bind_keys); }

Result<std::string> apply_toml_assignment(std::string_view text, std::string_view assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) return make_error("\"{}\" is not of the form KEY=VALUE", assignment);
  std::string key = boost::trim_copy(std::string(assignment.substr(0, equals)));
  const std::string value(assignment.substr(equals + 1));

  toml::table root = TUVALO_TRY(parse_table(text, "configuration"));
  toml::table* table = &root;
  for (size_t dot = 0; (dot = key.find('.')) != std::string::npos; key.erase(0, dot + 1)) {
    table = table->emplace<toml::table>(key.substr(0, dot)).first->second.as_table();
    if (table == nullptr) return make_error("cannot apply \"{}\": {} is not a table", assignment, key.substr(0, dot));
  }
  const toml::table parsed = parse_table("value = " + value, "").value_or(toml::table{{"value", value}});
  table->insert_or_assign(key, *parsed.get("value"));
  return format_node(root) + "\n";
}

}  // namespace tuvalo::launch
