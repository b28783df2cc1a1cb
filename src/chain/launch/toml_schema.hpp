// Maps structs to TOML. One function per struct lists its keys, and serves both reading and writing:
//
//   void bind_limits(TomlSchema& schema, Limits& limits) {
//     schema.require("name", limits.name);
//     schema.bind("timeout_ms", limits.timeout);
//   }
//
// A key that the file leaves out keeps the struct's value. A key that the function does not list is refused, as is a
// value of the wrong type or range, with the file, line and key in the message.
#pragma once

#include <functional>
#include <limits>

#include "launch/text_file.hpp"
#include "net/address.hpp"
#include "util/strong_int.hpp"
#include "util/time.hpp"

namespace tuvalo::launch {

class TomlSchema {
 public:
  using Binder = std::function<void(TomlSchema&)>;

  virtual ~TomlSchema() = default;

  void bind(std::string_view key, bool& value);
  // Refuses nan and inf.
  void bind(std::string_view key, double& value);
  void bind(std::string_view key, std::string& value);
  // A relative path is relative to the file's directory.
  void bind(std::string_view key, Path& value);
  // In milliseconds, with a fraction if needed.
  void bind(std::string_view key, Duration& value, Duration min = {});
  void bind(std::string_view key, net::Address& value) { bind_text(key, value, net::to_string, net::parse_address); }

  template <std::integral T>
  void bind(std::string_view key, T& value, int64_t min = std::numeric_limits<T>::min(),
            int64_t max = std::min<uint64_t>(std::numeric_limits<T>::max(), std::numeric_limits<int64_t>::max())) {
    bind_integer(key, static_cast<int64_t>(value), min, max, [&](int64_t read) { value = static_cast<T>(read); });
  }

  template <class Tag, class T>
  void bind(std::string_view key, StrongInt<Tag, T>& value) {
    bind(key, value.value);
  }

  template <size_t N>
  void bind(std::string_view key, FixedBytes<N>& value) {
    bind_text(key, value, to_hex, parse_fixed_hex<N>);
  }

  template <class T>
  void bind(std::string_view key, std::optional<T>& value) {
    if (!value && !has_key(key)) return mark_known(key);
    if (!value) value.emplace();
    bind(key, *value);
  }

  template <class T, class... Limits>
  void require(std::string_view key, T& value, Limits... limits) {
    mark_required(key);
    bind(key, value, limits...);
  }

  // A value that is written as a string. `parse` returns a Result.
  template <class T, class Format, class Parse>
  void bind_text(std::string_view key, T& value, Format format, Parse parse) {
    bind_scalar(key, std::string(format(value)), [&](const Scalar& scalar) -> Result<> {
      value = TUVALO_TRY(parse(std::get<std::string>(scalar)));
      return {};
    });
  }

  virtual void bind_table(std::string_view key, const Binder& bind_keys) = 0;

  // An array of tables. `bind_element` takes a TomlSchema& and a T&.
  template <class T, class BindElement>
  void bind_tables(std::string_view key, std::vector<T>& values, BindElement bind_element) {
    bind_array(
        key, values.size(), [&](size_t count) { values.assign(count, T{}); },
        [&](TomlSchema& schema, size_t index) { bind_element(schema, values[index]); });
  }

  // Binds the key "version", and refuses any other value than `version`.
  void require_version(int64_t version);
  virtual void mark_required(std::string_view key) = 0;

 protected:
  using Scalar = std::variant<bool, int64_t, double, std::string>;

  // When reading, `store` gets the file's value, converted to the alternative that `current` holds.
  virtual void bind_scalar(std::string_view key, const Scalar& current,
                           const std::function<Result<>(const Scalar&)>& store) = 0;
  virtual void bind_array(std::string_view key, size_t count, const std::function<void(size_t)>& reset,
                          const std::function<void(TomlSchema&, size_t)>& bind_element) = 0;
  virtual bool has_key(std::string_view key) const = 0;
  virtual void mark_known(std::string_view key) = 0;
  virtual Path get_base_directory() const = 0;

 private:
  void bind_integer(std::string_view key, int64_t current, int64_t min, int64_t max,
                    const std::function<void(int64_t)>& store);
};

[[nodiscard]] Result<> read_toml_file(const Path& path, const TomlSchema::Binder& bind_keys,
                                      FileAccess access = FileAccess::everyone);
// Writes keys in the order bound.
std::string format_toml(const TomlSchema::Binder& bind_keys);

// Returns `text` with `assignment`, such as "lanes.batch_interval_ms=2", applied. A value that is not TOML is taken as
// a string. Comments are lost.
[[nodiscard]] Result<std::string> apply_toml_assignment(std::string_view text, std::string_view assignment);

}  // namespace tuvalo::launch
