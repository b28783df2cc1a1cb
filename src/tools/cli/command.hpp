// Describes a command and its options as plain data. Only main.cpp includes CLI11, which is slow to compile.
//
//   Command& command = root.add_command("replay", "Run a trace offline");
//   auto& options = command.create_state<ReplayOptions>();
//   command.add_option("trace", options.trace_path, "The trace file").require();
//   command.run = [&options]() -> Result<> { ... };
#pragma once

#include <charconv>
#include <filesystem>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "util/result.hpp"

namespace tuvalo::cli {

inline constexpr int usage_exit_code = 2;

struct Option {
  // "--name" for an option, or a bare word for a positional argument.
  std::string name;
  std::string help;
  std::string value_name;  // Empty for a flag.
  std::string default_text;
  bool is_repeated = false;
  bool is_required = false;
  // Called once for each value given.
  std::function<Result<>(const std::string&)> store;

  std::string environment_name{};  // The variable that stands in for an absent option.

  Option& read_environment(std::string variable_name) {
    environment_name = std::move(variable_name);
    return *this;
  }
  Option& require() {
    is_required = true;
    return *this;
  }
};

template <class T>
[[nodiscard]] Result<T> parse_value(const std::string& text) {
  if constexpr (std::is_arithmetic_v<T>) {
    T value{};
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    const bool is_finite = value >= std::numeric_limits<T>::lowest() && value <= std::numeric_limits<T>::max();
    if (error == std::errc{} && end == text.data() + text.size() && is_finite) return value;
    if constexpr (std::is_floating_point_v<T>) return make_error("\"{}\" is not a number", text);
    return make_error("\"{}\" is not an integer from {} to {}", text, std::numeric_limits<T>::min(),
                      std::numeric_limits<T>::max());
  } else {
    if (text.empty()) return make_error("the value is empty");
    return T(text);
  }
}

class Command {
 public:
  Command& add_command(std::string command_name, std::string command_description) {
    Command& command = subcommands.emplace_back();
    command.name = std::move(command_name);
    command.description = std::move(command_description);
    return command;
  }

  // Returns a value that lives as long as the command, for options to store into.
  template <class T>
  T& create_state() {
    const auto state = std::make_shared<T>();
    states_.push_back(state);
    return *state;
  }

  // `target` is a bool (a flag), a number, a string or a path, or an optional or a vector of one of the last three.
  // A vector of numbers also takes a comma-separated list. The value that `target` holds now is the default.
  template <class T>
  Option& add_option(std::string option_name, T& target, std::string help) {
    if constexpr (std::is_same_v<T, bool>) {
      return add_option(
          std::move(option_name), "", target, [](const auto&) { return Result<bool>(true); }, std::move(help));
    } else {
      using Value = ValueOf<T>::Type;
      const char* value_name = std::is_arithmetic_v<Value> ? "N" : std::is_same_v<Value, std::string> ? "TEXT" : "PATH";
      Option& option = add_option(std::move(option_name), value_name, target, parse_value<Value>, std::move(help));
      if constexpr (std::is_arithmetic_v<T> || std::is_same_v<T, std::string>) {
        if (target != T{}) option.default_text = fmt::format("{}", target);
      }
      return option;
    }
  }

  // As above, for any type that `parse` returns in a Result.
  template <class T, class Parse>
  Option& add_option(std::string option_name, std::string value_name, T& target, Parse parse, std::string help) {
    using Parsed = decltype(parse(std::string()))::value_type;
    constexpr bool is_vector = std::is_same_v<T, std::vector<Parsed>>;
    const auto store = [&target, parse](const std::string& text) -> Result<> {
      if constexpr (is_vector) {
        const bool is_list = std::is_arithmetic_v<typename T::value_type>;
        for (size_t begin = 0; begin <= text.size();) {
          const std::string item = text.substr(begin, is_list ? text.find(',', begin) - begin : std::string::npos);
          target.push_back(TUVALO_TRY(parse(item)));
          begin += item.size() + 1;
        }
      } else {
        target = TUVALO_TRY(parse(text));
      }
      return {};
    };
    return options.emplace_back(
        Option{std::move(option_name), std::move(help), std::move(value_name), "", is_vector, false, store});
  }

  std::string name;
  std::string description;  // Empty hides the command from the help.
  std::string footer;       // Ends the command's help.
  std::list<Option> options;
  std::list<Command> subcommands;
  // An error is printed to standard error. A command without it needs a subcommand.
  std::function<Result<>()> run;
  // The exit code if `run` fails. `run` may change it.
  int failure_exit_code = 1;

 private:
  template <class T>
  struct ValueOf {
    using Type = T;
  };
  template <class T>
  struct ValueOf<std::optional<T>> : ValueOf<T> {};
  template <class T>
  struct ValueOf<std::vector<T>> : ValueOf<T> {};

  std::vector<std::shared_ptr<void>> states_;
};

}  // namespace tuvalo::cli
