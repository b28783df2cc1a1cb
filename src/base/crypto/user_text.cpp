#include "crypto/user_text.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <cctype>

namespace tuvalo::crypto {

std::vector<std::string> split_lowercase_words(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  std::vector<std::string> words;
  bool is_inside_word = false;
  // Text copied from a web page or a PDF often separates words with no-break spaces.
  for (const unsigned char character : boost::replace_all_copy(std::string(text), "\xc2\xa0", " ")) {
    const bool is_space = std::isspace(character) != 0;
    if (!is_space && !is_inside_word) words.emplace_back();
    if (!is_space) words.back() += static_cast<char>(std::tolower(character));
    is_inside_word = !is_space;
  }
  return words;
}

}  // namespace tuvalo::crypto
