// Text files read and written by line, plain or gzip.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "util/result.hpp"

struct gzFile_s;  // NOLINT(readability-identifier-naming)

namespace tuvalo::trace {

using GzipFile = std::unique_ptr<gzFile_s, int (*)(gzFile_s*)>;

class LineReader {
 public:
  static constexpr size_t max_line_bytes = 1 << 20;

  [[nodiscard]] static Result<LineReader> open(const std::filesystem::path& path);

  // Returns the next line that is not blank, without a byte-order mark or line end (LF, CRLF or CR), or nothing at the
  // end of the file. The view lasts until the next call.
  [[nodiscard]] Result<std::optional<std::string_view>> read_line();
  // Of the line last read or failed, from 1.
  uint64_t get_line_number() const { return line_number_; }

 private:
  explicit LineReader(GzipFile file) : file_(std::move(file)) {}
  [[nodiscard]] Result<std::string_view> take_line();
  [[nodiscard]] Result<> fill_buffer();

  GzipFile file_;
  std::string buffer_;
  size_t offset_ = 0;
  uint64_t line_number_ = 0;
  bool is_at_end_ = false;
};

class LineWriter {
 public:
  // Compresses if `path` ends in .gz.
  [[nodiscard]] static Result<LineWriter> create(const std::filesystem::path& path);

  [[nodiscard]] Result<> write_line(std::string_view line);
  // Reports errors of buffered writes. The writer must not be used afterwards.
  [[nodiscard]] Result<> close();

 private:
  LineWriter(GzipFile file, std::filesystem::path path) : file_(std::move(file)), path_(std::move(path)) {}
  tl::unexpected<Error> make_write_error() const;

  GzipFile file_;
  std::filesystem::path path_;
};

}  // namespace tuvalo::trace
