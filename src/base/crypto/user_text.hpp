// Internal to this library: normalization of keys and phrases that a user typed or saved with an editor.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tuvalo::crypto {

// Drops a UTF-8 byte order mark, splits at white space and converts ASCII letters to lowercase.
std::vector<std::string> split_lowercase_words(std::string_view text);

}  // namespace tuvalo::crypto
