#include "trace/line_file.hpp"

#include <zlib.h>

#include <algorithm>
#include <system_error>

namespace tuvalo::trace {
namespace {

constexpr unsigned read_bytes = 1 << 16;
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

std::string describe_errno() { return std::generic_category().message(errno); }

Result<GzipFile> open_file(const std::filesystem::path& path, const char* mode) {
  GzipFile file(gzopen(path.c_str(), mode), gzclose);
  if (!file) return make_error("cannot open {}: {}", path.string(), describe_errno());
  return file;
}

}  // namespace

Result<LineReader> LineReader::open(const std::filesystem::path& path) {
  return LineReader(TUVALO_TRY(open_file(path, "rbe")));
}

Result<std::optional<std::string_view>> LineReader::read_line() {
  while (!is_at_end_ || offset_ < buffer_.size()) {
    ++line_number_;
    std::string_view line = TUVALO_TRY(take_line());
    if (line.starts_with(byte_order_mark)) line.remove_prefix(byte_order_mark.size());
    if (line.find_first_not_of(" \t") != std::string_view::npos) return line;
  }
  return std::nullopt;
}

Result<std::string_view> LineReader::take_line() {
  while (true) {
    const std::string_view rest = std::string_view(buffer_).substr(offset_);
    const auto size = static_cast<size_t>(
        std::ranges::find_if(rest, [](char letter) { return letter == '\n' || letter == '\r'; }) - rest.begin());
    if (size > max_line_bytes) return make_error("the line is longer than {} bytes", max_line_bytes);
    // One more byte is needed to tell CR from CRLF.
    if (size + 1 < rest.size() || is_at_end_) {
      offset_ += std::min(rest.size(), size + (rest.substr(size).starts_with("\r\n") ? 2 : 1));
      return rest.substr(0, size);
    }
    TUVALO_TRY(fill_buffer());
  }
}

Result<> LineReader::fill_buffer() {
  buffer_.erase(0, std::exchange(offset_, 0));
  const size_t old_size = buffer_.size();
  buffer_.resize(old_size + read_bytes);
  const int count = gzread(file_.get(), &buffer_[old_size], read_bytes);
  buffer_.resize(old_size + static_cast<size_t>(std::max(count, 0)));
  if (count > 0) return {};
  int status = Z_OK;
  gzerror(file_.get(), &status);
  if (status == Z_ERRNO) return make_error("cannot read the file: {}", describe_errno());
  if (status != Z_OK) return make_error("the gzip data is {}", status == Z_BUF_ERROR ? "truncated" : "damaged");
  is_at_end_ = true;
  return {};
}

Result<LineWriter> LineWriter::create(const std::filesystem::path& path) {
  return LineWriter(TUVALO_TRY(open_file(path, path.extension() == ".gz" ? "wb1e" : "wbTe")), path);
}

Result<> LineWriter::write_line(std::string_view line) {
  if (gzfwrite(line.data(), 1, line.size(), file_.get()) != line.size() || gzputc(file_.get(), '\n') < 0) {
    return make_write_error();
  }
  return {};
}

Result<> LineWriter::close() {
  if (gzclose(file_.release()) != Z_OK) return make_write_error();
  return {};
}

tl::unexpected<Error> LineWriter::make_write_error() const {
  return make_error("cannot write {}: {}", path_.string(), describe_errno());
}

}  // namespace tuvalo::trace
