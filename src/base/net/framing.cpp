#include "net/framing.hpp"

#include "util/assert.hpp"

namespace tuvalo::net {
namespace {

constexpr size_t header_bytes = sizeof(uint32_t);
constexpr uint32_t close_flag = uint32_t{1} << 31;
constexpr size_t max_close_cause_bytes = 256;

// The text reaches logs and terminals, so control characters are replaced.
CloseCause make_peer_close_cause(ByteView text) {
  std::string cause(to_text(text));
  std::ranges::replace_if(cause, [](char character) { return character < ' ' || character > '~'; }, '?');
  return {CloseReason::closed_by_peer, "the peer closed the connection: " + cause};
}

}  // namespace

Result<std::optional<ByteView>, CloseCause> FrameReader::read_frame(ByteView& input, size_t max_frame_bytes) {
  if (std::exchange(is_partial_delivered_, false)) partial_ = Bytes();
  const bool is_header_in_input = partial_.empty() && input.size() >= header_bytes;
  if (!is_header_in_input && !fill_partial(input, header_bytes)) return std::nullopt;

  const auto header = Decoder(is_header_in_input ? input : ByteView(partial_)).read<uint32_t>();
  const bool is_close = header > close_flag && header - close_flag <= max_close_cause_bytes;
  const size_t size = is_close ? header - close_flag : header;
  if (!is_close && size > max_frame_bytes) {
    return tl::unexpected(
        CloseCause{CloseReason::frame_too_large,
                   fmt::format("a frame of {} bytes exceeds the limit of {} bytes", size, max_frame_bytes)});
  }

  ByteView frame;
  if (is_header_in_input && input.size() >= header_bytes + size) {
    frame = input.subspan(header_bytes, size);
    input = input.subspan(header_bytes + size);
  } else {
    partial_.reserve(header_bytes + size);
    if (!fill_partial(input, header_bytes + size)) return std::nullopt;
    frame = ByteView(partial_).subspan(header_bytes);
    is_partial_delivered_ = true;
  }
  if (is_close) return tl::unexpected(make_peer_close_cause(frame));
  return frame;
}

bool FrameReader::fill_partial(ByteView& input, size_t size) {
  if (partial_.size() >= size) return true;
  const size_t count = std::min(size - partial_.size(), input.size());
  Encoder(partial_).write_bytes(input.first(count));
  input = input.subspan(count);
  return partial_.size() == size;
}

void FrameWriter::push_frame(ByteView frame) {
  TUVALO_ASSERT(frame.size() < close_flag);
  push_header(frame.size(), frame);
}

void FrameWriter::push_frame(SharedFrame frame) {
  constexpr size_t min_shared_bytes = 2048;
  if (frame->size() < min_shared_bytes) return push_frame(ByteView(*frame));
  TUVALO_ASSERT(frame->size() < close_flag);
  push_header(frame->size(), {});
  size_ += frame->size();
  segments_.back().shared = std::move(frame);
}

void FrameWriter::push_close_cause(std::string_view cause) {
  cause = cause.substr(0, max_close_cause_bytes);
  push_header(close_flag + cause.size(), to_bytes(cause));
}

void FrameWriter::push_header(uint32_t header, ByteView copied_body) {
  // Bounded segments let a backlog give its memory back as it drains.
  constexpr size_t segment_bytes = size_t{64} << 10;
  if (segments_.empty() || segments_.back().shared || segments_.back().copied.size() >= segment_bytes) {
    // Growth may have left half of a full segment unused, which no limit on queued bytes would count.
    if (!segments_.empty() && !segments_.back().shared) segments_.back().copied.shrink_to_fit();
    segments_.emplace_back().copied.reserve(header_bytes + copied_body.size());
  }
  Encoder encoder(segments_.back().copied);
  encoder.write(header);
  encoder.write_bytes(copied_body);
  size_ += header_bytes + copied_body.size();
}

size_t FrameWriter::pop_bytes(MutableByteView output) {
  size_t total_size = 0;
  while (!segments_.empty() && total_size < output.size()) {
    const ByteView copied = segments_.front().copied;
    const ByteView shared = segments_.front().shared ? ByteView(*segments_.front().shared) : ByteView();
    const ByteView source =
        front_offset_ < copied.size() ? copied.subspan(front_offset_) : shared.subspan(front_offset_ - copied.size());
    const size_t count = std::min(source.size(), output.size() - total_size);
    std::memcpy(output.data() + total_size, source.data(), count);
    total_size += count;
    front_offset_ += count;
    if (front_offset_ == copied.size() + shared.size()) {
      segments_.pop_front();
      front_offset_ = 0;
    }
  }
  size_ -= total_size;
  return total_size;
}

}  // namespace tuvalo::net
