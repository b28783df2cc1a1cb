// Frames in a byte stream. A frame is a little-endian u32 length and that many bytes. If the length's top bit is set,
// the bytes are text that names why the sender closes the connection.
//
// Neither class holds heap memory while it is empty, which keeps idle connections small.
#pragma once

#include <list>

#include "net/network.hpp"

namespace tuvalo::net {

class FrameReader {
 public:
  // Consumes `input` up to the end of the next frame and returns that frame, or consumes all of it and returns nothing.
  // The frame is valid until the next call. It is copied only if it spans several inputs. An error ends the stream.
  [[nodiscard]] Result<std::optional<ByteView>, CloseCause> read_frame(ByteView& input, size_t max_frame_bytes);
  size_t get_partial_bytes() const { return is_partial_delivered_ ? 0 : partial_.size(); }

 private:
  // Moves bytes from `input` to partial_ until it holds `size` bytes, and returns whether it does.
  bool fill_partial(ByteView& input, size_t size);

  Bytes partial_;
  bool is_partial_delivered_ = false;
};

class FrameWriter {
 public:
  void push_frame(ByteView frame);
  // A large frame is kept by reference, so a broadcast to slow peers holds one copy.
  void push_frame(SharedFrame frame);
  void push_close_cause(std::string_view cause);

  size_t get_size() const { return size_; }
  // Moves as many bytes as fit into `output`, and returns their count.
  size_t pop_bytes(MutableByteView output);

 private:
  struct Segment {
    Bytes copied;
    SharedFrame shared;  // Follows `copied`.
  };

  void push_header(uint32_t header, ByteView copied_body);

  std::list<Segment> segments_;
  size_t front_offset_ = 0;
  size_t size_ = 0;
};

}  // namespace tuvalo::net
