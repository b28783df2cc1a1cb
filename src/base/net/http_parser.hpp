// Beast's parser with a bound on the whole header. Beast itself limits only the part that it has not consumed, and so
// accepts endless fields. It also waits without limit for the end of a chunk line or trailer, which the buffer bounds.
#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

namespace tuvalo::net {

template <bool is_request>
class BoundedParser final : public boost::beast::http::parser<is_request, boost::beast::http::string_body> {
 public:
  // Beast throws for a field that its 16-bit lengths cannot hold.
  static constexpr size_t max_field_bytes = 65'000;

  BoundedParser(size_t max_header_bytes, size_t max_body_bytes) : remaining_bytes_(max_header_bytes) {
    this->header_limit(max_header_bytes);
    this->body_limit(max_body_bytes);
  }

 private:
  static constexpr size_t field_overhead_bytes = 32;

  void on_field_impl(boost::beast::http::field field, boost::beast::string_view name, boost::beast::string_view value,
                     boost::beast::error_code& error) override {
    const size_t size = name.size() + value.size();
    if (size > max_field_bytes || size + field_overhead_bytes > remaining_bytes_) {
      error = boost::beast::http::error::header_limit;
      return;
    }
    remaining_bytes_ -= size + field_overhead_bytes;
    this->get().insert(field, name, value);
  }

  size_t remaining_bytes_;
};

// A read fails with http::error::buffer_overflow once a line outgrows it. Beast reads `read_bytes` at a time.
inline boost::beast::flat_buffer make_read_buffer(size_t max_header_bytes, size_t read_bytes) {
  boost::beast::flat_buffer buffer(max_header_bytes + read_bytes);
  buffer.reserve(read_bytes);
  return buffer;
}

}  // namespace tuvalo::net
